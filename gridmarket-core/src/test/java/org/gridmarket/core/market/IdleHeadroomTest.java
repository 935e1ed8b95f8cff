package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Headroom reaches the orders that can use it, and no order requests power that it cannot use. */
class IdleHeadroomTest {
    /** The amendment raises the fixed power to 7 kW. The energy or the limit price keeps the 2 kW that "d" relies on from rising. */
    @ParameterizedTest
    @CsvSource({"1100, 20000", "3500, 5000"})
    void fillThatCannotRiseToItsMinimumRequestsNoHeadroom(long energyWh, int limitPrice) {
        TestGrid grid = GridBuilder.describeTree(100_000, 8000, 50_000).build();
        enrolFixedPowerDevice(grid);
        grid.place("fixed", buy(1000).withPower(2000));
        grid.place("d", sell(1000));
        grid.setLimits("substation", 8000, 0);
        grid.setPrice("gsp", 1, 4000);
        grid.advanceTo(toSlotMillis(1) - 2 * MINUTE_MILLIS);
        grid.amend("fixed", buy(energyWh).withLevel(ServiceLevel.GOLD).withLimitPrice(limitPrice));
        grid.runPriceRounds();

        // A fill over the whole slot would give the relief that lets "fixed" release.
        grid.place("c", buy(5000).withLevel(ServiceLevel.BRONZE).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.runPriceRounds();

        assertThat(grid.getNode("substation").getFlowWatts(toSlotMillis(1))).isEqualTo(8000);
    }

    @Test
    void orderThatGivesNoWholeWhLeavesTheRatingToItsSibling() {
        TestGrid grid = GridBuilder.describeTree(100_000, 8000, 50_000).build();
        enrolFixedPowerDevice(grid);
        TestOrder order = buy(3500).withSlots(0, 0);
        grid.submit("fixed", Action.PLACE, "small", order.withPower(1).withLevel(ServiceLevel.GOLD), Command.NO_QUOTE);

        grid.place("fixed", order);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("left", 0)).isEqualTo(7000);
    }

    /** The gold order requests the device's whole rating, which exceeds its feeder's limit. Slot 0 is ranked, and slot 6 is not. */
    @ParameterizedTest
    @CsvSource({"BUY, 0", "BUY, 6", "SELL, 0", "SELL, 6"})
    void orderStartsOnTheShareThatItsOversizedSiblingRequests(Side side, int slot) {
        TestGrid grid = GridBuilder.describeTree(0, 100_000, 5000).build();
        enrolFixedPowerDevice(grid);
        grid.enrolDevice(new Device("other", "other-home", "right", DeviceKind.BATTERY, 7000, 7000, 7000));
        TestOrder order = TestOrder.of(side, 3500).withSlots(slot, slot).withLevel(ServiceLevel.GOLD);
        grid.place("other", order);
        grid.submit("fixed", Action.PLACE, "oversized", order, Command.NO_QUOTE);
        grid.place("fixed", order.withPower(4000).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        grid.setLimits("gsp", 6000, 6000);
        grid.runTicks(60);

        assertThat(Math.abs(grid.getFlowWatts("left", slot))).isEqualTo(4000);
        grid.finishAudit();
    }

    /** Below the substation, "left" needs 7 kW to start, and the 1 W of "right" gives no whole Wh. */
    @Test
    void capacityThatGivesNoWholeWhDoesNotHideASiblingsMinimum() {
        TestGrid grid = GridBuilder.describeTree(3000, 50_000, 50_000)
                .addNode("third", "gsp", 50_000)
                .addDevices("third", "e")
                .build();
        enrolFixedPowerDevice(grid);
        grid.setLimits("right", 1, 1);
        TestOrder order = buy(3500).withSlots(0, 0);
        grid.place("fixed", order);
        grid.place("c", order);
        grid.runPriceRounds();

        grid.place("e", order.withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("third", 0)).isEqualTo(3000);
    }

    /** "small" has a shard of its own, with a fifth of the curve. */
    @Test
    void orderThatUsesUpItsShardsDepthAfterEachRoundRequestsHeadroom() {
        TestGrid grid = GridBuilder.describeTree(100_000, 8000, 200_000)
                .addNode("small", "substation", 100_000)
                .addDevices("small", "e")
                .assignShard("small", 1)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(1), new Tranche(1000, 20_000), new Tranche(90_000, 400_000));
        grid.runPriceRounds();

        grid.place("e", buy(4000).withSlots(0, 0).withLimitPrice(2000));
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("e")).isEqualTo(4000);
    }

    /** The first buy leaves 30 Wh of the cheap tranche. The share of "small" is 1 Wh, which is less than the four feeders' rounding. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void roundingDoesNotTakeTheLastDepthOfAFeeder(int shardCount) {
        GridBuilder builder = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("small", "gsp", 5000)
                .addDevices("small", "a", "b");
        List.of("first", "second", "third").forEach(id -> builder.addNode(id, "gsp", 50_000));
        TestGrid grid = builder.assignShards(shardCount).build();
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(1000, 660), new Tranche(90_000, 400_000));
        grid.runPriceRounds();
        grid.place("a", buy(300));
        grid.runTicks(60);

        grid.place("b", buy(10).withLimitPrice(2000));
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(10);
        grid.finishAudit();
    }

    /** Base load takes the whole import limit, and lies 43 Wh above the tranche whose price the sell refuses. They fill in steps of that depth. */
    @ParameterizedTest
    @CsvSource({"1, 400", "4, 2400"})
    void sellAndBuyThatNeedEachOtherFillInStepsNearATrancheEdge(int shardCount, int tickCount) {
        TestGrid grid = GridBuilder.describeTree(10_000, 100_000, 100_000)
                .assignShards(shardCount)
                .build();
        CapacityChangeTest.setBaseLoad(grid, "gsp", 10_000);
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(1000, 9914), new Tranche(20_000, 400_000));
        grid.advanceTo(toSlotMillis(1) - 2 * MINUTE_MILLIS);

        grid.place("a", buy(3500));
        grid.place("c", sell(3500).withLimitPrice(5000));
        grid.runTicks(tickCount);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3500);
        assertThat(grid.listEvents("c")).allMatch(event -> event.sumAmounts() == event.sumEnergyWh() * 20_000);
    }

    /** The substation sleeps while its link to the supply point times out. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void feederBelowACutOffSubstationFillsAtItsCommand(int connectedTickCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 10_000)
                .assignShard("gsp", 1)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(1000, 50_000), new Tranche(90_000, 400_000));
        grid.runTicks(connectedTickCount);
        grid.getNetwork().setPolicy(message -> List.of());
        grid.runPriceRounds();

        assertThat(grid.place("a", buy(1000)).filledWh()).isEqualTo(1000);
    }

    private static void enrolFixedPowerDevice(TestGrid grid) {
        grid.enrolDevice(new Device("fixed", "home", "left", DeviceKind.BATTERY, 7000, 7000, 7000));
    }
}
