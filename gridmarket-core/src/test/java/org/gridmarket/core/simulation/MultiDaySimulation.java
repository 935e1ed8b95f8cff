package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;

/**
 * One deterministic run of the default policy under faults, long enough for cold starts to end and for histories to decay. Homes of
 * every device kind order each night behind a binding substation. A few inflate their orders or withdraw them late.
 */
public final class MultiDaySimulation {
    private static final int DAY_COUNT = 4;
    private static final int HOME_COUNT = 16;
    private static final int MAX_INFLATED_WH = 720_000;
    private static final int MAX_ADDED_ORDER_COUNT = 5;
    private static final long DAY_MILLIS = 24 * 60 * MINUTE_MILLIS;
    private static final long ORDERING_MILLIS = 6 * 60 * MINUTE_MILLIS;

    private final RandomChoices random;
    private final TestGrid grid;
    private final FaultInjector faults;
    private final List<Explanation> explanations = new ArrayList<>();
    private int addedOrderCount;

    public MultiDaySimulation(long seed) {
        random = new RandomChoices(seed);
        grid = new GridBuilder()
                .useDefaultPolicy()
                .set(Parameter.HORIZON_HOURS, 8)
                .setSuppliedHours(24 * (DAY_COUNT + 1))
                .addNode(RandomWorkload.ROOT_ID, null, 24_000, 9000)
                .addNode("large", RandomWorkload.ROOT_ID, 22_000, 8000)
                .addNode("small", RandomWorkload.ROOT_ID, 12_000, 4000)
                .assignShards(3)
                .build();
        faults = new FaultInjector(random, grid);
        for (int index = 0; index < HOME_COUNT * 3 / 2; index++) {
            int home = index % HOME_COUNT;
            DeviceKind kind = DeviceKind.values()[(index + index / HOME_COUNT) % DeviceKind.values().length];
            int watts = random.chooseInt(2000, 3000, 3600, 7400);
            grid.enrolDevice(new Device(
                    "device-" + index,
                    "home-" + home,
                    home < 12 ? "large" : "small",
                    kind,
                    watts,
                    kind == DeviceKind.BATTERY ? watts : 0));
        }
    }

    public TestGrid getGrid() {
        return grid;
    }

    /** Returns the explanation of each live order at each step. */
    public List<Explanation> getExplanations() {
        return explanations;
    }

    /** Throws at the first violation of an {@link org.gridmarket.core.fixture.Invariant}. */
    public void runDays() {
        grid.getNetwork().setPolicy(faults);
        while (grid.getMarketMillis() < START_MILLIS + DAY_COUNT * DAY_MILLIS + ORDERING_MILLIS) {
            runStep();
            EscrowChecker.checkAllowances(grid.getMarkets());
        }
        faults.healFaults();
        new ProgressChecker(grid).awaitProgress();
        addOrdersUntilCapped();
        grid.finishAudit();
    }

    /** Returns the orders that the inflating home had to add at the end, because its random ones stayed below the demand cap. */
    int getAddedOrderCount() {
        return addedOrderCount;
    }

    static boolean isCapped(Explanation explanation) {
        return explanation.countedWh() < explanation.order().terms().energyWh();
    }

    private void addOrdersUntilCapped() {
        Device device = grid.getDevice("device-0").device();
        while (addedOrderCount < MAX_ADDED_ORDER_COUNT
                && explanations.stream().noneMatch(MultiDaySimulation::isCapped)) {
            String orderId = "added-" + addedOrderCount++;
            TestOrder order = TestOrder.buy(MAX_INFLATED_WH)
                    .withWindow(grid.getMarketMillis(), grid.getMarketMillis() + ORDERING_MILLIS);
            grid.submit(device.id(), Action.PLACE, orderId, order, Command.NO_QUOTE);
            explanations.add(grid.getQueries(device.feederId()).findExplanation(device.id(), orderId));
        }
    }

    private void runStep() {
        grid.advanceClocks(random.drawInt(1, 30 * 60_000), 0);
        grid.runTicks(6);
        long startMillis =
                (grid.getMarketMillis() / grid.getSlotMillis() + random.drawInt(1, 16)) * grid.getSlotMillis();
        int price = random.drawInt(2000, 14_000);
        grid.publishSupply(
                RandomWorkload.ROOT_ID,
                startMillis,
                startMillis + grid.getSlotMillis(),
                new Tranche(price, 15_000),
                new Tranche(price + 3000, 15_000));
        grid.listDeviceIds().forEach(deviceId -> submitCommands(grid.getDevice(deviceId)));
        if (random.drawChance(15)) {
            faults.injectFault();
        }
    }

    private void submitCommands(DeviceDetail detail) {
        Device device = detail.device();
        boolean withdrawsOften =
                device.homeId().equals("home-1") || device.homeId().equals("home-2");
        for (DeviceDetail.Order order : detail.orders()) {
            explanations.add(grid.getQueries(device.feederId()).findExplanation(device.id(), order.orderId()));
        }
        if (!detail.orders().isEmpty() && random.drawChance(withdrawsOften ? 8 : 2)) {
            DeviceDetail.Order order = random.chooseElement(detail.orders());
            submitCommand(
                    device,
                    random.drawChance(50) ? Action.AMEND : Action.CANCEL,
                    order.orderId(),
                    order.terms().side());
        }
        boolean isOrderingTime = (grid.getMarketMillis() - START_MILLIS) % DAY_MILLIS < ORDERING_MILLIS;
        if (isOrderingTime && random.drawChance(detail.orders().isEmpty() ? 12 : 1)) {
            Side side = device.maxExportWatts() > 0 && random.drawChance(30) ? Side.SELL : Side.BUY;
            submitCommand(device, Action.PLACE, "order-" + detail.nextSequence(), side);
        }
    }

    private void submitCommand(Device device, Action action, String orderId, Side side) {
        long startMillis = grid.getMarketMillis() + random.drawInt(0, 90) * MINUTE_MILLIS;
        long energyWh = random.drawInt(8000, 24_000) * (device.homeId().equals("home-0") ? 30L : 1L);
        TestOrder order = TestOrder.of(side, energyWh)
                .withWindow(startMillis, startMillis + random.drawInt(60, 780) * MINUTE_MILLIS)
                .withLevel(random.chooseElement(ServiceLevel.ALL))
                .withLimitPrice(random.drawChance(20) ? random.drawInt(6000, 20_000) : OrderTerms.NO_LIMIT_PRICE);
        grid.submit(
                device.id(),
                action,
                orderId,
                order,
                random.drawChance(10) ? grid.getQuote(device.feederId()).version() : Command.NO_QUOTE);
    }
}
