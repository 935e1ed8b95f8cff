package org.gridmarket.shard.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StampAuditTest {
    private final Violations violations = new Violations();
    private final StampAudit audit = new StampAudit(violations);

    @ParameterizedTest
    @CsvSource({"1, 6000, 1, 0", "1, 6001, 1, 1", "2, 5000, 1, 1", "1, 5000, 2, 1"})
    void acceptsOnlyAnIssuedQuoteOfTheSameTermWithinOneSecond(
            long term, long monotonicMillis, long quoteVersion, long expectedViolationCount) {
        audit.acceptEntry(
                1, LogEntry.newBuilder().setMonotonicMillis(5000).setTick(true).build(), 0);
        acceptFill(term, monotonicMillis, quoteVersion);

        assertThat(violations.getCount(Check.QUOTE_AGE)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 6000, 1, 0", "1, 6001, 1, 1", "2, 5000, 1, 1", "1, 5000, 2, 1"})
    void acceptsAQuoteFromBeforeTheLogOnlyInItsFirstSecond(
            long term, long monotonicMillis, long quoteVersion, long expectedViolationCount) {
        audit.acceptEntry(1, LogEntry.newBuilder().setMonotonicMillis(5000).build(), 1);
        acceptFill(term, monotonicMillis, quoteVersion);

        assertThat(violations.getCount(Check.QUOTE_AGE)).isEqualTo(expectedViolationCount);
    }

    private void acceptFill(long term, long monotonicMillis, long quoteVersion) {
        audit.acceptEntry(
                term, LogEntry.newBuilder().setMonotonicMillis(monotonicMillis).build(), 1);

        audit.acceptEvent(DecodedEvent.decode(OrderProto.DeviceEvent.newBuilder()
                .setType(OrderProto.EventType.EVENT_TYPE_FILLED)
                .setStatus(OrderProto.OrderStatus.ORDER_STATUS_FILLED)
                .setQuoteVersion(quoteVersion)
                .addAllChanges(List.of(0L, 0L))
                .build()
                .toByteString()));
    }
}
