package org.gridmarket.scenario;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads a base_load.csv, a supply.csv or a devices.csv under any name, for the network that a cluster has now. */
public final class UploadFiles {
    private final NetworkFile network;
    private final Network tree;
    private final long marketMillis;

    /** The operations of a file, and the number of its publications that they omit because those are not due. */
    public record Upload(List<Operation.Publication> publications, long futurePublicationCount) {}

    public UploadFiles(List<NetworkNode> nodes, long marketMillis) {
        if (nodes.isEmpty()) {
            throw new InvalidInputException("the cluster has no network; run 'gridmarket cluster load' first");
        }
        network = NetworkFile.ofNodes(nodes, "the cluster");
        tree = new Network(nodes);
        this.marketMillis = marketMillis;
    }

    public Upload readBaseLoad(Path file) {
        List<Operation.Publication> forecasts = new ArrayList<>();
        BaseLoadFile.readFile(requireFile(file), network, marketMillis, ProblemHandler.THROWING)
                .forEach((nodeId, loads) -> forecasts.add(new Operation.SetBaseLoad(nodeId, loads)));
        if (forecasts.isEmpty()) {
            throw new InvalidInputException(file + " has no rows");
        }
        forecasts.sort(compareByRoot(tree));
        return new Upload(forecasts, 0);
    }

    /** Each request that changes a tree's base load reprices all its feeders, so one tree's forecasts should share requests. */
    public static Comparator<Operation.OnMarket> compareByRoot(Network network) {
        return Comparator.comparing(operation -> network.getRootId(operation.marketId()));
    }

    /** Takes the latest due publication of each slot that has not ended. */
    public Upload readSupply(Path file, long slotMillis) {
        List<TimedOperation> rows =
                SupplyFile.readFile(requireFile(file), network, slotMillis, ProblemHandler.THROWING);
        List<TimedOperation> dueRows = rows.stream()
                .filter(row -> row.timeMillis() <= marketMillis)
                .sorted(TimelineEntry.BY_TIME)
                .toList();
        List<Operation.Publication> publications =
                ScheduledOperations.coalesceRows(dueRows, marketMillis - marketMillis % slotMillis).stream()
                        .map(Operation.Publication.class::cast)
                        .toList();
        if (publications.isEmpty()) {
            throw new InvalidInputException(file + " has no row that is published by the market time "
                    + Instant.ofEpochMilli(marketMillis) + " for a slot that has not ended");
        }
        return new Upload(publications, (long) rows.size() - dueRows.size());
    }

    public List<Device> readDevices(Path file) {
        DevicesFile.checkFile(requireFile(file), network, ProblemHandler.THROWING);
        List<Device> devices = new ArrayList<>();
        DevicesFile.readFile(file, network, /* readsOwner= */ true, devices::add);
        if (devices.isEmpty()) {
            throw new InvalidInputException(file + " has no rows");
        }
        return devices;
    }

    private static Path requireFile(Path file) {
        if (!Files.exists(file)) {
            throw new InvalidInputException("file " + file + " does not exist");
        }
        return file;
    }
}
