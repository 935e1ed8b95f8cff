package org.gridmarket.cli.demo;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.generator.GeneratedScenario;
import org.gridmarket.scenario.generator.GeneratorOptions;
import org.gridmarket.scenario.generator.ScenarioKind;

/** Winter evenings with 2,000 devices, and one more vehicle, on a feeder of its own, that the fleet leaves to the user. */
public final class DemoScenario implements Scenario {
    public static final String IDLE_DEVICE_ID = "demo-ev";
    public static final Instant CLOCK_START = Instant.parse("2027-01-12T18:00:00Z");
    public static final Instant NEXT_MORNING = Instant.parse("2027-01-13T07:00:00Z");

    private static final double SCALE = 0.0005;
    private static final long SEED = 1;
    private static final int EVENING_PARENT_LIMIT_PERCENT = 80;
    private static final int NIGHT_LIMIT_PERCENT = 300;
    private static final Duration EVENING_LENGTH = Duration.ofHours(6);
    private static final int IDLE_DEVICE_WATTS = 7_000;

    private static final String IDLE_FEEDER_ID = "demo-feeder";

    private final Scenario generated;
    private final NetworkNode largestFeeder;
    private final Network network;

    /** Creates a scenario with supply for at least {@code marketDuration} from {@link #CLOCK_START}. */
    public DemoScenario(Duration marketDuration) {
        int dayCount = (int) marketDuration.plusHours(12).toDays() + 1;
        generated = new GeneratedScenario(GeneratorOptions.of(ScenarioKind.EVENING_PEAK, SCALE, SEED)
                .withStartDate(LocalDate.ofInstant(CLOCK_START, ZoneOffset.UTC))
                .withDayCount(dayCount));
        List<NetworkNode> nodes = new ArrayList<>(generated.getNetwork().getNodes());
        largestFeeder = nodes.stream()
                .filter(node -> node.kind() == NodeKind.FEEDER)
                .max(Comparator.comparingLong(NetworkNode::importLimitWatts))
                .orElseThrow();
        // Beside homes that the evening's limits have left short, a new home could book nothing ahead.
        nodes.add(new NetworkNode(
                IDLE_FEEDER_ID,
                largestFeeder.parentId(),
                NodeKind.FEEDER,
                largestFeeder.importLimitWatts(),
                largestFeeder.exportLimitWatts()));
        network = new Network(nodes);
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        generated.forEachDevice(action);
        action.accept(new Device(IDLE_DEVICE_ID, "demo-home", IDLE_FEEDER_ID, DeviceKind.EV, IDLE_DEVICE_WATTS, 0));
    }

    public String getLargestFeederId() {
        return largestFeeder.id();
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public MarketParameters getParameters() {
        return generated.getParameters();
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return nodeId.equals(IDLE_FEEDER_ID) ? 0 : generated.getMarginWatts(nodeId);
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        if (!nodeId.equals(IDLE_FEEDER_ID)) {
            return generated.getBaseLoad(nodeId);
        }
        return generated.getBaseLoad(largestFeeder.id()).stream()
                .map(load -> new BaseLoad(load.startMillis(), 0))
                .toList();
    }

    /** Lowers limits on the first evening, so that all three levels bind, and raises them after midnight, so that a late order fills. */
    @Override
    public List<TimedOperation> getTimedOperations() {
        List<TimedOperation> operations = new ArrayList<>();
        Instant midnight = CLOCK_START.plus(EVENING_LENGTH);
        for (NetworkNode node : getNetwork().getNodes()) {
            if (node.kind() != NodeKind.FEEDER) {
                operations.add(scaleImportLimit(node, CLOCK_START, midnight, EVENING_PARENT_LIMIT_PERCENT));
            }
            operations.add(scaleImportLimit(node, midnight, NEXT_MORNING, NIGHT_LIMIT_PERCENT));
        }
        operations.addAll(generated.getTimedOperations());
        return operations;
    }

    private TimedOperation scaleImportLimit(NetworkNode node, Instant start, Instant end, int percent) {
        long limitWatts = node.importLimitWatts() * percent / 100;
        return new TimedOperation(
                generated.getStartMillis(),
                new Operation.SetLimit(
                        node.id(), start.toEpochMilli(), end.toEpochMilli(), limitWatts, node.exportLimitWatts()));
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return generated.openOrders(refusalHandler);
    }
}
