package org.gridmarket.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.eclipse.jetty.io.AbstractConnection;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.io.Connection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalEstimatorTest {
    private static final long MILLI_NANOS = 1_000_000;
    private static final long STALL_START_NANOS = 1000 * MILLI_NANOS;
    private static final long STALL_END_NANOS = 5000 * MILLI_NANOS;

    @ParameterizedTest
    @CsvSource({"1010, 5200, true", "5100, 5200, true", "5100, 9000, false", "100, 5200, false"})
    void requestDatesFromAStallThatInterruptedThePreviousResponse(
            long responseEndMillis, long readMillis, boolean expectedDelayed) {
        ArrivalEstimator arrivals = new ArrivalEstimator();
        Connection connection = new AbstractConnection(new ByteArrayEndPoint(), Runnable::run) {
            @Override
            public void onFillable() {}
        };
        arrivals.onOpened(connection);
        arrivals.findStallStartNanos(connection, 0);

        if (responseEndMillis * MILLI_NANOS < STALL_END_NANOS) {
            arrivals.recordResponseEnd(connection, responseEndMillis * MILLI_NANOS);
            arrivals.recordStall(STALL_START_NANOS, STALL_END_NANOS);
        } else {
            arrivals.recordStall(STALL_START_NANOS, STALL_END_NANOS);
            arrivals.recordResponseEnd(connection, responseEndMillis * MILLI_NANOS);
        }

        OptionalLong stallStart = arrivals.findStallStartNanos(connection, readMillis * MILLI_NANOS);
        assertThat(stallStart.equals(OptionalLong.of(STALL_START_NANOS))).isEqualTo(expectedDelayed);
    }
}
