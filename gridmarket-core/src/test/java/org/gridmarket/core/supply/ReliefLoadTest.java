package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All feeders share a shard, but their substation does not, so a sale of relief and its purchase are separate inputs. */
class ReliefLoadTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 10_000;

    private TestGrid grid;

    /** "a" has bought the substation's headroom and the whole low tranche. "c" has sold relief, which "b" has yet to buy. */
    @BeforeEach
    void sellRelief() {
        grid = GridBuilder.describeTree(400_000, 10_000, 100_000)
                .addNode("other", "gsp", 100_000)
                .addDevices("other", "e")
                .assignShard("substation", 1)
                .set(Parameter.MAX_RELIEF_RENT, 5 * HIGH_PRICE)
                .build();
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 10_000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.getNetwork().setPolicy(message -> List.of(100));
        grid.place("b", buy(1000).withLimitPrice(3 * HIGH_PRICE));
        grid.place("c", sell(1000).withLimitPrice(2 * HIGH_PRICE));
        for (int tick = 0; tick < 100 && grid.sumEnergyWh("c") == 0; tick++) {
            grid.runTicks(1);
        }
        assertThat(List.of(grid.sumEnergyWh("b"), grid.sumEnergyWh("c"))).containsExactly(0L, -1000L);
    }

    @Test
    void buyBetweenTheSaleAndItsPurchaseGetsNoCheaperTranche() {
        assertThat(grid.place("e", buy(1000)).sumAmounts()).isEqualTo(1000L * HIGH_PRICE);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("b")).isEqualTo(1000);
        assertThat(closeSlots(grid, 2).supplySpread()).isZero();
    }

    @Test
    void moveBetweenTheSaleAndItsPurchaseLeavesNoCheaperTranche() {
        grid.moveMarket("other", grid.getShard("substation"));
        grid.runPriceRounds();
        grid.place("e", buy(1000).withLimitPrice(LOW_PRICE));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("b")).isEqualTo(1000);
        assertThat(grid.sumEnergyWh("e")).isLessThanOrEqualTo(1);
    }
}
