package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Recoveries;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parents lose the rounds that they have committed. Each market has a shard of its own, and slot 1 has 6 kWh at the low price. */
class SupplyRecoveryTest {
    private static final int LOW_PRICE = 5000;
    private static final int LOW_PRICE_WH = 6000;

    private static TestGrid buildGrid() {
        TestGrid grid = GridBuilder.describeTree(800_000, 400_000, 100_000)
                .addNode("other", "gsp", 100_000)
                .addDevices("other", "e")
                .assignShards(5)
                .build();
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 2 * LOW_PRICE_WH),
                new Tranche(30_000, 800_000));
        grid.runPriceRounds();
        return grid;
    }

    /** The isolated market misses the last second before the loss, so that some tick counts leave a commit half delivered. */
    @ParameterizedTest
    @CsvSource({
        "gsp, other",
        "gsp, substation",
        "substation, right",
        "substation, left",
        "gsp substation, other",
        "gsp substation, right"
    })
    void trancheIsSoldOnceAndCompletely(String recoveredIds, String isolatedId) {
        for (int tickCount = 0; tickCount < 24; tickCount++) {
            TestGrid grid = buildGrid();
            Map<String, List<ByteBuffer>> snapshotsByMarketId = new HashMap<>();
            List<String> marketIds = List.of(recoveredIds.split(" "));
            marketIds.forEach(id -> snapshotsByMarketId.put(
                    id, Snapshots.takeSnapshot(grid.getShard(id).getEngine())));
            grid.place("a", buy(10_000).withLimitPrice(LOW_PRICE));
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket(isolatedId);
            grid.runTicks(4);
            grid.place("c", buy(10_000).withLimitPrice(LOW_PRICE));
            grid.place("e", buy(10_000).withLimitPrice(LOW_PRICE));

            for (String marketId : marketIds) {
                grid.getShard(marketId).rollBack(snapshotsByMarketId.get(marketId));
                grid.applyInput(grid.getShard(marketId), Recoveries::beginConfirmedRecovery);
                grid.apply(new Operation.ConfirmChildren(marketId));
            }
            grid.getNetwork().clearFaults();
            grid.runTicks(60);

            // Each feeder rounds its edge down.
            assertThat(grid.sumEnergyWh("a") + grid.sumEnergyWh("c") + grid.sumEnergyWh("e"))
                    .as("after %d ticks", tickCount)
                    .isBetween(LOW_PRICE_WH - 3L, (long) LOW_PRICE_WH);
        }
    }
}
