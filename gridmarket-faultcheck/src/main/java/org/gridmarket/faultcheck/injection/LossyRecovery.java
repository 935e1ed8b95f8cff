package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.faultcheck.history.Promise;
import org.gridmarket.faultcheck.history.Slots;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.server.launcher.ClusterException;

/**
 * A forced recovery from a replica that missed the addition of a feeder. The feeder is in another cell, and has sold half of
 * its substation's limit. The recovered substation must not sell that headroom again.
 *
 * <p>The recovery loses acknowledged entries by design, so it runs after the recorded workload, with orders of its own.
 */
final class LossyRecovery {
    /** Beyond the workload's orders and limit changes, and within the horizon. */
    private static final int LEAD_SLOT_COUNT = 68;

    private static final int MAX_FEEDER_COUNT = 200;
    private static final int MAX_PUBLICATION_ATTEMPT_COUNT = 10;
    private static final long SUPPLY_WATTS = 100_000_000;

    private final Target target;
    private final GridClient client;
    private final List<NodeProcess> cell;
    private final String idPrefix;

    /** The feeders that were placed in the recovered cell. The operator must add them again. */
    private final List<AddFeederRequest> lostFeeders = new ArrayList<>();

    private LossyRecovery(Target target) {
        this.target = target;
        client = target.observer().client();
        cell = target.listNodes().subList(0, CellLayout.CELL_SIZE);
        idPrefix = "recovery-" + target.getLeader().getId() + "-";
    }

    static void loseAddedFeeder(Target target) throws IOException, InterruptedException {
        new LossyRecovery(target).runRecovery();
    }

    private void runRecovery() throws IOException, InterruptedException {
        NetworkNode substation = selectSubstation();
        int limitWatts = Math.toIntExact(substation.importLimitWatts());
        long slotMillis = openDistantSlot(Objects.requireNonNull(substation.parentId()));
        List<Device> siblingBuyers = readRoutingTable().markets().values().stream()
                .filter(market -> substation.id().equals(market.parentId()))
                .map(market -> enrolBuyer(market.id(), limitWatts))
                .toList();
        // The survivor must have received everything up to here.
        target.sleepBetween(2000, 2500);

        target.getLeader().killProcess();
        Device addedBuyer = enrolBuyer(addRemoteFeeder(substation), limitWatts / 2);
        buySlot(addedBuyer, slotMillis);
        long addedWatts = awaitFills(List.of(addedBuyer), limitWatts * 2L / 5);

        NodeProcess.killProcesses(cell);
        MaintenanceFaults.recoverCell(target.cluster(), cell);
        for (NodeProcess node : cell) {
            target.observer().awaitServing(node);
        }
        lostFeeders.forEach(this::addFeeder);
        target.observer().awaitHealthy(target.nodeIds());
        siblingBuyers.forEach(buyer -> buySlot(buyer, slotMillis));
        awaitFills(siblingBuyers, 1);
        target.sleepBetween(5000, 5500);

        long keptWatts = readScheduledWatts(List.of(addedBuyer));
        long siblingWatts = readScheduledWatts(siblingBuyers);
        String description = "after a forced recovery, node '" + substation.id() + "' at "
                + Instant.ofEpochMilli(slotMillis) + " has " + keptWatts + " W of the " + addedWatts
                + " W that its added feeder sold, and " + siblingWatts + " W on the others, under a limit of "
                + limitWatts + " W";
        target.writeNote(description);
        target.observer()
                .findings()
                .checkThat(Promise.LIMITS, keptWatts + siblingWatts <= limitWatts, () -> description);
        target.observer().findings().checkThat(Promise.DURABILITY, keptWatts >= addedWatts, () -> description);
    }

    private NetworkNode selectSubstation() {
        List<String> substationIds = new ArrayList<>(target.observer()
                .listMarketIds(NodeKind.SUBSTATION, List.of(target.getLeader().getId())));
        // The workload keeps changing the substations that it has added.
        substationIds.removeIf(id -> id.startsWith("added"));
        Collections.shuffle(substationIds, target.random());
        return Futures.await(client.getQueries().getMarket(substationIds.get(0)))
                .overview()
                .node();
    }

