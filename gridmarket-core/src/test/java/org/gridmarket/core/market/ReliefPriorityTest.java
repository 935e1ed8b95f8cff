package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Price and rank decide between the feeder "local", on the binding market's shard, and "remote", whose quotes arrive later. */
class ReliefPriorityTest {
    private static final int TICKS_PER_SECOND = 1000 / MarketShard.TICK_MILLIS;
    private static final int LOW_PREMIUM = 5000;
    private static final int HIGH_PREMIUM = 15_000;

    /** Returns a tree in which "holder" has all 10 kW of the supply point in slots 1 and 2. */
    private static TestGrid createFullTree(Side side, int delayMillis) {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 10_000)
                .addNode("local", "gsp", 100_000)
                .addNode("substation", "gsp", 100_000)
                .addNode("remote", "substation", 100_000)
                .addDevices("local", "holder", "buyer", "second", "dear")
                .addDevices("remote", "cheap", "gold")
                .assignShard("substation", 1)
                .assignShard("remote", 2)
                .set(Parameter.MAX_RELIEF_RENT, Parameter.MAX_RELIEF_RENT.getDefaultValue())
                .build();
        grid.place("holder", TestOrder.of(side, 10_000).withPower(10_000).withSlots(1, 2));
        grid.runPriceRounds();
        grid.getNetwork().setPolicy(message -> List.of(delayMillis));
        return grid;
    }

    private static void placeAndSettle(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runTicks(30 * TICKS_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"BUY, 0", "BUY, 250", "BUY, 500", "SELL, 0", "SELL, 250"})
    void cheapestStandingOfferSellsFirst(Side side, int delayMillis) {
        TestGrid grid = createFullTree(side, delayMillis);
        int sign = side.getDirection().getSign();
        TestOrder offer = TestOrder.of(side == Side.BUY ? Side.SELL : Side.BUY, 2500);
        placeAndSettle(grid, "cheap", offer.withLimitPrice(ENERGY_PRICE + sign * LOW_PREMIUM));
        placeAndSettle(grid, "dear", offer.withLimitPrice(ENERGY_PRICE + sign * HIGH_PREMIUM));

        placeAndSettle(grid, "buyer", TestOrder.of(side, 2500));

        assertThat(grid.sumEnergyWh("cheap")).isEqualTo(sign * -2500L);
        assertThat(grid.sumEnergyWh("dear")).isZero();
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250})
    void cheapestSlotOfTheWindowSellsFirst(int delayMillis) {
        TestGrid grid = createFullTree(Side.BUY, delayMillis);
        placeAndSettle(grid, "cheap", sell(2500).withSlots(2, 2).withLimitPrice(ENERGY_PRICE + LOW_PREMIUM));
        placeAndSettle(grid, "dear", sell(2500).withLimitPrice(ENERGY_PRICE + HIGH_PREMIUM));

        placeAndSettle(grid, "buyer", buy(2500).withSlots(1, 2));

        assertThat(grid.sumEnergyWh("cheap")).isEqualTo(-2500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250})
    void highestRankBuysFirst(int delayMillis) {
        TestGrid grid = createFullTree(Side.BUY, delayMillis);
        placeAndSettle(grid, "gold", buy(2500).withLevel(ServiceLevel.GOLD));
        placeAndSettle(grid, "buyer", buy(2500).withLevel(ServiceLevel.BRONZE));

        placeAndSettle(grid, "dear", sell(2500).withLimitPrice(ENERGY_PRICE + HIGH_PREMIUM));

        assertThat(grid.sumEnergyWh("gold")).isEqualTo(2500);
    }

    /** The first trade ends the congestion, so the feeders withdraw their quotes while the second buyer arrives. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500})
    void cheapestOfferSellsFirstWhenTheLimitBindsAgain(int delayMillis) {
        for (int tickCount = 1; tickCount <= 20 * TICKS_PER_SECOND; tickCount++) {
            TestGrid grid = createFullTree(Side.BUY, delayMillis);
            grid.place("cheap", sell(4000).withLimitPrice(ENERGY_PRICE + LOW_PREMIUM));
            placeAndSettle(grid, "dear", sell(4000).withLimitPrice(ENERGY_PRICE + HIGH_PREMIUM));
            grid.place("buyer", buy(2000));
            grid.runTicks(tickCount);

            placeAndSettle(grid, "second", buy(2000));
            grid.runTicks(30 * TICKS_PER_SECOND);

            assertThat(grid.sumEnergyWh("cheap")).as("tickCount %d", tickCount).isEqualTo(-4000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"substation", "remote"})
    void cutOffMarketDoesNotDelayRelief(String isolatedId) {
        TestGrid grid = createFullTree(Side.BUY, 0);
        grid.getNetwork().isolateMarket(isolatedId);
        placeAndSettle(grid, "dear", sell(2500).withLimitPrice(ENERGY_PRICE + HIGH_PREMIUM));

        grid.place("buyer", buy(2500));
        grid.runTicks(2 * TICKS_PER_SECOND);

        assertThat(grid.sumEnergyWh("buyer")).isEqualTo(2500);
    }

    /** A substation whose own round waits for a cut-off seller is reachable, but publishes no quotes. */
    @Test
    void waitForABlockedMarketTimesOut() {
        for (int tickCount = 1; tickCount <= 6 * TICKS_PER_SECOND; tickCount++) {
            TestGrid grid = createFullTree(Side.BUY, MarketShard.TICK_MILLIS);
            grid.setLimits("substation", 1000, 100_000);
            placeAndSettle(grid, "gold", buy(2500).withSlots(3, 3));
            grid.place("cheap", sell(1000).withSlots(3, 3).withLimitPrice(ENERGY_PRICE + LOW_PREMIUM));
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket("remote");
            grid.place("dear", sell(2500).withLimitPrice(ENERGY_PRICE + HIGH_PREMIUM));

            placeAndSettle(grid, "buyer", buy(2500));

            assertThat(grid.sumEnergyWh("buyer")).as("tickCount %d", tickCount).isEqualTo(2500);
        }
    }
}
