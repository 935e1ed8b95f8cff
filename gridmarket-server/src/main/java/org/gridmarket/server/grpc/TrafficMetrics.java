package org.gridmarket.server.grpc;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.gateway.http.HttpMetrics;
import org.gridmarket.protocol.access.Caller;

/** Counts each token's gRPC traffic, and times command batches. It costs nothing per command, and is thread-safe. */
final class TrafficMetrics {
    private final MeterRegistry registry;
    private final Timer batchLatency;
    private final Map<String, TokenCounters> countersByName = new ConcurrentHashMap<>();

    record TokenCounters(Counter calls, Counter commands, Counter refusedCommands) {}

    TrafficMetrics(MeterRegistry registry) {
        this.registry = registry;
        batchLatency = HttpMetrics.createLatencyTimer(
                registry,
                "gridmarket.batch.latency",
                "Time from the arrival of a command batch to its durable decisions");
    }

    void recordCall(Caller caller) {
        getCounters(caller).calls().increment();
    }

    void recordBatchLatency(long latencyNanos) {
        batchLatency.record(latencyNanos, TimeUnit.NANOSECONDS);
    }

    TokenCounters getCounters(Caller caller) {
        return countersByName.computeIfAbsent(
                caller.name(),
                token -> new TokenCounters(
                        createCounter(token, "calls", "gRPC calls and streams started"),
                        createCounter(token, "commands", "Commands answered"),
                        createCounter(token, "refused.commands", "Commands refused with a retry-after")));
    }

    private Counter createCounter(String token, String name, String description) {
        return Counter.builder("gridmarket.token." + name)
                .description(description)
                .tag("token", token)
                .register(registry);
    }
}
