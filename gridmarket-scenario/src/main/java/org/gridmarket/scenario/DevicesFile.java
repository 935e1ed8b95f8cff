package org.gridmarket.scenario;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes devices.csv. */
final class DevicesFile {
    static final String NAME = "devices.csv";
    private static final List<String> COLUMNS =
            List.of("device_id", "home_id", "feeder_id", "kind", "max_import_kw", "max_export_kw");

    private static final String MIN_POWER_COLUMN = "min_power_kw";
    private static final String AGGREGATOR_COLUMN = "aggregator_id";
    private static final Pattern AGGREGATOR_STEM = Pattern.compile("^aggregator");
    static final Pattern MIN_POWER_STEM = Pattern.compile("^min(imum)?(power|kw)");

    private DevicesFile() {}

    static void read(Path directory, NetworkFile network, Consumer<Device> action) {
        readFile(ScenarioFiles.findFile(directory, NAME), network, /* readsOwner= */ false, action);
    }

    /** @param readsOwner false for a scenario, whose devices belong to tokens by prefix whatever further columns it has */
    static void readFile(Path file, NetworkFile network, boolean readsOwner, Consumer<Device> action) {
        try (CsvTable row = CsvTable.open(file, COLUMNS)) {
            while (row.readRow()) {
                action.accept(parseDevice(row, network, readsOwner));
            }
        }
    }

    /** Checks each row, and the rules that span rows. */
    static void check(Path directory, NetworkFile network, ProblemHandler problems) {
        checkFile(ScenarioFiles.findFile(directory, NAME), network, problems);
    }

    static void checkFile(Path file, NetworkFile network, ProblemHandler problems) {
        // Hashes take a fifth of the memory of the ids. Equal hashes only select the rows for an exact second pass.
        LongOpenHashSet deviceHashes = new LongOpenHashSet();
        Long2ObjectOpenHashMap<String> feedersByHomeHash = new Long2ObjectOpenHashMap<>();
        Set<Long> conflictingHashes = new HashSet<>();
        Map<String, Integer> deviceCounts = new HashMap<>();
        Map<String, long[]> totalWattsByFeederId = new HashMap<>();
        CsvTable.read(file, COLUMNS, problems, row -> {
            Device device = parseDevice(row, network, /* readsOwner= */ false);
            long deviceHash = Hashing.hashText(device.id());
            if (!deviceHashes.add(deviceHash)) {
                conflictingHashes.add(deviceHash);
            }
            long homeHash = Hashing.hashText(device.homeId());
            String feederId = feedersByHomeHash.putIfAbsent(homeHash, device.feederId());
            if (feederId != null && !feederId.equals(device.feederId())) {
                conflictingHashes.add(homeHash);
            }
            if (deviceCounts.merge(device.feederId(), 1, Integer::sum) == InputBounds.MAX_DEVICES_PER_FEEDER + 1) {
                throw row.createError(
                        "feeder_id", "the feeder has over " + InputBounds.MAX_DEVICES_PER_FEEDER + " devices");
            }
            NetworkNode feeder = network.findNode(device.feederId());
            if (feeder != null && !feeder.deviceBound().equals(DeviceBound.NONE)) {
                long[] totalWatts = totalWattsByFeederId.computeIfAbsent(feeder.id(), id -> new long[2]);
                for (Direction direction : Direction.values()) {
                    totalWatts[direction.ordinal()] += device.getRatingWatts(direction);
                    if (device.getRatingWatts(direction) > 0
                            && totalWatts[direction.ordinal()]
                                    > feeder.deviceBound().getWatts(direction)) {
                        throw row.createError("feeder_id", feeder.deviceBound().describeExcess(direction));
                    }
                }
            }
        });
        if (!conflictingHashes.isEmpty()) {
            findConflicts(file, conflictingHashes)
                    .forEach(message -> problems.report(new InvalidInputException(message)));
        }
    }

    /** Returns the id of every row, malformed or not. */
    static Set<String> readIds(Path directory) {
        Set<String> ids = new HashSet<>();
        CsvTable.read(
                ScenarioFiles.findFile(directory, NAME),
                COLUMNS,
                problem -> {},
                row -> ids.add(row.getId("device_id")));
        return ids;
    }

    static long write(Path directory, Scenario scenario) {
        try (CsvOutput output = new CsvOutput(
                directory.resolve(NAME),
                Stream.concat(COLUMNS.stream(), Stream.of(MIN_POWER_COLUMN)).toList())) {
            scenario.forEachDevice(device -> {
                output.addText(device.id()).addText(device.homeId()).addText(device.feederId());
                output.addEnum(device.kind()).addKilo(device.maxImportWatts()).addKilo(device.maxExportWatts());
                if (!device.hasDefaultMinPower()) {
                    output.addKilo(device.minPowerWatts());
                }
                output.endRow();
            });
            return output.getRowCount();
        }
    }

    private static List<String> findConflicts(Path file, Set<Long> hashes) {
        List<String> messages = new ArrayList<>();
        Set<String> deviceIds = new HashSet<>();
        Map<String, String> feedersByHome = new HashMap<>();
        CsvTable.read(file, COLUMNS, reportedProblem -> {}, row -> {
            String deviceId = row.getId("device_id");
            if (hashes.contains(Hashing.hashText(deviceId)) && !deviceIds.add(deviceId)) {
                messages.add(row.describeField("device_id") + ": the device is defined twice");
            }
            String homeId = row.getId("home_id");
            if (hashes.contains(Hashing.hashText(homeId))) {
                String feederId = feedersByHome.computeIfAbsent(homeId, id -> row.getId("feeder_id"));
                if (!feederId.equals(row.getId("feeder_id"))) {
                    messages.add(
                            row.describeField("home_id") + ": the home also has a device on feeder '" + feederId + "'");
                }
            }
        });
        return messages;
    }

    private static Device parseDevice(CsvTable row, NetworkFile network, boolean readsOwner) {
        DeviceKind kind = row.getEnum("kind", DeviceKind.values());
        row.checkColumnName(MIN_POWER_COLUMN, MIN_POWER_STEM);
        if (readsOwner) {
            row.checkColumnName(AGGREGATOR_COLUMN, AGGREGATOR_STEM);
        }
        return new Device(
                row.getId("device_id"),
                row.getId("home_id"),
                network.readNodeId(
                        row, "feeder_id", node -> node.kind() == NodeKind.FEEDER, "the node is not a feeder"),
                kind,
                row.getKilo("max_import_kw", 0, InputBounds.MAX_DEVICE_WATTS),
                row.isEmpty("max_export_kw") ? 0 : row.getKilo("max_export_kw", 0, InputBounds.MAX_DEVICE_WATTS),
                row.isEmpty(MIN_POWER_COLUMN)
                        ? kind.getDefaultMinPowerWatts()
                        : row.getKilo(MIN_POWER_COLUMN, 0, InputBounds.MAX_DEVICE_WATTS),
                readsOwner && !row.isEmpty(AGGREGATOR_COLUMN) ? row.getId(AGGREGATOR_COLUMN) : Device.NO_AGGREGATOR);
    }
}
