package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;
import static org.gridmarket.core.supply.GridAccounts.sumAmounts;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trades that need many times their feeder's share of a tranche. The base load lies in the middle of the second tranche. */
class SmallFeederTest {
    private static final int LOW_PRICE = 1000;
    private static final int MIDDLE_PRICE = 20_000;
    private static final int HIGH_PRICE = 100_000;
    private static final int BASE_WATTS = 200_000;

    private TestGrid grid;

    /** Shares follow the ratings, and not the limits that are set later. */
    private void buildTree(int shardCount, int ratingWatts, int depthWh) {
        grid = new GridBuilder()
                .addNode("gsp", null, 8_000_000)
                .addNode("substation", "gsp", 8_000_000)
                .addNode("left", "substation", ratingWatts)
                .addNode("right", "substation", ratingWatts)
                .addNode("large", "gsp", 7_490_000)
                .addDevices("left", "a")
                .addDevices("right", "c")
                .addDevices("large", "e")
                .addSetup(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), BASE_WATTS))))
                .assignShards(shardCount)
                .build();
        grid.setLimits("left", 10_000, 10_000);
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, BASE_WATTS - 2L * depthWh),
                new Tranche(MIDDLE_PRICE, 4L * depthWh),
                new Tranche(HIGH_PRICE, 8_000_000));
        grid.runTicks(40);
    }

    @Test
    void fillAndReleaseAcrossAnEdgeGetTheMeritOrderAtTheirCommands() {
        buildTree(1, 10_000, 2000);
        long cost = 2000L * MIDDLE_PRICE + 1300L * HIGH_PRICE;

        assertThat(grid.place("a", buy(3300)).sumAmounts()).isEqualTo(cost);
        grid.runPriceRounds();
        assertThat(grid.cancel("a").sumAmounts()).isEqualTo(-cost);
    }

    /** Its share of the middle tranche is 2 Wh. */
    @Test
    void feederOnAShardOfItsOwnPaysTheExcessToTheSpread() {
        buildTree(5, 10_000, 2000);
        long amount = 2L * MIDDLE_PRICE + 3298L * HIGH_PRICE;
        long cost = 2000L * MIDDLE_PRICE + 1300L * HIGH_PRICE;

        assertThat(grid.place("a", buy(3300)).sumAmounts()).isEqualTo(amount);
        assertThat(closeSlots(grid, 2)).isEqualTo(new Money(amount, 0, cost, amount - cost, 0, amount - cost));
    }

    @Test
    void fillsOnHeadroomThatArrivesInStepsPayTheMeritOrderPrice() {
        buildTree(1, 10_000, 20_000);
        grid.setLimits("left", 0, 10_000);
        grid.place("a", buy(5000));
        for (int watts = 250; watts <= 10_000; watts += 250) {
            grid.setLimits("left", watts, 10_000);
            grid.runTicks(1);
        }
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(5000L * MIDDLE_PRICE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "gsp"})
    void limitOrderGetsItsDepthWheneverAPartitionInterruptsItsRounds(String marketId) {
        for (int startTick = 0; startTick < 8; startTick++) {
            for (int tickCount = 4; tickCount < 12; tickCount++) {
                // Each round brings the feeder a quarter of what is left.
                buildTree(5, 3_745_000, 4000);
                grid.place("a", sell(3000).withLimitPrice(MIDDLE_PRICE));
                grid.runTicks(startTick);
                grid.getNetwork().isolateMarket(marketId);
                grid.runTicks(tickCount);
                grid.getNetwork().clearFaults();
                grid.runTicks(60);

                assertThat(grid.sumEnergyWh("a"))
                        .as("%d ticks from tick %d", tickCount, startTick)
                        .isEqualTo(-3000);
            }
        }
    }

    @Test
    void ordersThatShareTheHeadroomLeaveTheRestOfTheTrancheToASibling() {
        buildTree(1, 10_000, 8000);
        grid.enrolDevice(TestGrid.createDevice("b", "left"));
        grid.place("a", buy(5000));
        grid.place("b", buy(5000));

        assertThat(sumAmounts(grid, "a") + sumAmounts(grid, "b")).isEqualTo(5000L * MIDDLE_PRICE);
        assertThat(grid.place("e", buy(2000)).sumAmounts()).isEqualTo(2000L * MIDDLE_PRICE);
    }

    @Test
    void differenceOfTwoCrossedReleasesHasTheMeritOrderPrice() {
        buildTree(1, 10_000, 50_000);
        grid.enrolDevice(new Device("ev", "home", "left", DeviceKind.EV, 7000, 0, 7000));
        grid.enrolDevice(new Device("battery", "other-home", "left", DeviceKind.BATTERY, 5000, 5000, 5000));
        grid.place("ev", buy(3500));
        grid.runPriceRounds();
        grid.place("battery", sell(2500));
        grid.runPriceRounds();
        grid.setLimits("left", 2000, 2000);
        grid.runPriceRounds();

        grid.cancel("ev");
        grid.cancel("battery");
        grid.runTicks(1);

        assertThat(grid.sumEnergyWh("ev")).isZero();
        assertThat(sumAmounts(grid, "ev")).isZero();
    }

    @Test
    void releaseThatWaitsForHeadroomTakesNoDepth() {
        buildTree(1, 10_000, 1000);
        grid.enrolDevice(new Device("battery", "home", "left", DeviceKind.BATTERY, 7000, 7000, 7000));
        grid.place("battery", sell(3500));
        grid.runPriceRounds();
        grid.place("a", buy(7500).withPower(15_000));
        grid.runPriceRounds();
        grid.place("c", sell(4000));
        grid.runPriceRounds();
        grid.cancel("battery");

        for (int tick = 0; tick < 36; tick++) {
            grid.runTicks(1);
            assertThat(grid.getQuote("large").slots().get(1).price()).isEqualTo(MIDDLE_PRICE);
        }
        assertThat(grid.getLastEvent("battery").pendingReleaseWh()).isEqualTo(3500);
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void feederWithAlmostNoShareQuotesAndFillsAtThePriceOfTheSupplyPoint(Side side) {
        buildTree(1, 1, 50_000);
        assertThat(grid.getQuote("left").slots().get(1).price()).isEqualTo(MIDDLE_PRICE);

        grid.place("a", TestOrder.of(side, 3000).withLimitPrice(MIDDLE_PRICE));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(side.getDirection().getSign() * 3000L * MIDDLE_PRICE);
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void twoLimitOrdersDivideTheRestOfATrancheAtTheirCommands(Side side) {
        buildTree(1, 10_000, 4000);

        grid.place("a", TestOrder.of(side, 3000).withLimitPrice(MIDDLE_PRICE));
        grid.place("c", TestOrder.of(side, 3000).withLimitPrice(MIDDLE_PRICE));
        grid.runTicks(200);

        assertThat(Math.abs(grid.sumEnergyWh("a") + grid.sumEnergyWh("c"))).isEqualTo(4000);
        assertThat(grid.getEvents()).hasSize(2);
    }
}
