package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import java.util.Random;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Base load fills the limit of one market on an order's path, until a new forecast frees that headroom. */
class ForecastPricePropertiesTest {
    private static final long LIMIT_WATTS = 20_000;

    @ParameterizedTest
    @MethodSource("org.gridmarket.core.supply.MoneyPropertiesTest#listSeeds")
    void headroomThatAForecastFreesTradesOnItsCurve(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<String> pathIds = List.of("gsp", "substation", "feeder").subList(random.nextInt(3), 3);
        String limitedId = pathIds.get(random.nextInt(pathIds.size()));
        TestGrid grid = buildGrid(pathIds, limitedId, random.nextInt(1, pathIds.size() + 1));
        Side side = random.nextInt(4) == 0 ? Side.SELL : Side.BUY;
        int sign = side.getDirection().getSign();
        SupplyModel supply = SupplyModel.createRandom(random, side == Side.BUY ? 2000 : 18_000);
        grid.apply(new Operation.SetBaseLoad(limitedId, List.of(new BaseLoad(toSlotMillis(1), sign * LIMIT_WATTS))));
        grid.publishSupply(
                pathIds.get(0),
                toSlotMillis(1),
                toSlotMillis(2),
                supply.tranches().toArray(Tranche[]::new));
        grid.runTicks(40);
        assertThat(grid.place("a", TestOrder.of(side, 5000)).filledWh()).isZero();
        grid.runTicks(40);

        grid.apply(new Operation.SetBaseLoad(limitedId, List.of(new BaseLoad(toSlotMillis(1), supply.baseWatts()))));
        grid.runTicks(80);

        Money money = grid.listSettlement().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus);
        long cost = supply.computeCost(0, sign * 5000L);
        assertThat(grid.sumEnergyWh("a")).isEqualTo(sign * 5000L);
        long homeAmount = grid.listEvents("a").stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
        assertThat(List.of(homeAmount, money.paidToSupply().longValueExact()))
                .allSatisfy(amount -> assertThat(amount)
                        .as("forecast at '%s' of %s", limitedId, pathIds)
                        .isCloseTo(cost, within(2 * supply.computePriceRange())));
        grid.finishAudit();
    }

    private static TestGrid buildGrid(List<String> pathIds, String limitedId, int shardCount) {
        GridBuilder builder = new GridBuilder();
        String parentId = null;
        for (String id : pathIds) {
            builder.addNode(id, parentId, id.equals(limitedId) ? LIMIT_WATTS : 100_000);
            parentId = id;
        }
        return builder.addDevices("feeder", "a").assignShards(shardCount).build();
    }
}
