package org.gridmarket.shard.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.protocol.v1.MarketMove;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveAuditTest {
    private static final MarketMove MOVE = MarketMove.newBuilder()
            .setId(7)
            .addMarketIds("feeder")
            .setSourceShardId(1)
            .setDestinationShardId(2)
            .build();

    private final Violations violations = new Violations();
    private final MoveAudit audit = new MoveAudit(violations);

    @BeforeEach
    void recordDeparture() {
        audit.acceptCreation(1, "feeder");
        audit.acceptStep(1, new MoveAudit.Step(MOVE, 42));
    }

    @Test
    void reportsASourceThatResumesAnImportedMarket() {
        audit.acceptStep(2, new MoveAudit.Step(MOVE, 42));
        assertThat(violations.listExamples()).isEmpty();

        audit.acceptStep(
                1, new MoveAudit.Step(MOVE.toBuilder().setDestinationShardId(1).build(), 42));

        assertThat(violations.listExamples(Check.MOVES)).contains("market 'feeder' is on shards 2 and 1");
    }

    @Test
    void reportsARepeatedRepairOfADeparture() {
        MarketMove repair = MOVE.toBuilder()
                .setId(8)
                .setSourceShardId(2)
                .setDestinationShardId(3)
                .setIsRepair(true)
                .build();
        audit.acceptStep(2, new MoveAudit.Step(repair, 42));
        assertThat(violations.listExamples()).isEmpty();

        audit.acceptStep(2, new MoveAudit.Step(repair, 42));

        assertThat(violations.listExamples(Check.MOVES))
                .containsExactly("move 8 repairs a departure of market 'feeder' that shard 2 has already logged");
    }

    @Test
    void reportsARepairOfADepartureThatWasNotLost() {
        audit.acceptStep(
                1, new MoveAudit.Step(MOVE.toBuilder().setIsRepair(true).build(), 42));

        assertThat(violations.listExamples(Check.MOVES))
                .containsExactly("move 7 repairs a departure of market 'feeder' that shard 1 has already logged");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void acceptsTheRepairOfASkippedShardAtAnyPosition(int repairIndex) {
        audit.acceptStep(2, new MoveAudit.Step(MOVE, 42));
        // The lost entries moved the market from shard 2 to shard 3, and from there to shard 4.
        MarketMove arrival = MOVE.toBuilder()
                .setId(9)
                .setSourceShardId(3)
                .setDestinationShardId(4)
                .build();
        MarketMove repair = arrival.toBuilder().setIsRepair(true).build();
        List<Integer> shardIds = new ArrayList<>(List.of(2, 4));
        shardIds.add(repairIndex, 3);

        for (int shardId : shardIds) {
            if (shardId != 3) {
                assertThat(audit.isInTransit(arrival)).isEqualTo(shardId == 4);
            }
            MarketMove move = shardId == 4
                    ? arrival
                    : repair.toBuilder().setSourceShardId(shardId).build();
            audit.acceptStep(shardId, new MoveAudit.Step(move, 42));
        }
        assertThat(violations.listExamples()).isEmpty();

        audit.acceptStep(
                4,
                new MoveAudit.Step(
                        MOVE.toBuilder().setId(10).setSourceShardId(4).build(), 42));
        assertThat(audit.isInTransit(arrival)).isFalse();
    }

    @Test
    void acceptsEachLostDepartureOfAMarketOnce() {
        audit.acceptStep(2, new MoveAudit.Step(MOVE, 42));
        // Shard 2 has lost its part in moves 8, 9 and 10.
        MarketMove firstArrival = MOVE.toBuilder()
                .setId(8)
                .setSourceShardId(2)
                .setDestinationShardId(1)
                .build();
        MarketMove lastArrival = firstArrival.toBuilder().setId(10).build();
        audit.acceptStep(
                2, new MoveAudit.Step(lastArrival.toBuilder().setIsRepair(true).build(), 42));
        audit.acceptStep(1, new MoveAudit.Step(firstArrival, 42));
        assertThat(audit.isInTransit(lastArrival)).isFalse();
        audit.acceptStep(1, new MoveAudit.Step(MOVE.toBuilder().setId(9).build(), 42));

        assertThat(List.of(
                        firstArrival,
                        lastArrival.toBuilder().setId(11).build(),
                        lastArrival.toBuilder().setSourceShardId(3).build()))
                .noneMatch(audit::isInTransit);
        audit.acceptStep(1, new MoveAudit.Step(lastArrival, 42));
        assertThat(violations.listExamples()).isEmpty();
    }

    @Test
    void reportsARepeatedReinstatement() {
        MarketMove repair =
                MOVE.toBuilder().setDestinationShardId(1).setIsRepair(true).build();
        audit.acceptStep(1, new MoveAudit.Step(repair, 42));
        assertThat(violations.listExamples()).isEmpty();

        audit.acceptStep(1, new MoveAudit.Step(repair, 42));

        assertThat(violations.listExamples(Check.MOVES))
                .containsExactly("move 7 reinstates market 'feeder' on shard 1, which already owns it");
    }

    @Test
    void reportsEventsThatChangedInTransit() {
        audit.acceptStep(2, new MoveAudit.Step(MOVE, 43));

        assertThat(violations.listExamples(Check.MOVES))
                .containsExactly("move 7 has other events on shard 2 than on its source");
    }
}
