package org.gridmarket.gateway.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.gridmarket.protocol.access.Caller;
import org.jspecify.annotations.Nullable;

/** Counts and times requests. No label holds text that an unauthenticated client chooses. */
public final class HttpMetrics {
    private final MeterProvider<Counter> responses;
    private final Timer latency;

    HttpMetrics(MeterRegistry registry) {
        responses = Counter.builder("gridmarket.http.responses")
                .description("HTTP responses")
                .withRegistry(registry);
        latency = createLatencyTimer(
                registry,
                "gridmarket.http.latency",
                "Time from the start of an HTTP request to the start of its response");
    }

    /** Returns a timer with the buckets that all latency histograms share. */
    public static Timer createLatencyTimer(MeterRegistry registry, String name, String description) {
        return Timer.builder(name)
                .description(description)
                .serviceLevelObjectives(LongStream.of(10, 25, 50, 100, 250, 1000, 5000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }

    void recordResponse(@Nullable Caller caller, int status, long durationNanos) {
        responses
                .withTags("token", caller == null ? "" : caller.name(), "status", Integer.toString(status))
                .increment();
        latency.record(durationNanos, TimeUnit.NANOSECONDS);
    }
}
