package org.gridmarket.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.LongSupplier;
import org.gridmarket.protocol.Trailers;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.RateLimiter;
import org.gridmarket.protocol.access.Role;

/**
 * The fixed rate limits of each token on one node. A request is a call or a command batch. Operator tokens are exempt,
 * so that no limit delays a derating or a revocation. It is thread-safe.
 */
public final class CallerRates implements ServerInterceptor {
    /** Above the HTTP limit, because the gateway forwards with the caller's token. */
    private static final int MAX_REQUESTS_PER_SECOND = 50_000;
    /** Above the design's largest herd for the whole cluster. */
    private static final int MAX_COMMANDS_PER_SECOND = 500_000;

    private final int maxRequestsPerSecond;
    private final RateLimiter<String> requests;
    private final RateLimiter<String> commands;
    private final LongSupplier nanoClock;
    private final TrafficMetrics metrics;

    public CallerRates(MeterRegistry registry) {
        this(MAX_REQUESTS_PER_SECOND, MAX_COMMANDS_PER_SECOND, System::nanoTime, registry);
    }

    CallerRates(int maxRequestsPerSecond, int maxCommandsPerSecond, LongSupplier nanoClock, MeterRegistry registry) {
        this.metrics = new TrafficMetrics(registry);
        this.maxRequestsPerSecond = maxRequestsPerSecond;
        this.requests = new RateLimiter<>(maxRequestsPerSecond);
        this.commands = new RateLimiter<>(maxCommandsPerSecond);
        this.nanoClock = nanoClock;
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        Caller caller = Caller.getCurrent();
        metrics.recordCall(caller);
        if (caller.role() == Role.OPERATOR || requests.tryAcquire(caller.name(), 1, nanoClock.getAsLong())) {
            return next.startCall(call, headers);
        }
        return refuseCall(call, caller, "exceeds " + maxRequestsPerSecond + " requests per second");
    }

    /** Closes {@code call} with {@code RESOURCE_EXHAUSTED} and a retry-after. */
    static <I, O> ServerCall.Listener<I> refuseCall(ServerCall<I, O> call, Caller caller, String reason) {
        Metadata trailers = new Metadata();
        trailers.put(Trailers.RETRY_AFTER_MILLIS, Integer.toString(RateLimiter.WINDOW_MILLIS));
        String description = "token '" + caller.name() + "' " + reason;
        call.close(Status.RESOURCE_EXHAUSTED.withDescription(description), trailers);
        return new ServerCall.Listener<>() {};
    }

    public boolean admitBatch(Caller caller, int commandCount) {
        return new BatchMeter(caller).admitBatch(commandCount);
    }

    BatchMeter createBatchMeter(Caller caller) {
        return new BatchMeter(caller);
    }

    /** Limits and counts the batches of one stream, with no lookup for each. */
    final class BatchMeter {
        private final boolean isExempt;
        private final RateLimiter<String>.Account requestAccount;
        private final RateLimiter<String>.Account commandAccount;
        private final TrafficMetrics.TokenCounters counters;

        private BatchMeter(Caller caller) {
            isExempt = caller.role() == Role.OPERATOR;
            requestAccount = requests.openAccount(caller.name());
            commandAccount = commands.openAccount(caller.name());
            counters = metrics.getCounters(caller);
        }

        boolean admitBatch(int commandCount) {
            long nowNanos = nanoClock.getAsLong();
            return isExempt
                    || (requestAccount.tryAcquire(1, nowNanos) && commandAccount.tryAcquire(commandCount, nowNanos));
        }

        void recordDecisions(int commandCount, long latencyNanos) {
            counters.commands().increment(commandCount);
            metrics.recordBatchLatency(latencyNanos);
        }

        void recordRefusals(int commandCount) {
            counters.refusedCommands().increment(commandCount);
        }
    }
}
