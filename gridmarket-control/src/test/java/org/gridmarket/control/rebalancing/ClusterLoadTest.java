package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ClusterLoadTest {
    @Test
    void aShardHasTheCapacityOfItsSlowestMachine() {
        List<MachineLoad> machines = List.of(createMachine(1, 0.4), createMachine(2, 0.4), createMachine(2, 0.8));

        // Half the speed leaves 0.3 after the fixed cost, against 0.8.
        assertThat(estimateCapacities(1000, machines)).containsExactly(new double[] {1, 0.375}, within(0.01));
    }

    @Test
    void aMachineThatIsBusierBecauseOfItsMarketsIsNotSlower() {
        assertThat(estimateCapacities(3000, List.of(createMachine(1, 0.4), createMachine(2, 0.8))))
                .containsExactly(new double[] {1, 1}, within(0.01));
    }

    @Test
    void emptyIdleAndUnmeasuredMachinesHaveTheMedianCapacity() {
        assertThat(estimateCapacities(0, List.of(createMachine(1, 0.6), createMachine(2, 0.02))))
                .containsExactly(new double[] {1, 1}, within(0.01));
        assertThat(estimateCapacities(1000, List.of(createMachine(1, 0.05), createMachine(2, 0.2))))
                .containsExactly(1, 1);
        assertThat(estimateCapacities(1000, List.of())).containsExactly(1, 1);
    }

    @Test
    @ExpectedFailure("a quiet sample takes all machines as equal, and no earlier sample is stored")
    void quietSampleKeepsAPlacementThatFitsTheMachines() {
        List<MarketLoad> markets = IntStream.range(0, 11)
                .mapToObj(index -> new MarketLoad("feeder-" + index, "group-" + index, index < 8 ? 1 : 2, 400, 0, 0))
                .toList();
        assertThat(RebalancePlanner.planMoves(markets, Map.of(1, 1.0, 2, 0.375), 0.05))
                .isEmpty();

        ClusterLoad quietLoad =
                new ClusterLoad(Set.of(1, 2), markets, List.of(createMachine(1, 0.1), createMachine(2, 0.2)));

        assertThat(RebalancePlanner.planMoves(markets, quietLoad.estimateCapacities(), 0.05))
                .isEmpty();
    }

    private static MachineLoad createMachine(int shardId, double utilization) {
        return new MachineLoad(List.of(shardId), utilization);
    }

    private static double[] estimateCapacities(double secondEventsPerSecond, List<MachineLoad> machines) {
        List<MarketLoad> markets = List.of(
                new MarketLoad("a", "a", 1, 0, 1000, 0), new MarketLoad("b", "b", 2, 0, secondEventsPerSecond, 0));
        return new ClusterLoad(Set.of(1, 2), markets, machines)
                .estimateCapacities().values().stream()
                        .mapToDouble(capacity -> capacity)
                        .toArray();
    }
}
