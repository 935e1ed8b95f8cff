package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.supply.GridAccounts.sumAmounts;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slot 1 has 4 kWh at the low price, and each market a shard of its own. The feeder "new" with the device "e" takes half of the shares. */
class AddedFeederTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 30_000;

    private TestGrid grid;

    private void buildTree() {
        grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .assignShards(4)
                .build();
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
    }

    private void addFeeder(String parentId) {
        NetworkNode node = new NetworkNode("new", parentId, NodeKind.FEEDER, 200_000, 200_000);
        List<String> ancestorIds = Stream.of("gsp", parentId).distinct().toList();
        grid.addMarket(new Operation.AddMarket(node, ancestorIds, List.of()), 0);
        grid.enrolDevice(TestGrid.createDevice("e", "new"));
        grid.apply(new Operation.AddChild(parentId, "new"));
        grid.apply(new Operation.OpenMarket("new"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"gsp", "substation"})
    void depthThatSiblingsBuyMeanwhileIsNotSoldAgain(String parentId) {
        for (int tickCount = 0; tickCount < 12; tickCount++) {
            buildTree();
            addFeeder(parentId);
            grid.place("e", buy(5000).withLimitPrice(LOW_PRICE));
            grid.runTicks(tickCount);
            grid.place("a", buy(5000).withLimitPrice(LOW_PRICE));
            grid.place("c", buy(5000).withLimitPrice(LOW_PRICE));
            grid.runTicks(60);

            assertThat(Stream.of("a", "c", "e").mapToLong(grid::sumEnergyWh).sum())
                    .as("after %d ticks", tickCount)
                    .isBetween(3996L, 4000L);
        }
    }

    @Test
    void firstOrderWaitsForTheFeedersShare() {
        buildTree();
        addFeeder("substation");
        grid.place("e", buy(2000));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "e")).isEqualTo(2000L * LOW_PRICE);
    }

    @Test
    void siblingsKeepTheirSharesWhileTheFeederIsCutOff() {
        buildTree();
        addFeeder("substation");
        grid.runTicks(1);
        grid.getNetwork().isolateMarket("new");
        grid.runTicks(40);
        assertThat(grid.place("a", buy(2000)).sumAmounts()).isEqualTo(2000L * LOW_PRICE);

        grid.getNetwork().clearFaults();
        grid.runTicks(40);

        assertThat(grid.place("e", buy(5000).withLimitPrice(LOW_PRICE)).filledWh())
                .isEqualTo(1000);
    }
}
