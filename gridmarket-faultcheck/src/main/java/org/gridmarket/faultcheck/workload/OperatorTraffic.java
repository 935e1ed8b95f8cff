package org.gridmarket.faultcheck.workload;

import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.faultcheck.history.Slots;

/** One operator. Each method changes one setting three times, so that a late or repeated call reverses another. */
record OperatorTraffic(
        ChangeSender sender, SettingReader reader, CheckScenario scenario, LongSupplier marketClock, Random random) {
    /** No device of the workload reaches the lowest value that it gets. */
    static final String PARAMETER_KEY = Parameter.MAX_ORDERS_PER_DEVICE.getKey();

    static final String TOKEN_NAME = "changing";

    /** A change that is still pending after this many reads keeps the looser values in the check. */
    private static final int MAX_READ_COUNT = 30;

    private static final long READ_INTERVAL_MILLIS = 200;

    void changeLimits() throws InterruptedException, ExecutionException, TimeoutException {
        scaleLimits(4000, 13_000);
    }

    /** Sets limits of up to a tenth of the ratings. Margin and base load usually exceed one of them. */
    void overloadNode() throws InterruptedException, ExecutionException, TimeoutException {
        scaleLimits(0, 1000);
    }

    private void scaleLimits(int minBasisPoints, int maxBasisPoints)
            throws InterruptedException, ExecutionException, TimeoutException {
        NetworkNode node = drawNode();
        long startMillis = drawSlot();
        applyChanges(() -> Change.setLimits(
                node.id(),
                startMillis,
                random.nextInt(1, 3),
                node.importLimitWatts() * random.nextInt(minBasisPoints, maxBasisPoints) / 10_000,
                node.exportLimitWatts() * random.nextInt(minBasisPoints, maxBasisPoints) / 10_000));
        awaitEffective(node.id());
    }

    /** Also sets a higher limit with no period, which must not lift the planned one. */
    void changePlannedLimit() throws InterruptedException, ExecutionException, TimeoutException {
        NetworkNode root = scenario.getNetwork().getNode(CheckScenario.IDLE_ROOT_ID);
        long slotMillis = drawSlot();
        applyChanges(() -> Change.planExportLimit(root.id(), slotMillis, random.nextLong(root.exportLimitWatts())));
        sender.applyChange(Change.setOpenEndedExportLimit(root.id(), root.exportLimitWatts()), random);
    }

    void changeMargin() throws InterruptedException, ExecutionException, TimeoutException {
        NetworkNode node = drawNode();
        applyChanges(() -> Change.setMargin(node.id(), random.nextLong(node.exportLimitWatts() / 3)));
        awaitEffective(node.id());
    }

    void changeBaseLoad() throws InterruptedException, ExecutionException, TimeoutException {
        NetworkNode feeder = drawElement(scenario.listNodes(NodeKind.FEEDER).stream()
                .filter(node -> scenario.hasForecasts(node.id()))
                .toList());
        long slotMillis = drawSlot();
        applyChanges(() -> Change.setBaseLoad(feeder.id(), slotMillis, scenario.drawBaseLoad(feeder.id(), random)));
        awaitEffective(feeder.id());
    }

    void changeSupply() throws InterruptedException, ExecutionException, TimeoutException {
        long slotMillis = drawSlot();
        applyChanges(() -> Change.publishSupply(
                CheckScenario.IDLE_ROOT_ID, slotMillis, random.nextLong(1, CheckScenario.IDLE_ROOT_WATTS)));
    }

    void changeEnrolment() throws InterruptedException, ExecutionException, TimeoutException {
        Device device = drawElement(scenario.getIdleDevices());
        applyChanges(() -> random.nextBoolean() ? Change.enrolDevices(List.of(device)) : Change.removeDevice(device));
    }

    void changeParameter() throws InterruptedException, ExecutionException, TimeoutException {
        applyChanges(() -> Change.setParameter(PARAMETER_KEY, random.nextLong(64, 1024)));
    }

    void changeToken() throws InterruptedException, ExecutionException, TimeoutException {
        applyChanges(() -> random.nextBoolean()
                ? Change.createToken(TOKEN_NAME, random.nextLong(1, Long.MAX_VALUE))
                : Change.revokeToken(TOKEN_NAME));
    }

    /** The first two changes are concurrent, and the third follows the answer to the second. */
    @SuppressWarnings("FutureReturnValueIgnored") // The sender records the outcome of every attempt.
    private void applyChanges(Supplier<Change> changes)
            throws InterruptedException, ExecutionException, TimeoutException {
        sender.startAttempt(changes.get(), random);
        sender.applyChange(changes.get(), random);
        sender.applyChange(changes.get(), random);
    }

    private void awaitEffective(String marketId) throws InterruptedException, ExecutionException {
        for (int readCount = 0; readCount < MAX_READ_COUNT && !reader.readMarket(marketId); readCount++) {
            Thread.sleep(READ_INTERVAL_MILLIS);
        }
    }

    /** Draws a level of the tree first, so that parents change as often as feeders. */
    private NetworkNode drawNode() {
        return drawElement(scenario.listNodes(drawElement(List.of(NodeKind.values()))));
    }

    /** Most orders are in the next four slots, and the herd is further ahead. */
    private long drawSlot() {
        int slotIndex = random.nextInt(random.nextInt(4) == 0 ? SettingReader.SLOT_COUNT - 1 : 4);
        return Slots.getStartMillis(marketClock.getAsLong()) + slotIndex * Slots.LENGTH_MILLIS;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
