package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Map;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.junit.jupiter.api.Test;

class StatementTest {
    @Test
    void refusesAPeriodThatExpiredEventsMayHaveChanged() {
        assertThatThrownBy(() -> checkRetention("2027-01-04T10:59:59Z"))
                .hasMessageContaining("'from' must be 2027-01-04T11:00:00Z or later");
        assertThatCode(() -> checkRetention("2027-01-04T11:00:00Z")).doesNotThrowAnyException();
    }

    private static void checkRetention(String from) {
        DeviceStatement statement = DeviceStatement.newBuilder()
                .setCompleteFromMillis(Instant.parse("2027-01-04T11:00:00Z").toEpochMilli())
                .build();
        var unused = new Statement(
                "home", new Period(Instant.parse(from).toEpochMilli(), Long.MAX_VALUE), Map.of("ev", statement));
    }
}
