package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Explores a supply point, a 4 kW substation and two feeders. At the start "a" (left) imports 8 kW, which relies on the
 * 4 kW that "c" (right) exports. To complete the largest searches:
 *
 * <pre>
 * mvn -pl gridmarket-core -am test -Dtest=ProtocolExplorationTest -DmaxStateCount=5000000 -DargLine=-Xmx6g
 * </pre>
 */
class ProtocolExplorationTest {
    enum Scenario {
        DERATING_AND_SELLER_CANCEL,
        CURTAILMENT_OF_OBLIGED_SELLER,
        OPPOSITE_DERATINGS,
        BUYER_CANCEL_AND_COMPETING_BUYS
    }

    private static List<ProtocolExplorer.ExternalInput> listInputs(Scenario scenario) {
        return switch (scenario) {
            case DERATING_AND_SELLER_CANCEL -> List.of(createDerating("gsp", 2000, 20_000), createCancel("right", "c"));
            case CURTAILMENT_OF_OBLIGED_SELLER -> List.of(createDerating("right", 8000, 0));
            case OPPOSITE_DERATINGS ->
                List.of(createDerating("right", 8000, 2000), createDerating("substation", 2000, 4000));
            case BUYER_CANCEL_AND_COMPETING_BUYS ->
                List.of(createCancel("left", "a"), createBuy("left", "b"), createBuy("right", "d"));
        };
    }

    private static ProtocolExplorer.ExternalInput createDerating(String nodeId, long importWatts, long exportWatts) {
        return new ProtocolExplorer.ExternalInput(
                nodeId, new Operation.SetLimit(nodeId, START_MILLIS, toSlotMillis(1), importWatts, exportWatts));
    }

    private static ProtocolExplorer.ExternalInput createCancel(String feederId, String deviceId) {
        return new ProtocolExplorer.ExternalInput(
                feederId, new Command(deviceId, 2, Action.CANCEL, TestGrid.ORDER_ID, null, Command.NO_QUOTE));
    }

    private static ProtocolExplorer.ExternalInput createBuy(String feederId, String deviceId) {
        return new ProtocolExplorer.ExternalInput(
                feederId,
                new Command(
                        deviceId,
                        1,
                        Action.PLACE,
                        TestGrid.ORDER_ID,
                        buy(4000).withSlots(0, 0).toTerms(),
                        Command.NO_QUOTE));
    }

    /** Explores with each of {@code remoteMarketIds} on a shard of its own, and the other markets on shard 0. */
    static ProtocolExplorer.Result exploreScenario(Scenario scenario, String... remoteMarketIds) {
        GridBuilder builder = GridBuilder.describeTree(20_000, 4000, 8000)
                .set(Parameter.HORIZON_HOURS, 1)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 0)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 0);
        IntStream.range(0, remoteMarketIds.length)
                .forEach(index -> builder.assignShard(remoteMarketIds[index], index + 1));
        TestGrid grid = builder.build();
        grid.place("c", sell(2000).withSlots(0, 0));
        grid.place("a", buy(4000).withSlots(0, 0));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("left", 0)).isEqualTo(8000);

        ProtocolExplorer.Result result = new ProtocolExplorer(grid, listInputs(scenario))
                .exploreStates(Integer.getInteger("maxStateCount", 8000));
        System.out.println(scenario + " " + List.of(remoteMarketIds) + " " + result);
        assertThat(result.depth()).isGreaterThan(5);
        if (result.unexpandedCount() == 0) {
            assertThat(result.quiescentCount())
                    .as("quiescent states of a complete search")
                    .isPositive();
        }
        return result;
    }

    @ParameterizedTest
    @EnumSource
    void everyInterleavingOfFourShardsIsSafeAndEndsEffective(Scenario scenario) {
        exploreScenario(scenario, "substation", "left", "right");
    }

    @ParameterizedTest
    @EnumSource
    void everyInterleavingWithOneRemoteFeederIsSafeAndEndsEffective(Scenario scenario) {
        exploreScenario(scenario, "left");
        exploreScenario(scenario, "right");
    }
}
