package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.DeviceDetail;

/** A random tree with tight limits, and random commands and operator changes for it. */
public final class RandomWorkload {
    static final String ROOT_ID = "node-0";
    static final int MAX_LIMIT_WATTS = 30_000;
    private static final int MAX_NODE_COUNT = 9;
    private static final int MAX_LEVEL_COUNT = 5;
    private static final int MAX_RATING_WATTS = 22_000;

    /** The distributions of a tree's size and limits. */
    enum Profile {
        STANDARD(1, 6, MAX_LIMIT_WATTS),

        /** Deeper trees with less headroom, in which curtailments wait for each other far more often. */
        TIGHT(5, 12, 20_000),
        /** As {@link #STANDARD}, with one device on each feeder that has a minimum power. */
        MINIMUM_POWER(1, 6, MAX_LIMIT_WATTS),

        /** Base load often exceeds a limit, relief is traded, and one device on each feeder places fixed-power orders. */
        OVERLOAD(3, 3, MAX_LIMIT_WATTS);

        private final int minNodeCount;
        private final int zeroLimitPercent;
        private final int maxLimitWatts;

        Profile(int minNodeCount, int zeroLimitPercent, int maxLimitWatts) {
            this.minNodeCount = minNodeCount;
            this.zeroLimitPercent = zeroLimitPercent;
            this.maxLimitWatts = maxLimitWatts;
        }
    }

    private final RandomChoices random;
    private final Profile profile;
    private final TestGrid grid;

    public RandomWorkload(RandomChoices random, int maxShardCount) {
        this(random, maxShardCount, Profile.STANDARD);
    }

    RandomWorkload(RandomChoices random, int maxShardCount, Profile profile) {
        this.random = random;
        this.profile = profile;
        GridBuilder builder = drawParameters();
        List<Integer> levels = new ArrayList<>();
        for (int index = 0, nodeCount = random.drawInt(profile.minNodeCount, MAX_NODE_COUNT - 1);
                index < nodeCount;
                index++) {
            int parent = index == 0 ? -1 : random.drawInt(Math.max(0, index - 4), index - 1);
            parent = parent >= 0 && levels.get(parent) == MAX_LEVEL_COUNT ? 0 : parent;
            levels.add(parent < 0 ? 1 : levels.get(parent) + 1);
            builder.addNode("node-" + index, parent < 0 ? null : "node-" + parent, drawLimitWatts(), drawLimitWatts())
                    .assignShard("node-" + index, random.drawInt(0, maxShardCount - 1))
                    .addSetup(drawForecast("node-" + index, START_MILLIS));
        }
        grid = builder.build();
        grid.listMarketIds().stream()
                .filter(id -> grid.getMarket(id).childIds().isEmpty())
                .forEach(this::enrolDevices);
    }

    public TestGrid getGrid() {
        return grid;
    }

