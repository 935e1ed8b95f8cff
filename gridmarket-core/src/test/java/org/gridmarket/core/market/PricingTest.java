package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PricingTest {
    private static final int MAX_RENT = 4900;

    private final GridBuilder feeder = GridBuilder.describeFeeder(20_000).set(Parameter.MAX_CURVE_RENT, MAX_RENT);

    @Test
    void rentIsZeroUpToSeventyPercentAndEachFillRaisesItForTheNext() {
        TestGrid grid = feeder.build();

        assertThat(grid.place("a", buy(7000).withPower(14_000)).sumAmounts()).isEqualTo(7000L * ENERGY_PRICE);
        long secondAmount = grid.place("b", buy(1500)).sumAmounts();
        assertThat(secondAmount).isGreaterThan(1500L * ENERGY_PRICE);
        assertThat(grid.place("c", buy(1500)).sumAmounts())
                .isStrictlyBetween(secondAmount, 1500L * (ENERGY_PRICE + MAX_RENT));
    }

    @ParameterizedTest
    @CsvSource({"BUY, 1200", "SELL, -300"})
    void capsBoundThePrice(Side side, int expectedPrice) {
        TestGrid grid = feeder.set(Parameter.PRICE_CAP, 1200)
                .set(Parameter.PRICE_FLOOR, -300)
                .build();
        grid.setPrice("feeder", 1, 1000);
        grid.place("a", TestOrder.of(side, 10_000).withPower(20_000));
        grid.runPriceRounds();

        assertThat(grid.getQuote("feeder").slots().get(1).price()).isEqualTo(expectedPrice);
    }

    @Test
    void shortFillDoesNotMoveTheSlotsPrice() {
        TestGrid grid = feeder.build();
        assertThat(grid.place("a", buy(50).withPower(18_000).withWindow(toSlotMillis(1), toSlotMillis(1) + 10_000))
                        .filledWh())
                .isEqualTo(50);
        grid.runPriceRounds();

        assertThat(grid.place("b", sell(1000)).sumAmounts()).isEqualTo(-1000L * ENERGY_PRICE);
    }

    @Test
    void rentFallsToZeroAtTheGateWithoutAQueue() {
        TestGrid grid = feeder.build();
        assertThat(grid.place("a", buy(10_000).withPower(20_000).withLimitPrice(ENERGY_PRICE))
                        .filledWh())
                .isEqualTo(7000);

        grid.advanceTo(toSlotMillis(1) - 2 * MINUTE_MILLIS);

        assertThat(grid.getLastEvent("a").status()).isEqualTo(OrderStatus.FILLED);
    }

    @Test
    void energyPriceIsTheMarginalTrancheIncludingBaseLoad() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addSetup(new Operation.SetBaseLoad("left", List.of(new BaseLoad(toSlotMillis(1), 3000))))
                .build();
        grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(9000, 90_000), new Tranche(2000, 5000));
        grid.runPriceRounds();
        assertThat(grid.getQuote("right").slots().get(1).price()).isEqualTo(2000);

        grid.place("a", buy(1500));
        grid.runPriceRounds();
        assertThat(grid.getQuote("right").slots().get(1).price()).isEqualTo(9000);

        grid.place("c", sell(5000));
        grid.runPriceRounds();
        assertThat(grid.getQuote("right").slots().get(1).price())
                .as("price under net export")
                .isEqualTo(2000);
    }

    @Test
    void negativePricePaysBuyersAndChargesSellers() {
        TestGrid grid = feeder.build();
        grid.setPrice("feeder", 1, -2500);
        grid.runPriceRounds();

        assertThat(grid.place("a", buy(2000)).sumAmounts()).isEqualTo(-5_000_000);
        assertThat(grid.place("b", sell(1000)).sumAmounts()).isEqualTo(2_500_000);
        assertThat(grid.place("c", sell(1000).withLimitPrice(0)).status()).isEqualTo(OrderStatus.QUEUED);
        grid.finishAudit();
    }

    @Test
    void fallInSupplyStopsSalesAndLeavesFillsFirm() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShards(4)
                .build();
        grid.place("a", buy(5000));
        grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(ENERGY_PRICE, 4000));
        grid.runPriceRounds();
        grid.place("c", buy(1000));
        grid.advanceTo(toSlotMillis(1));

        assertThat(grid.getEvents())
                .extracting(RecordedEvent::status)
                .containsExactly(OrderStatus.FILLED, OrderStatus.QUEUED);
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void newEnergyPriceReachesEveryQuoteAndStaysInsideTheCap(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 40_000)
                .set(Parameter.MAX_CURVE_RENT, 1000)
                .set(Parameter.PRICE_CAP, 20_000)
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(50_000));

        for (int energyPrice : new int[] {12_000, 19_500, 19_800, 7000}) {
            grid.setPrice("gsp", 1, energyPrice);
            grid.runPriceRounds();

            assertThat(grid.getQuote("gsp").slots().get(1).price()).isEqualTo(energyPrice);
            assertThat(grid.getQuote("left").slots().get(1).price()).isEqualTo(Math.min(energyPrice + 1000, 20_000));
            assertThat(grid.listMarketIds())
                    .extracting(
                            marketId -> grid.getQuote(marketId).slots().get(1).energyPrice())
                    .containsOnly(energyPrice);
        }
    }
}
