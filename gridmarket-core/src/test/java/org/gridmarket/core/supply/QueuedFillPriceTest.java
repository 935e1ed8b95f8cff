package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queued orders that need both headroom and supply depth from others. */
class QueuedFillPriceTest {
    private TestGrid grid;

    private void buildGrid(int rootWatts, int feederWatts, int feederCount, int shardCount, SupplyModel supply) {
        GridBuilder builder =
                new GridBuilder().addNode("gsp", null, rootWatts, 1_000_000).addNode("feeder-0", "gsp", feederWatts);
        IntStream.range(1, feederCount).forEach(index -> builder.addNode("feeder-" + index, "gsp", 100_000));
        grid = builder.addDevices("feeder-0", "a", "b")
                .addDevices("feeder-1", "c")
                .assignShards(shardCount)
                .build();
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), supply.baseWatts()))));
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), supply.tranches().toArray(Tranche[]::new));
        grid.runTicks(20);
    }

    @ParameterizedTest
    @MethodSource("org.gridmarket.core.supply.MoneyPropertiesTest#listSeeds")
    void orderThatTakesACancelledFillsHeadroomPaysTheTranchesAfterTheCancel(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        SupplyModel supply = SupplyModel.createRandom(random, 30_000);
        int feederCount = random.nextInt(2, 6);
        buildGrid(1_000_000, 22_000, feederCount, random.nextInt(1, 4), supply);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long importWh = side.getDirection().getSign() * random.nextLong(1000, 11_000);
        grid.place("a", TestOrder.of(side, 11_000).withPower(22_000));
        grid.runTicks(20);
        grid.place("b", TestOrder.of(side, Math.abs(importWh)).withPower(22_000));
        grid.runTicks(random.nextInt(12, 20));

        grid.cancel("a");
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(importWh);
        assertThat(grid.listEvents("b").stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isCloseTo(sumMeritOrderCosts("b", supply), within(2L * feederCount * supply.computePriceRange()));
    }

    /** A cancel can execute in parts, so each fill counts from the import of its own moment. */
    private long sumMeritOrderCosts(String deviceId, SupplyModel supply) {
        long importWh = 0;
        long cost = 0;
        for (RecordedEvent event : grid.getEvents()) {
            cost += event.deviceId().equals(deviceId)
                    ? supply.computeCost(importWh, importWh + event.sumEnergyWh())
                    : 0;
            importWh += event.sumEnergyWh();
        }
        return cost;
    }
}