    private GridBuilder drawParameters() {
        GridBuilder builder = random.drawChance(60) || profile == Profile.OVERLOAD
                ? new GridBuilder().useDefaultPolicy()
                : new GridBuilder();
        int slotMinutes = random.chooseInt(5, 15, 15, 30, 30, 30);
        return builder.set(Parameter.SLOT_MINUTES, slotMinutes)
                .set(Parameter.HORIZON_HOURS, slotMinutes == 30 ? 2 : 1)
                .set(Parameter.GATE_SECONDS, random.chooseInt(0, 120, 120, 900))
                .set(
                        Parameter.DEADBAND_PERMILLE,
                        random.drawChance(60)
                                ? Parameter.DEADBAND_PERMILLE.getDefaultValue()
                                : random.chooseInt(0, 200))
                .set(Parameter.CURVE_INTERVAL_MILLIS, random.chooseInt(0, 500))
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, random.chooseInt(0, 750))
                .setSuppliedHours(5);
    }

    private long drawLimitWatts() {
        return random.drawChance(profile.zeroLimitPercent) ? 0 : random.drawInt(1000, profile.maxLimitWatts);
    }

    private Operation drawForecast(String nodeId, long nowMillis) {
        long firstMillis = nowMillis - nowMillis % BaseLoad.PERIOD_MILLIS;
        return new Operation.SetBaseLoad(
                nodeId,
                IntStream.range(0, 6)
                        .filter(period -> random.drawChance(40))
                        .mapToObj(period ->
                                new BaseLoad(firstMillis + period * BaseLoad.PERIOD_MILLIS, drawBaseLoadWatts()))
                        .toList());
    }

    private long drawBaseLoadWatts() {
        return profile == Profile.OVERLOAD ? random.drawInt(-12_000, 15_000) : random.drawInt(-5000, 8000);
    }

    /** An order's maximum power caps its device's minimum, so a minimum at the highest rating fixes the power. */
    private long getMinPowerWatts() {
        return switch (profile) {
            case MINIMUM_POWER -> DeviceKind.EV.getDefaultMinPowerWatts();
            case OVERLOAD -> MAX_RATING_WATTS;
            case STANDARD, TIGHT -> 0;
        };
    }

    private void enrolDevices(String feederId) {
        for (int index = random.drawInt(2, 4); index > 0; index--) {
            grid.enrolDevice(new Device(
                    feederId + "-device-" + index,
                    feederId + "-home-" + random.drawInt(1, 3),
                    feederId,
                    DeviceKind.BATTERY,
                    random.chooseInt(3000, 7000, MAX_RATING_WATTS),
                    random.chooseInt(0, 5000, 11_000, MAX_RATING_WATTS),
                    index == 1 ? getMinPowerWatts() : 0));
        }
    }

    /** Adds roots that no check sees, so that each shard staggers the reviews of the tree's markets. */
    void addIdleMarkets() {
        for (TestShard shard : grid.getShards()) {
            for (int count = random.drawInt(14, 40); count > 0; count--) {
                NetworkNode node = new NetworkNode("idle-" + count, null, NodeKind.FEEDER, 0, 0);
                grid.applyInput(shard, engine -> engine.apply(new Operation.AddMarket(node, List.of(), List.of())));
            }
        }
    }

    /** Queues orders that no price can fill, so that one feeder spaces out the scans of its queue. */
    void addLongQueue() {
        String deviceId = random.chooseElement(grid.listDeviceIds());
        TestOrder order =
                TestOrder.buy(1000).withWindow(0, InputBounds.MAX_TIME_MILLIS).withLimitPrice(-InputBounds.MAX_PRICE);
        for (int count = random.drawInt(20, 60); count > 0; count--) {
            grid.submit(deviceId, Action.PLACE, "queued-" + count, order, Command.NO_QUOTE);
        }
    }

    /** Submits a place, amendment or cancel. A few are meant to be refused. */
    public void submitCommand() {
        DeviceDetail device = grid.getDevice(random.chooseElement(grid.listDeviceIds()));
        long quoteVersion = random.drawChance(10)
                ? grid.getQuote(device.device().feederId()).version() - random.drawInt(0, 5)
                : Command.NO_QUOTE;
        if (device.orders().isEmpty() || random.drawChance(40)) {
            TestOrder order = drawOrder(random.drawChance(58) ? Side.BUY : Side.SELL);
            executeCommand(device, Action.PLACE, "order-" + random.drawInt(1, 30), order, quoteVersion);
        } else {
            DeviceDetail.Order order = random.chooseElement(device.orders());
            executeCommand(
                    device,
                    random.drawChance(60) ? Action.AMEND : Action.CANCEL,
                    order.orderId(),
                    drawOrder(order.terms().side()),
                    quoteVersion);
        }
    }

    private void executeCommand(
            DeviceDetail device, Action action, String orderId, TestOrder order, long quoteVersion) {
        OrderTerms terms = action == Action.CANCEL ? null : order.toTerms();
        grid.execute(new Command(device.device().id(), device.nextSequence(), action, orderId, terms, quoteVersion));
    }

    private TestOrder drawOrder(Side side) {
        long startMillis = drawTimeAfter(grid.getMarketMillis() - 2 * grid.getSlotMillis());
        return new TestOrder(
                side,
                random.drawInt(1, random.chooseInt(50, 5000, 20_000, 20_000)),
                startMillis,
                drawTimeAfter(Math.max(startMillis, grid.getMarketMillis())),
                random.drawInt(1, 25_000),
                random.chooseElement(ServiceLevel.ALL),
                random.drawChance(profile == Profile.OVERLOAD ? 50 : 25) ? drawPrice() : OrderTerms.NO_LIMIT_PRICE);
    }

    /** Returns a time up to four slots after {@code millis}, usually on a slot boundary. */
    private long drawTimeAfter(long millis) {
        int slotMillis = (int) grid.getSlotMillis();
        return random.drawChance(70)
                ? (millis / slotMillis + random.drawInt(1, 4)) * slotMillis
                : millis + random.drawInt(1, 4 * slotMillis);
    }

    private int drawPrice() {
        return random.drawInt(-4000, 25_000);
    }

    /** Applies one operator's change. */
    public void applyOperation() {
        String nodeId = random.chooseElement(grid.listMarketIds());
        long nowMillis = grid.getMarketMillis();
        long startMillis = drawTimeAfter(nowMillis - 3 * grid.getSlotMillis());
        long endMillis = drawTimeAfter(Math.max(startMillis, nowMillis));
        switch (random.drawInt(0, 11)) {
            case 0, 1, 2, 3 ->
                grid.apply(new Operation.SetLimit(
                        nodeId, startMillis, endMillis, drawLimitWatts() / 2, drawLimitWatts() / 2));
            case 4 -> grid.apply(new Operation.SetMargin(nodeId, random.chooseInt(0, 300, 2000)));
            case 5, 6, 7 -> grid.apply(drawForecast(nodeId, nowMillis));
            case 8, 9 ->
                grid.publishSupply(
                        ROOT_ID,
                        startMillis - startMillis % grid.getSlotMillis(),
                        endMillis,
                        new Tranche(drawPrice(), drawLimitWatts()),
                        new Tranche(drawPrice(), drawLimitWatts()));
            case 10 -> toggleEnrolment(grid.getDevice(random.chooseElement(grid.listDeviceIds())));
            default -> addFeeder(nodeId);
        }
    }

    private void toggleEnrolment(DeviceDetail detail) {
        if (detail.removed()) {
            grid.enrolDevice(detail.device());
        } else {
            grid.apply(new Operation.RemoveDevices(
                    detail.device().feederId(), List.of(detail.device().id())));
        }
    }

    private void addFeeder(String parentId) {
        int index = grid.listMarketIds().size();
        if (index == MAX_NODE_COUNT || grid.getMarket(parentId).childIds().isEmpty()) {
            return;
        }
        NetworkNode node =
                new NetworkNode("node-" + index, parentId, NodeKind.FEEDER, drawLimitWatts(), drawLimitWatts());
        List<String> ancestorIds = new ArrayList<>();
        grid.getNode(parentId).listPath().forEach(ancestor -> ancestorIds.add(0, ancestor.getId()));
        grid.addMarket(
                new Operation.AddMarket(node, ancestorIds, List.of()),
                random.drawInt(0, grid.getShards().size() - 1));
        enrolDevices(node.id());
        grid.apply(drawForecast(node.id(), grid.getMarketMillis()));
        grid.apply(new Operation.OpenMarket(node.id()));
        grid.apply(new Operation.AddChild(parentId, node.id()));
    }
}
