package org.gridmarket.gateway.export;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.client.ClientException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.junit.jupiter.api.Test;

class ExportQuotaTest {
    private static final Caller FIRST = new Caller("first", Role.AGGREGATOR, List.of("a-"));
    private static final Caller SECOND = new Caller("second", Role.AGGREGATOR, List.of("b-"));

    private final ExportQuota quota = new ExportQuota(100);

    @Test
    void releaseReturnsTheMemoryOnceAndStopsLaterReads() {
        ExportQuota.Reservation first = quota.reserve(FIRST);
        ExportQuota.Reservation second = quota.reserve(SECOND);
        first.addBytes(60);
        assertThatThrownBy(() -> second.addBytes(41)).hasMessageContaining("more memory");

        first.release();
        first.release();

        assertThatThrownBy(() -> first.addBytes(1)).isInstanceOf(ClientException.class);
        second.addBytes(100);
        assertThatThrownBy(() -> second.addBytes(1)).hasMessageContaining("more memory");
    }

    @Test
    void limitsTheExportsOfOneToken() {
        List<ExportQuota.Reservation> reservations =
                Stream.generate(() -> quota.reserve(FIRST)).limit(4).toList();

        assertThatThrownBy(() -> quota.reserve(FIRST)).hasMessageContaining("too many exports");
        assertThatCode(() -> quota.reserve(SECOND)).doesNotThrowAnyException();
        reservations.get(0).release();
        assertThatCode(() -> quota.reserve(FIRST)).doesNotThrowAnyException();
    }
}
