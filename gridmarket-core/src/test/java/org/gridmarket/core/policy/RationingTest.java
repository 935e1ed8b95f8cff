package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.policy.ScarceFeeder.CONTROL_IDS;
import static org.gridmarket.core.policy.ScarceFeeder.DEMAND_WH;
import static org.gridmarket.core.policy.ScarceFeeder.SLOT_WH;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RationingTest {
    /** An order that queues in a slot after those in which the tests create history. */
    private static final TestOrder PROBE = buy(5000).withSlots(4, 4);

    /** Returns a feeder with no headroom, on which home "a" has been served in full in slot 0. */
    private static TestGrid createFullFeeder() {
        TestGrid grid = GridBuilder.describeFeeder(100_000)
                .set(Parameter.SILVER_WEIGHT, 4)
                .build();
        grid.place("a", buy(45_000).withPower(100_000).withSlots(0, 0));
        grid.advanceTo(toSlotMillis(1));
        grid.setLimits("feeder", 0, 0);
        grid.runPriceRounds();
        return grid;
    }

    /** Returns a full feeder on which {@code order}, of home "b", has expired with no fill. */
    private static TestGrid expireUnserved(TestOrder order) {
        TestGrid grid = createFullFeeder();
        grid.place("b", order);
        grid.advanceTo(toSlotMillis(2));
        return grid;
    }

    private static Explanation placeAndExplain(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        return grid.explainOrder(deviceId);
    }

    @Test
    void silverHasFourTimesTheRankOfAnEqualBronzeOrder() {
        TestGrid grid = createFullFeeder();

        assertThat(placeAndExplain(grid, "b", PROBE).rank())
                .isPositive()
                .isEqualTo(4
                        * placeAndExplain(grid, "c", PROBE.withLevel(ServiceLevel.BRONZE))
                                .rank());
    }

    @ParameterizedTest
    @CsvSource({"SILVER, SILVER, true", "BRONZE, SILVER, true", "GOLD, GOLD, true", "SILVER, GOLD, false"})
    void unservedHomeOutranksServedHomeUnlessOnlyThatIsGold(
            ServiceLevel unservedLevel, ServiceLevel servedLevel, boolean expectedToOutrank) {
        TestGrid grid = expireUnserved(buy(5000).withLevel(unservedLevel));

        int unservedRank =
                placeAndExplain(grid, "b", PROBE.withLevel(unservedLevel)).rank();
        int servedRank =
                placeAndExplain(grid, "a", PROBE.withLevel(servedLevel)).rank();

        assertThat(unservedRank > servedRank).isEqualTo(expectedToOutrank);
    }

    @Test
    void rankRisesTowardTheDeadlineWhateverTheArrivalTime() {
        TestGrid grid = createFullFeeder();
        TestOrder order = PROBE.withSlots(3, 6);
        int initialRank = placeAndExplain(grid, "b", order).rank();
        grid.advanceTo(toSlotMillis(3));
        grid.place("c", order);

        grid.advanceTo(toSlotMillis(5));

        assertThat(grid.explainOrder("b").rank())
                .isGreaterThan(initialRank)
                .isEqualTo(grid.explainOrder("c").rank());
    }

    @ParameterizedTest
    @CsvSource({"5000", "50000"})
    void newHomeStartsAtTheLevelMeanOfFeasibleDemand(long requestedWh) {
        Explanation explanation = placeAndExplain(expireUnserved(buy(requestedWh)), "c", PROBE);

        assertThat(explanation.levelShortfallPpm()).isEqualTo(100_000);
        assertThat(explanation.homeShortfallPpm()).isEqualTo(100_000);
    }

    @Test
    void orderBelowThePriceAddsNoShortfall() {
        TestGrid grid = expireUnserved(buy(5000).withLimitPrice(ENERGY_PRICE - 1));

        assertThat(placeAndExplain(grid, "b", PROBE).homeShortfallPpm()).isZero();
    }

    @Test
    void cancelledOrderAddsNoShortfall() {
        TestGrid grid = createFullFeeder();
        grid.place("b", buy(5000).withSlots(1, 2));
        grid.advanceTo(toSlotMillis(2));
        grid.cancel("b");

        assertThat(placeAndExplain(grid, "b", PROBE).homeShortfallPpm()).isZero();
    }

    /** Each order gets 1 kWh of 20 before it is cancelled. The device's typical day is 5 kWh. */
    @ParameterizedTest
    @CsvSource({"true, 1, false", "true, 8, true", "false, 8, false"})
    void onlyRepeatedCancelsInAShortageArePenalized(boolean hasShortage, int cancelCount, boolean expectedPenalty) {
        TestGrid grid = hasShortage ? expireUnserved(buy(5000)) : createFullFeeder();
        grid.enrolDevice(new Device("tank", "tank", "feeder", DeviceKind.HOT_WATER, 3000, 0));
        grid.setLimits("feeder", 2000, 0);
        grid.runPriceRounds();
        for (int index = 0; index < cancelCount; index++) {
            TestOrder order = buy(20_000).withPower(3000).withSlots(2 + index, 5 + index);
            grid.submit("tank", Action.PLACE, "order-" + index, order, Command.NO_QUOTE);
            grid.advanceTo(toSlotMillis(3 + index));
            grid.submit("tank", Action.CANCEL, "order-" + index, order, Command.NO_QUOTE);
            grid.runPriceRounds();
        }

        assertThat(placeAndExplain(grid, "tank", PROBE.withSlots(11, 11)).homeShortfallPpm() < 0)
                .isEqualTo(expectedPenalty);
    }

    /** The order can get nothing, so its home heads for a shortfall of 5%, 50% or 98%. */
    @ParameterizedTest
    @CsvSource({"100", "2000", "100000"})
    void bronzeRanksBelowEqualSilverInAnyShortage(long energyWh) {
        TestGrid grid = GridBuilder.describeFeeder(0).useDefaultPolicy().build();
        TestOrder order = buy(energyWh).withPower(100_000).withSlots(0, 1);
        grid.place("a", order);
        grid.place("b", order.withLevel(ServiceLevel.BRONZE));

        grid.advanceTo(toSlotMillis(2) - 10_000);

        assertThat(grid.explainOrder("b").rank())
                .isLessThan(grid.explainOrder("a").rank());
    }

    /** The limit covers 30% of the two homes' demand. The odds of their shortfalls differ by the weight. */
    @ParameterizedTest
    @CsvSource({"2, 0.60", "1, 1.00"})
    void silverWeightSetsTheBronzeShareOnASiblingFeeder(long silverWeight, double expectedRatio) {
        TestGrid grid = GridBuilder.describeTree(100_000, 6000, 100_000)
                .set(Parameter.SILVER_WEIGHT, silverWeight)
                .set(Parameter.ADVANCE_SHARE_GAIN, 1000)
                .setSuppliedHours(30)
                .build();
        for (int slot = 1; slot <= 45; slot++) {
            TestOrder order = buy(5000).withPower(10_000).withSlots(slot, slot);
            grid.submit("a", Action.PLACE, "order-" + slot, order, Command.NO_QUOTE);
            grid.submit("c", Action.PLACE, "order-" + slot, order.withLevel(ServiceLevel.BRONZE), Command.NO_QUOTE);
            grid.advanceTo(toSlotMillis(slot));
        }

        assertThat(grid.sumEnergyWh("c") / (double) grid.sumEnergyWh("a")).isCloseTo(expectedRatio, within(0.08));
    }

    @Test
    void unservedBuyAddsNoShortfallToSells() {
        TestGrid grid = expireUnserved(buy(5000));

        assertThat(placeAndExplain(grid, "b", sell(5000).withSlots(4, 4)).homeShortfallPpm())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"20000, GOLD, 5000", "20000, SILVER, 2500", "20000, BRONZE, 0", "300000, BRONZE, 5000"})
    void advanceShareOnAFirstDayDependsOnHeadroomAndLevel(long limitWatts, ServiceLevel level, long expectedFilledWh) {
        TestGrid grid =
                GridBuilder.describeFeeder(limitWatts).useDefaultPolicy().build();

        assertThat(grid.place("a", PROBE.withLevel(level)).filledWh()).isEqualTo(expectedFilledWh);
    }

    @ParameterizedTest
    @CsvSource({"5000, 5000", "900000, 0"})
    void ordersAboveTypicalDemandStartTheColdStart(long otherEnergyWh, long expectedFilledWh) {
        TestGrid grid = GridBuilder.describeFeeder(150_000).useDefaultPolicy().build();
        grid.place("b", buy(otherEnergyWh).withPower(100_000).withSlots(5, 23));
        grid.advanceTo(toSlotMillis(1));

        assertThat(grid.place("a", PROBE.withLevel(ServiceLevel.BRONZE)).filledWh())
                .isEqualTo(expectedFilledWh);
    }

    /** The probe's slot of the day has passed once without a shortage, before any order or soon after the first. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void slotsWithoutDemandDoNotEndTheColdStart(boolean hasEarlyOrder) {
        TestGrid grid = GridBuilder.describeFeeder(20_000)
                .useDefaultPolicy()
                .setSuppliedHours(30)
                .build();
        if (hasEarlyOrder) {
            grid.place("b", buy(100));
        }
        grid.advanceTo(toSlotMillis(47));

        assertThat(grid.place("a", PROBE.withSlots(52, 52).withLevel(ServiceLevel.BRONZE))
                        .filledWh())
                .isZero();
    }

    @Test
    void minimumAdvanceShareFallsWithTheLevelShortfall() {
        // Without a minimum power the first night uses all headroom, so the level's shortfall is exactly 20%.
        ScarceFeeder feeder = new ScarceFeeder(ScarceFeeder.Population.IDENTICAL_SILVER, /* minPowerWatts= */ 0);
        feeder.runNight(feeder.createOrder());
        feeder.placeControlOrders();

        long lowestLimitWh = CONTROL_IDS.stream()
                .mapToLong(id -> feeder.getGrid().explainOrder(id).advanceLimitWh())
                .min()
                .orElseThrow();

        assertThat(lowestLimitWh).isCloseTo(DEMAND_WH / 10, withinPercentage(1));
    }

    /** The cold start does not foresee a shortage that lasts five hours, so the first night favours early orders. */
    @Test
    void everyHomeIsWithinOneSlotOfAnEqualShareFromTheSecondNight() {
        ScarceFeeder feeder = new ScarceFeeder(ScarceFeeder.Population.IDENTICAL_SILVER);
        feeder.runNight(feeder.createOrder());
        for (int nightCount = 2; nightCount <= 5; nightCount++) {
            feeder.runNight(feeder.createOrder());

            for (String deviceId : CONTROL_IDS) {
                assertThat(feeder.sumEnergyWh(deviceId)).isCloseTo(nightCount * DEMAND_WH * 8 / 10, within(SLOT_WH));
            }
        }
    }
}
