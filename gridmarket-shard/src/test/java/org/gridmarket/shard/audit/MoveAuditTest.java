package org.gridmarket.shard.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.protocol.v1.MarketMove;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
