package org.gridmarket.faultcheck.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.history.Slots;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;

/** Two aggregators take turns to own one battery. In each turn the owner places an order, and the operator changes the rating and then the owner. */
final class TransferTraffic {
    private static final List<String> OWNER_IDS = List.of("first", "second");
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** It is outside the prefixes of the standard aggregator. */
    static final Device DEVICE = new Device(
            "transferred",
            "transferred-home",
            "s0-f1",
            DeviceKind.BATTERY,
            CheckScenario.DEVICE_WATTS,
            CheckScenario.DEVICE_WATTS,
            0,
            OWNER_IDS.get(0));

    private final GridClient operator;
    private final ChangeSender sender;
    private final Recorder recorder;
    private final Random random;
    private final List<GridClient> owners = new ArrayList<>();
    private final List<EventSubscription> feeds = new ArrayList<>();
    private int turnCount;

    TransferTraffic(TradingClients clients, ChangeSender sender, Recorder recorder, Random random) {
        this.sender = sender;
        this.recorder = recorder;
        this.random = random;
        operator = clients.getDirectClient();
        recorder.addObservation(new Observation.TransfersStarted(DEVICE.id()));
        for (String ownerId : OWNER_IDS) {
            TokenScope scope = TokenScope.newBuilder()
                    .setName(ownerId)
                    .setRole(TokenScope.Role.AGGREGATOR)
                    .setAggregatorId(ownerId)
                    .setDeviceQuota(1)
                    .build();
            GridClient owner = (owners.isEmpty() ? operator : clients.getAggregatorClient())
                    .withToken(Futures.await(operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope))
                            .getSecret());
            owners.add(owner);
            feeds.add(owner.subscribeEvents(
                    EventSelection.FROM_START,
                    (shardId, event) -> recorder.addObservation(new Observation.OwnerEventDelivered(ownerId, event))));
        }
        Futures.await(owners.get(0).getOperations().enrolDevices(List.of(DEVICE), /* isDryRun= */ false));
    }

    List<EventSubscription> getFeeds() {
        return feeds;
    }

    void runTurn(long marketMillis) throws InterruptedException, ExecutionException, TimeoutException {
        GridClient owner = owners.get(turnCount % owners.size());
        String orderId = OWNER_IDS.get(turnCount % owners.size()) + turnCount;
        long sequence = ++turnCount;
        OrderTerms terms = new OrderTerms(
                random.nextBoolean() ? Side.BUY : Side.SELL,
                10_000,
                0,
                Slots.getStartMillis(marketMillis) + 8 * Slots.LENGTH_MILLIS,
                CheckScenario.DEVICE_WATTS,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        Command command = new Command(DEVICE.id(), sequence, Action.PLACE, orderId, terms, Command.NO_QUOTE);
        Observation.CommandSent request =
                new Observation.CommandSent(Observation.Intent.NEW, DEVICE.feederId(), command, System.nanoTime());
        recorder.addObservation(request);
        recorder.addObservation(
                new Observation.CommandAnswered(request, owner.submit(command).get(), System.nanoTime()));

        int ratingKw = random.nextInt(1, 8);
        changeDevice(Map.of("maxImportKw", ratingKw, "maxExportKw", ratingKw));
        long nowMillis = operator.getQueries().getClock().get().readingMillis();
        awaitDevice(
                "has no future fill above " + ratingKw + " kW",
                device -> device.orders().stream()
                        .flatMap(order -> order.schedule().stream())
                        .noneMatch(fill ->
                                fill.startMillis() > nowMillis && Math.abs(fill.powerWatts()) > ratingKw * 1000));

        String nextOwnerId = OWNER_IDS.get(turnCount % owners.size());
        changeDevice(Map.of("aggregatorId", nextOwnerId));
        awaitDevice(
                "belongs to '" + nextOwnerId + "'",
                device -> device.device().aggregatorId().equals(nextOwnerId));
        CommandResult result = owner.submit(
                        new Command(DEVICE.id(), sequence + 1, Action.CANCEL, orderId, null, Command.NO_QUOTE))
                .get();
        recorder.addObservation(new Observation.FormerOwnerAnswered(result));
    }

    /** An attempt is refused if one of its own predecessors overtakes it. */
    private void changeDevice(Map<String, ?> body) throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            if (sender.applyChange(Change.changeDevice(DEVICE, body), random) == Observation.Outcome.ACKNOWLEDGED) {
                return;
            }
        }
        throw new IllegalStateException("the cluster refused the change " + body + " " + MAX_ATTEMPT_COUNT + " times");
    }

    private void awaitDevice(String description, Predicate<DeviceDetail> condition)
            throws InterruptedException, ExecutionException, TimeoutException {
        long deadlineNanos = System.nanoTime() + Workload.CLIENT_TIMEOUT.toNanos();
        while (!condition.test(operator.getQueries().getDevice(DEVICE.id()).get())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("expected that device '" + DEVICE.id() + "' " + description);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
