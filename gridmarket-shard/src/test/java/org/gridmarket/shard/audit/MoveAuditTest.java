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
    void reportsEventsThatChangedInTransit() {
        audit.acceptStep(2, new MoveAudit.Step(MOVE, 43));

        assertThat(violations.listExamples(Check.MOVES))
                .containsExactly("move 7 has other events on shard 2 than on its source");
    }
}
