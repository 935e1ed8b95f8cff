package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.FeederSwitch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** "moving" switches from "old" to "new", while a new offer arrives in each tick, so that one relief round follows another. */
class SwitchDuringReliefTest {
    private static final int MAX_TICK_COUNT = 80;

    private TestGrid grid;
    private int offerCount;

    private void createGrid(String bindingMarketId) {
        GridBuilder builder =
                new GridBuilder().set(Parameter.MAX_RELIEF_RENT, Parameter.MAX_RELIEF_RENT.getDefaultValue());
        String[][] parentIds = {
            {"root", null},
            {"gsp", "root"},
            {"old", "gsp"},
            {"new", "gsp"},
            {"moving", "old"},
            {"buying", "old"},
            {"selling", "old"},
            {"host", "new"}
        };
        for (String[] ids : parentIds) {
            builder.addNode(ids[0], ids[1], ids[0].equals(bindingMarketId) ? 1000 : 1_000_000, 1_000_000);
        }
        grid = builder.addDevices("buying", "a", "b", "c", "d")
                .addDevices(
                        "selling",
                        IntStream.range(0, 3 * MAX_TICK_COUNT)
                                .mapToObj(index -> "seller" + index)
                                .toArray(String[]::new))
                .assignShard("buying", 1)
                .assignShard("selling", 2)
                .build();
        List.of("a", "b", "c", "d").forEach(deviceId -> grid.place(deviceId, buy(5000)));
        grid.runPriceRounds();
        grid.getNetwork().setPolicy(message -> List.of(1));
        IntStream.range(0, 20).forEach(tick -> runTick());
    }

    private void runTick() {
        grid.place("seller" + offerCount++, sell(50).withLimitPrice(2 * TestGrid.ENERGY_PRICE));
        grid.runTicks(1);
        grid.getQueries("moving").listDueTransfers().forEach(grid::apply);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "gsp", "root"})
    void feederIsTransferredAndReliefThenResumes(String bindingMarketId) {
        createGrid(bindingMarketId);

        grid.apply(new Operation.BeginSwitch("moving", List.of("root", "gsp", "new")));
        IntStream.range(0, MAX_TICK_COUNT).forEach(tick -> runTick());

        assertThat(grid.getMarket("moving").overview().openSwitch().phase()).isEqualTo(FeederSwitch.Phase.TRANSFERRED);
        String lastSellerId = "seller" + (offerCount - 1);
        grid.runTicks(MAX_TICK_COUNT);
        assertThat(grid.sumEnergyWh(lastSellerId)).isNotZero();
    }
}
