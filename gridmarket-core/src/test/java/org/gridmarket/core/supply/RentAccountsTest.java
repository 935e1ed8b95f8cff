package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.math.BigInteger;
import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trades that pass an edge of a feeder's slice, but not of the supply point, move no money between the operator's accounts. */
class RentAccountsTest {
    private static TestGrid createTree(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .set(Parameter.MAX_RELIEF_RENT, 50_000)
                .assignShards(shardCount)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(4000, 11_000), new Tranche(40_000, 400_000));
        grid.runPriceRounds();
        return grid;
    }

    private static void placeOrder(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
    }

    private static void assertAccountsAreZero(TestGrid grid) {
        Money money = grid.listSettlement().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus);
        assertThat(List.of(money.computeNetworkRent(), money.releaseMargin(), money.supplySpread()))
                .containsOnly(BigInteger.ZERO);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"gsp, c, 1", "substation, c, 4", "left, e, 1"})
    void reliefPostsNoRent(String bindingId, String sellerId, int shardCount) {
        TestGrid grid = createTree(shardCount);
        grid.enrolDevice(TestGrid.createDevice("e", "left"));
        grid.setLimits(bindingId, 10_000, 100_000);
        placeOrder(grid, "a", buy(5000));
        placeOrder(grid, "b", buy(5000));
        placeOrder(grid, sellerId, sell(5000).withLimitPrice(10_000));

        assertThat(grid.sumEnergyWh("b")).isEqualTo(5000);
        assertAccountsAreZero(grid);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void curtailmentPostsNoReleaseMargin(int shardCount) {
        TestGrid grid = createTree(shardCount);
        placeOrder(grid, "c", sell(10_000).withPower(20_000));
        grid.advanceTo(toSlotMillis(0) + 10 * TestGrid.MINUTE_MILLIS);
        grid.setLimits("right", 100_000, 0);
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("c").sumEnergyWh()).isEqualTo(10_000);
        assertAccountsAreZero(grid);
    }
}
