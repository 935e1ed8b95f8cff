package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IdOrderTest {
    @Test
    void ordersEveryPairByNumberAndThenByText() {
        List<String> ids =
                List.of("2", "10", "f", "f 3", "f1", "f1-d2", "f1-d10", "f1a", "f9", "f10", "f19", "fa", "g1");
        for (int left = 0; left < ids.size(); left++) {
            for (int right = 0; right < ids.size(); right++) {
                assertThat(Integer.signum(IdOrder.compareIds(ids.get(left), ids.get(right))))
                        .as("%s against %s", ids.get(left), ids.get(right))
                        .isEqualTo(Integer.compare(left, right));
            }
        }
    }
}
