package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.mixed.FailedChecks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the checks can fail: each planted fault must break the invariant that it should. */
class PlantedFaultTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 6);

    @TempDir
    Path outputDirectory;

    @ParameterizedTest
    @CsvSource({
        "REGRANT_BEFORE_RELEASE, ESCROW",
        "PARENT_TRUSTS_CURVES, ESCROW",
        "HISTORY_DROPPED_FROM_SNAPSHOT, REPLICAS_AGREE",
        "ONE_UNIT_MONEY_ERROR, AUDIT"
    })
    void simulationCatchesFault(PlantedFault fault, Invariant expectedInvariant) throws Exception {
        List<String> violations = fault.callWithFault(SimulateSeeds.class, outputDirectory);

        long caughtCount = violations.stream()
                .filter(violation -> violation.startsWith(expectedInvariant.name()))
                .count();
        System.out.println(
                fault + " breaks " + expectedInvariant + " in " + caughtCount + " of " + SEED_COUNT + " seeds");
        assertThat(caughtCount).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "REGRANT_BEFORE_RELEASE, FLOW_WITHIN_LIMITS",
        "OUTAGE_KEEPS_FILLS, FLOW_WITHIN_LIMITS",
        "TRADE_MOVES_NO_PRICE, SOLVENCY",
        "ONE_UNIT_MONEY_ERROR, MONEY_IDENTITY"
    })
    void mixedSimulationCatchesFault(PlantedFault fault, String expectedCheck) throws Exception {
        assertThat(fault.callWithFault(FailedChecks.class, outputDirectory)).contains(expectedCheck);
    }

    @Test
    void explorationCatchesRegrantBeforeRelease() {
        assertThatThrownBy(
                        () -> PlantedFault.REGRANT_BEFORE_RELEASE.callWithFault(ExploreProtocol.class, outputDirectory))
                .hasMessageStartingWith(Invariant.ESCROW.name())
                .hasMessageContaining("after the steps");
    }

    @Test
    void unwindingCatchesPledgesOnBothSides() {
        assertThatThrownBy(() -> PlantedFault.PLEDGES_ON_BOTH_SIDES.callWithFault(UnwindSeeds.class, outputDirectory))
                .hasMessageMatching("(?s)(" + Invariant.CHANGES_BECOME_EFFECTIVE + "|" + Invariant.CURTAILMENTS_END
                        + "|" + Invariant.UNUSED_OBLIGATIONS_LIFTED + ").*");
    }

    public static final class UnwindSeeds implements Callable<Integer> {
        @Override
        public Integer call() {
            for (int seed = 1; seed <= UnwindingSimulationTest.SEED_COUNT; seed++) {
                new UnwindingSimulation(seed).runSteps();
            }
            return UnwindingSimulationTest.SEED_COUNT;
        }
    }

    public static final class SimulateSeeds implements Callable<List<String>> {
        @Override
        public List<String> call() {
            List<String> violations = new ArrayList<>();
            for (int seed = 1; seed <= SEED_COUNT; seed++) {
                try {
                    new FaultSimulation(seed).runSteps();
                } catch (AssertionError violation) {
                    violations.add(violation.getMessage());
                }
            }
            return violations;
        }
    }

    public static final class ExploreProtocol implements Callable<Integer> {
        @Override
        public Integer call() {
            return ProtocolExplorationTest.exploreScenario(
                            ProtocolExplorationTest.Scenario.BUYER_CANCEL_AND_COMPETING_BUYS, "left")
                    .stateCount();
        }
    }
}
