package org.gridmarket.shard.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.view.ChangeStatus;
import org.junit.jupiter.api.Test;

class PendingAuditTest {
    private final Violations violations = new Violations();
    private final PendingAudit audit = new PendingAudit(violations);

    @Test
    void reportsAChangeOnceWhenItHasBeenPendingForTheLimit() {
        addPendingSamples(PendingAudit.MAX_SAMPLE_COUNT, 1);
        assertThat(violations.getTotalCount()).isZero();

        addPendingSamples(100, 1);
        assertThat(violations.listExamples(Check.PENDING_CHANGES))
                .singleElement()
                .asString()
                .contains("'north'", "4000 W");
    }

    @Test
    void unreachableMarketOnAnotherShardRestartsTheCount() {
        addPendingSamples(PendingAudit.MAX_SAMPLE_COUNT, 1);
        audit.acceptSample(2, new PendingAudit.Sample(0, false, Map.of(), List.of()));
        addPendingSamples(PendingAudit.MAX_SAMPLE_COUNT, 1);

        assertThat(violations.getTotalCount()).isZero();
    }

    @Test
    void changeThatTakesEffectRestartsTheCount() {
        addPendingSamples(PendingAudit.MAX_SAMPLE_COUNT, 1);
        addPendingSamples(PendingAudit.MAX_SAMPLE_COUNT, 2);

        assertThat(violations.getTotalCount()).isZero();
    }

    @Test
    void reportsAMeasuredReductionThatStaysPendingWithoutAChange() {
        for (int watts : List.of(3000, 4000)) {
            for (int index = 0; index < PendingAudit.MAX_SAMPLE_COUNT; index++) {
                addPendingReduction(watts);
            }
        }
        assertThat(violations.getTotalCount()).isZero();

        addPendingReduction(4000);
        assertThat(violations.listExamples(Check.PENDING_CHANGES))
                .singleElement()
                .asString()
                .contains("'north'", "4000 W");
    }

    private void addPendingReduction(long watts) {
        MeasuredReduction reduction = new MeasuredReduction("north", 0, 3_600_000, watts, 0, false);
        audit.acceptSample(1, new PendingAudit.Sample(0, true, Map.of(), List.of(reduction)));
    }

    /** Further requests keep arriving, and another shard is connected and idle. */
    private void addPendingSamples(int count, long effectiveVersion) {
        for (int index = 1; index <= count; index++) {
            ChangeStatus status = new ChangeStatus(effectiveVersion + index, effectiveVersion, 4000, List.of());
            audit.acceptSample(1, new PendingAudit.Sample(0, true, Map.of("north", status), List.of()));
            audit.acceptSample(2, new PendingAudit.Sample(0, true, Map.of(), List.of()));
        }
    }
}
