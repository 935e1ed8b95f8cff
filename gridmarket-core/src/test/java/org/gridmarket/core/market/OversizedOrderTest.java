package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order that cannot take the headroom below a limit of 8 kW makes no other order pay for relief. */
class OversizedOrderTest {
    private static final int SLOT = 10;
    private static final int RENT = 2000;

    /** Holdback keeps part of the bronze order queued. Its first fill leaves less than 8 kW. */
    @ParameterizedTest
    @CsvSource({
        "left, a, 22000, BUY",
        "left, a, 22000, SELL",
        "left, a, 8000, BUY",
        "substation, a, 8000, BUY",
        "substation, c, 8000, BUY",
        "substation, c, 22000, BUY",
        "gsp, c, 22000, SELL"
    })
    void orderThatFitsBuysNoRelief(String bindingId, String deviceId, int fixedWatts, Side side) {
        int sign = side.getDirection().getSign();
        TestGrid grid = createTree(bindingId, fixedWatts);
        placeOrder(grid, "fixed", createOrder(side, fixedWatts));
        placeOrder(grid, deviceId, createOrder(side, 7000));

        placeOrder(
                grid,
                "b",
                createOrder(side == Side.BUY ? Side.SELL : Side.BUY, 7000).withLimitPrice(ENERGY_PRICE + sign * RENT));
        grid.advanceThroughGates(SLOT);

        assertThat(grid.sumEnergyWh("b")).isZero();
        assertThat(grid.sumEnergyWh(deviceId)).isEqualTo(sign * 3500L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void oversizedOrderBuysItsOwnRelief(String bindingId) {
        TestGrid grid = createTree(bindingId, 7000);
        grid.setLimits(bindingId, 2, 8000);
        placeOrder(grid, "a", createOrder(Side.BUY, 2));
        placeOrder(grid, "fixed", createOrder(Side.BUY, 7000));

        placeOrder(grid, "b", createOrder(Side.SELL, 7000).withLimitPrice(ENERGY_PRICE + RENT));

        assertThat(grid.sumEnergyWh("fixed")).isEqualTo(3500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void orderBuysReliefOnceOrdersThatFitCompete(String bindingId) {
        TestGrid grid = createTree(bindingId, 22_000);
        grid.enrolDevice(TestGrid.createDevice("e", bindingId.equals("left") ? "left" : "right"));
        placeOrder(grid, "fixed", createOrder(Side.BUY, 22_000));
        placeOrder(grid, "a", createOrder(Side.BUY, 7000));
        placeOrder(grid, "b", createOrder(Side.SELL, 7000).withLimitPrice(ENERGY_PRICE + RENT));

        placeOrder(grid, "e", createOrder(Side.BUY, 7000).withLimitPrice(ENERGY_PRICE));

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void windowOfOneSecondStartsNoRelief(String bindingId) {
        TestGrid grid = createTree(bindingId, 7000);
        placeOrder(grid, "a", createOrder(Side.BUY, 7000));
        grid.enrolDevice(TestGrid.createDevice("e", "left"));
        placeOrder(grid, "e", buy(1000).withWindow(toSlotMillis(SLOT), toSlotMillis(SLOT) + 1000));

        placeOrder(grid, "b", sell(3500).withSlots(SLOT, SLOT).withLimitPrice(ENERGY_PRICE + RENT));

        assertThat(grid.sumEnergyWh("b")).isZero();
    }

    /** Each feeder gets a share of 4 kW, and the fixed order is not oversized until the other feeder has reported its sale. */
    @ParameterizedTest
    @CsvSource({"BUY, 0", "BUY, 250", "SELL, 250"})
    void orderBuysNoReliefBecauseOfOneThatIsAboutToBeOversized(Side side, int delayMillis) {
        TestGrid grid = tradeBesideFixedOrder(side, delayMillis, 7000);

        assertThat(grid.sumEnergyWh("seller")).isZero();
        assertThat(grid.sumEnergyWh("flexible")).isEqualTo(side.getDirection().getSign() * 3500L);
    }

    @ParameterizedTest
    @CsvSource({"BUY, 0", "BUY, 250", "SELL, 250"})
    void orderBuysOnlyItsExcessBesideOneThatIsAboutToBeOversized(Side side, int delayMillis) {
        assertThat(tradeBesideFixedOrder(side, delayMillis, 9000).sumEnergyWh("seller"))
                .isEqualTo(side.getDirection().getSign() * -500L);
    }

    /** Holdback leaves 1.2 kW unsold, so "first" and "second" get nothing before the gate. The excess is 3 kW. */
    @ParameterizedTest
    @CsvSource({
        "left, left, 0",
        "left, left, 500",
        "substation, left, 0",
        "substation, right, 0",
        "substation, right, 500",
        "gsp, right, 500"
    })
    void ordersTogetherBuyOnlyTheirExcessBesideAnOversizedOne(String bindingId, String feederId, int minWatts) {
        TestGrid grid = createTree(bindingId, 22_000);
        grid.enrolDevice(new Device("first", "first", "left", DeviceKind.BATTERY, 2000, 2000, minWatts));
        grid.enrolDevice(new Device("second", "second", feederId, DeviceKind.BATTERY, 2000, 2000, minWatts));
        placeOrder(grid, "a", createOrder(Side.BUY, 7000));
        placeOrder(grid, "fixed", createOrder(Side.BUY, 22_000));
        placeOrder(grid, "first", createOrder(Side.BUY, 2000));
        placeOrder(grid, "second", createOrder(Side.BUY, 2000));

        placeOrder(grid, "b", createOrder(Side.SELL, 7000).withLimitPrice(ENERGY_PRICE + RENT));
        grid.advanceThroughGates(SLOT);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(-1500);
        assertThat(Stream.of("a", "first", "second").map(grid::sumEnergyWh)).containsExactly(3500L, 1000L, 1000L);
    }

    private TestGrid tradeBesideFixedOrder(Side side, int delayMillis, int flexibleWatts) {
        int sign = side.getDirection().getSign();
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 8000)
                .addNode("left", "gsp", 100_000)
                .addNode("substation", "gsp", 100_000)
                .addNode("right", "substation", 100_000)
                .addDevices("right", "flexible", "seller")
                .set(Parameter.MAX_RELIEF_RENT, RENT)
                .assignShards(4)
                .build();
        grid.enrolDevice(new Device("fixed", "home", "left", DeviceKind.BATTERY, 7000, 7000, 7000));
        placeOrder(
                grid,
                "seller",
                createOrder(side == Side.BUY ? Side.SELL : Side.BUY, 7000).withLimitPrice(ENERGY_PRICE + sign * RENT));
        grid.getNetwork().setPolicy(message -> List.of(delayMillis));

        grid.place("flexible", createOrder(side, flexibleWatts));
        placeOrder(grid, "fixed", createOrder(side, 7000).withLimitPrice(ENERGY_PRICE));
        grid.runTicks(60_000 / MarketShard.TICK_MILLIS);
        grid.getNetwork().clearFaults();
        grid.advanceThroughGates(SLOT);
        return grid;
    }

    /** Holdback leaves 1.2 kW, which either order could take at the gate. The flexible one needs 0.4 kW of it. */
    @ParameterizedTest
    @CsvSource({"left, true", "left, false", "substation, true", "substation, false"})
    void orderBuysReliefOnlyIfAFixedPowerTakesTheHeadroom(String bindingId, boolean fixedOrderFills) {
        TestGrid grid = createTree(bindingId, 1000);
        placeOrder(grid, "a", createOrder(Side.BUY, 7200));
        placeOrder(grid, "fixed", createOrder(Side.BUY, 1000).withLimitPrice(ENERGY_PRICE));
        placeOrder(grid, "b", createOrder(Side.SELL, 7000).withLimitPrice(ENERGY_PRICE + RENT));
        assertThat(grid.sumEnergyWh("b")).isZero();

        grid.amend(
                fixedOrderFills ? "fixed" : "a",
                createOrder(Side.BUY, fixedOrderFills ? 1000 : 7200).withLevel(ServiceLevel.GOLD));
        grid.advanceThroughGates(SLOT);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3600);
        assertThat(grid.sumEnergyWh("b")).isEqualTo(fixedOrderFills ? -100 : 0);
    }

    private static TestOrder createOrder(Side side, long watts) {
        return TestOrder.of(side, watts / 2)
                .withPower(watts)
                .withSlots(SLOT, SLOT)
                .withLevel(ServiceLevel.BRONZE);
    }

    private static void placeOrder(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
    }

    private static TestGrid createTree(String bindingId, int fixedWatts) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .set(Parameter.MAX_RELIEF_RENT, RENT)
                .assignShards(4)
                .build();
        grid.enrolDevice(new Device("fixed", "home", "left", DeviceKind.BATTERY, fixedWatts, fixedWatts, fixedWatts));
        grid.setLimits(bindingId, 8000, 8000);
        grid.runPriceRounds();
        return grid;
    }
}
