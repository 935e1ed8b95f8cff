package org.gridmarket.server.grpc;

import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.replication.ThreadPriority;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.history.ArchiveTimeout;

/** Creates the gRPC services of a node's shards. */
public final class ShardServices {
    public static final int MAX_MESSAGE_BYTES = WireLimits.MAX_REQUEST_BYTES;

    private static final int STREAM_THREAD_COUNT = 4;
    private static final int CATCH_UP_THREAD_COUNT =
            Math.min(STREAM_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    private static final int QUERY_THREAD_COUNT = 2;
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ARCHIVE_RETRY_DELAY = Duration.ofSeconds(10);

    private final ArchiveTimeout archiveTimeout = new ArchiveTimeout(ARCHIVE_TIMEOUT, ARCHIVE_RETRY_DELAY);
    private final ShardHost host;
    private final TradeStreams tradeStreams;

    /** @param eventLoop runs the tasks that do not block */
    public ShardServices(ShardHost host, CallerRates rates, Executor eventLoop) {
        this.host = host;
        tradeStreams = new TradeStreams(
                host,
                rates,
                eventLoop,
                createExecutor("trade-stream", STREAM_THREAD_COUNT, archiveTimeout),
                createExecutor("event-catch-up", CATCH_UP_THREAD_COUNT, archiveTimeout));
    }

    public TradeStreams getTradeStreams() {
        return tradeStreams;
    }

    /** The services expect a {@link Caller} in the context of each call. Their threads end when idle. */
    public List<ServerServiceDefinition> bindServices(EnrolmentGuard enrolmentGuard, LiftGuard liftGuard) {
        QueryRunner queries = new QueryRunner(host, createExecutor("shard-query", QUERY_THREAD_COUNT, archiveTimeout));
        return Stream.of(
                        new TradingService(host, queries, tradeStreams).bindServiceWithStreams(),
                        new QueryService(queries).bindService(),
                        new ChangeService(host, queries).bindService(),
                        new BillingService(new QueryRunner(host, createExecutor("billing", 1, archiveTimeout)))
                                .bindService(),
                        new OrderScanService(new QueryRunner(host, createExecutor("order-scan", 1, archiveTimeout)))
                                .bindService(),
                        new OperationService(
                                        host,
                                        enrolmentGuard,
                                        liftGuard,
                                        createExecutor("memory-admission", 1, archiveTimeout))
                                .bindService())
                .map(service -> ServerInterceptors.intercept(service, MovingMarkets.createInterceptor(host)))
                .toList();
    }

    /** The queue holds at most one task for each admitted stream or query. */
    private static Executor createExecutor(String name, int threadCount, ArchiveTimeout archiveTimeout) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                archiveTimeout.wrapThreadFactory(ThreadPriority.EXECUTION.createThreadFactory(name)));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
