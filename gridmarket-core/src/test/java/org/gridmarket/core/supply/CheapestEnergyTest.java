package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.Quote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One order whose window has slots with tranche edges. No other order trades. */
class CheapestEnergyTest {
    private static final int LOW_PRICE = 4000;
    private static final int MIDDLE_PRICE = 14_000;
    private static final int HIGH_PRICE = 40_000;

    private TestGrid grid;

    private void buildGrid(int feederCount, int feederWatts, int shardCount) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 4_000_000);
        IntStream.range(0, feederCount).forEach(index -> builder.addNode("feeder-" + index, "gsp", feederWatts));
        grid = builder.addDevices("feeder-0", "a").assignShards(shardCount).build();
    }

    /** Slot 2 has a price between the two of slot 1. */
    private void publishSupply(int lowPriceWatts) {
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, lowPriceWatts),
                new Tranche(HIGH_PRICE, 4_000_000));
        grid.setPrice("gsp", 2, MIDDLE_PRICE);
        grid.runPriceRounds();
    }

    private long placeAndSumAmounts(String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runTicks(40);
        return grid.listEvents(deviceId).stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    @ParameterizedTest
    @CsvSource({"1, 100000", "4, 100000", "1, 15000", "4, 15000"})
    void orderTakesTheCheapSupplyOfTheTreeBeforeTheNextSlot(int shardCount, int limitPrice) {
        buildGrid(20, 100_000, shardCount);
        publishSupply(20_000);

        assertThat(placeAndSumAmounts(
                        "a", buy(3500).withPower(7000).withSlots(1, 2).withLimitPrice(limitPrice)))
                .isEqualTo(3500L * LOW_PRICE);
    }

    /** The next slot's price, the limit price, the window and the headroom each end the fill at the edge. */
    @ParameterizedTest
    @CsvSource({"100000, 0, 100000", "15000, 0, 100000", "100000, 15, 100000", "100000, 0, 3500"})
    void orderTakesOnlyTheCheapTrancheOfASlot(int limitPrice, int delayMinutes, int feederWatts) {
        buildGrid(1, feederWatts, 1);
        publishSupply(3500);
        TestOrder order = buy(3500)
                .withPower(7000)
                .withWindow(toSlotMillis(1) + delayMinutes * TestGrid.MINUTE_MILLIS, toSlotMillis(3))
                .withLimitPrice(limitPrice);

        assertThat(placeAndSumAmounts("a", order)).isEqualTo(1750L * (LOW_PRICE + MIDDLE_PRICE));
        assertThat(grid.listEvents("a")).hasSize(1);
    }

    @Test
    void trancheBelowTheMinimumPowerCountsAtTheMeanCostOfThatPower() {
        buildGrid(1, 100_000, 1);
        publishSupply(200);
        grid.enrolDevice(new Device("ev", "home", "feeder-0", DeviceKind.EV, 7000, 0, 1380));

        assertThat(placeAndSumAmounts("ev", buy(3500).withSlots(1, 2))).isEqualTo(3500L * MIDDLE_PRICE);
    }

    /** The quote has the high price in slot 1. A cancel then frees {@code lowPriceWh} there, which a fixed power may be unable to use. */
    @ParameterizedTest
    @CsvSource({"0, 500, 500", "1380, 1000, 1000", "4000, 2000, 2000", "7000, 500, 0"})
    void orderThatNamesAQuoteTakesOnlyTheTrancheThatHasBecomeCheaper(int minWatts, int lowPriceWh, long expectedWh) {
        buildGrid(1, 100_000, 1);
        publishSupply(2 * lowPriceWh);
        grid.enrolDevice(new Device("ev", "home", "feeder-0", DeviceKind.EV, 7000, 0, minWatts));
        grid.place("a", buy(lowPriceWh));
        grid.runPriceRounds();
        Quote quote = grid.getQuote("feeder-0");
        assertThat(quote.slots().get(1).price()).isEqualTo(HIGH_PRICE);
        grid.cancel("a");

        RecordedEvent decision =
                grid.submit("ev", Action.PLACE, TestGrid.ORDER_ID, buy(3500).withSlots(1, 2), quote.version());

        assertThat(decision.filledWh()).isEqualTo(3500);
        assertThat(decision.sumAmounts()).isEqualTo(expectedWh * LOW_PRICE + (3500 - expectedWh) * MIDDLE_PRICE);
    }

    @Test
    void amendmentThatNamesAQuoteTakesOnlyTheTrancheThatItHasReleased() {
        buildGrid(1, 100_000, 1);
        publishSupply(1000);
        grid.place("a", buy(500));
        grid.runPriceRounds();
        TestOrder order = buy(3500).withWindow(toSlotMillis(1) + TestGrid.MINUTE_MILLIS, toSlotMillis(3));

        RecordedEvent decision = grid.submit(
                "a",
                Action.AMEND,
                TestGrid.ORDER_ID,
                order,
                grid.getQuote("feeder-0").version());

        assertThat(decision.filledWh()).isEqualTo(3500);
        assertThat(decision.sumAmounts()).isEqualTo(3000L * MIDDLE_PRICE);
    }

    @ParameterizedTest
    @MethodSource("org.gridmarket.core.supply.MoneyPropertiesTest#listSeeds")
    void orderGetsTheCheapestWhOfItsWindow(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        int feederCount = random.nextBoolean() ? 1 : random.nextInt(2, 12);
        buildGrid(feederCount, 100_000, 1);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int sign = side.getDirection().getSign();
        int slotWh = random.nextInt(2000, 6000);
        List<Long> costs = new ArrayList<>();
        for (int slot = 1; slot <= 3; slot++) {
            SupplyModel supply = SupplyModel.createRandom(random, 30_000);
            grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(slot), supply.baseWatts()))));
            grid.publishSupply(
                    "gsp",
                    toSlotMillis(slot),
                    toSlotMillis(slot + 1),
                    supply.tranches().toArray(Tranche[]::new));
            for (long tradedWh = 0; tradedWh < slotWh; tradedWh++) {
                costs.add(supply.computeCost(sign * tradedWh, sign * (tradedWh + 1)));
            }
        }
        grid.runPriceRounds();
        int energyWh = random.nextInt(1, 6000);
        long cost = costs.stream()
                .sorted()
                .limit(energyWh)
                .mapToLong(Long::longValue)
                .sum();

        long amount = placeAndSumAmounts(
                "a", TestOrder.of(side, energyWh).withPower(2L * slotWh).withSlots(1, 3));

        assertThat(grid.sumEnergyWh("a")).isEqualTo((long) sign * energyWh);
        assertThat(amount).isEqualTo(cost);
    }
}