    /** Publishes ample supply up to a distant slot, and returns the start of the last slot with no trades. */
    private long openDistantSlot(String rootId) {
        long currentSlotMillis = Slots.getStartMillis(
                Futures.await(client.getQueries().getClock()).readingMillis());
        List<SlotSupply> slots = IntStream.rangeClosed(0, LEAD_SLOT_COUNT)
                .mapToObj(index -> new SlotSupply(
                        currentSlotMillis + index * Slots.LENGTH_MILLIS, List.of(new Tranche(5000, SUPPLY_WATTS))))
                .toList();
        publishSupply(new Operation.PublishSupply(rootId, slots));
        // The recovery of another cell may have sold the supply point's headroom in a slot.
        return Futures.await(client.getQueries().getMarket(rootId)).slots().stream()
                .filter(slot -> slot.importFlow().positionWatts() == 0)
                .mapToLong(MarketDetail.Slot::startMillis)
                .filter(startMillis -> startMillis <= slots.get(LEAD_SLOT_COUNT).startMillis())
                .max()
                .orElseThrow();
    }

    /** The workload publishes concurrently, and the cluster refuses a publication that a later one has overtaken. */
    private void publishSupply(Operation.PublishSupply supply) {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                Futures.await(client.getOperations().apply(supply));
                return;
            } catch (ClientException exception) {
                if (exception.getKind() != ClientException.Kind.SUPERSEDED
                        || attemptCount == MAX_PUBLICATION_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
        }
    }

    /** A new feeder joins its parent's shard until that is overloaded. Returns the first that is placed in another cell. */
    private String addRemoteFeeder(NetworkNode parent) throws InterruptedException {
        for (int index = 0; index < MAX_FEEDER_COUNT; index++) {
            AddFeederRequest feeder = AddFeederRequest.newBuilder()
                    .setId(idPrefix + index)
                    .setParentId(parent.id())
                    .setImportLimitWatts(parent.importLimitWatts())
                    // Its siblings have forecasts, so without one it would get no headroom.
                    .putBaseLoadWatts(0, 0)
                    .build();
            addFeeder(feeder);
            // The routing table comes from a node's cache.
            target.observer()
                    .awaitNoProblems(
                            this::readRoutingTable,
                            table -> table.markets().containsKey(feeder.getId())
                                    ? List.of()
                                    : List.of("feeder '" + feeder.getId() + "' has no route"));
            if (!target.observer()
                    .listMarketIds(NodeKind.FEEDER, List.of(target.getLeader().getId()))
                    .contains(feeder.getId())) {
                return feeder.getId();
            }
            lostFeeders.add(feeder);
        }
        throw new ClusterException("none of " + MAX_FEEDER_COUNT + " added feeders was placed in another cell");
    }

    private void addFeeder(AddFeederRequest feeder) {
        Futures.await(client.callAnyNode(ControlGrpc.getAddFeederMethod(), feeder));
    }

    private Device enrolBuyer(String feederId, int watts) {
        String deviceId = idPrefix + feederId;
        Device device = new Device(deviceId, deviceId, feederId, DeviceKind.EV, watts, 0);
        Futures.await(client.getOperations().apply(new Operation.EnrolDevices(feederId, List.of(device))));
        return device;
    }

    private void buySlot(Device buyer, long slotMillis) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                buyer.maxImportWatts() / 2,
                slotMillis,
                slotMillis + Slots.LENGTH_MILLIS,
                buyer.maxImportWatts(),
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        CommandResult result =
                Futures.await(client.submitNext(CommandRequest.place(buyer.id(), "order", terms), buyer.feederId()));
        if (!(result instanceof CommandResult.Decided)) {
            throw new ClusterException("the order of device '" + buyer.id() + "' returned " + result);
        }
    }

    private long awaitFills(List<Device> buyers, long minimumWatts) throws InterruptedException {
        return target.observer()
                .awaitNoProblems(
                        () -> readScheduledWatts(buyers),
                        watts -> watts >= minimumWatts
                                ? List.of()
                                : List.of(buyers + " bought " + watts + " W, expected " + minimumWatts + " W"));
    }

    private long readScheduledWatts(List<Device> buyers) {
        return buyers.stream()
                .flatMap(buyer -> Futures.await(client.getQueries().getDevice(buyer.id())).orders().stream())
                .flatMap(order -> order.schedule().stream())
                .mapToLong(DeviceDetail.Fill::powerWatts)
                .sum();
    }

    private RoutingTable readRoutingTable() {
        return Futures.await(client.getQueries().getRoutingTable());
    }
}
