package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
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

    @Test
    void showsTheReleaseMarginOfEachOrderAndItsSum() {
        DeviceStatement.Line line = DeviceStatement.Line.newBuilder()
                .setOrderId("o1")
                .setReleaseMargin(25_000_000)
                .build();
        Statement statement = new Statement(
                "home",
                new Period(0, Long.MAX_VALUE),
                Map.of(
                        "ev",
                        DeviceStatement.newBuilder()
                                .addLines(line)
                                .addLines(line)
                                .build()));

        assertThat(statement.summarize().releaseMarginGbp()).isEqualByComparingTo("0.5");
        assertThat(statement.formatCsv()).contains("release_margin_gbp\n").endsWith(",0.25000000\n");
    }

    private static void checkRetention(String from) {
        DeviceStatement statement = DeviceStatement.newBuilder()
                .setCompleteFromMillis(Instant.parse("2027-01-04T11:00:00Z").toEpochMilli())
                .build();
        var unused = new Statement(
                "home", new Period(Instant.parse(from).toEpochMilli(), Long.MAX_VALUE), Map.of("ev", statement));
    }
}
