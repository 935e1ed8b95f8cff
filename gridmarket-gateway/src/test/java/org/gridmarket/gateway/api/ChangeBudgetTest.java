package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.gridmarket.gateway.http.HttpLimits;
import org.junit.jupiter.api.Test;

class ChangeBudgetTest {
    @Test
    void cutsAPageOfTheLongestSchedulesToTheQuota() {
        int slotCount = 864;
        ChangeBudget budget = new ChangeBudget();

        List<Integer> page = budget.takeEvents(Collections.nCopies(1000, slotCount), count -> count);

        assertThat(200L * slotCount * page.size()).isPositive().isLessThan(HttpLimits.DEFAULTS.maxBufferedBytes());
        assertThat(budget.takeEvents(List.of(1), count -> count)).isEmpty();
    }

    @Test
    void keepsAFullPageOfDefaultSchedules() {
        assertThat(new ChangeBudget().takeEvents(Collections.nCopies(1000, 73), count -> count))
                .hasSize(1000);
    }
}
