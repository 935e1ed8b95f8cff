package org.gridmarket.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.grpc.Status;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.server.grpc.TradeChannel.ResponseKind;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.TestClient;
import org.gridmarket.shard.TestGrid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Counts what a leader's streams allocate and send, from a batch's arrival to its encoded answer. It leaves out the apply thread. */
@Timeout(120)
class TradeStreamCostTest {

    private static final int CLIENT_COUNT = 20;
    private static final int ROUND_COUNT = 50;
    private static final int LARGE_BATCH_COMMANDS = 41;

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final Semaphore answers = new Semaphore(0);
    private final AtomicInteger answerCount = new AtomicInteger();
    private final List<ResponseKind> kinds = new CopyOnWriteArrayList<>();
    private int nextSequence = 1;

    @AfterEach
    void stopLoop() {
        loop.shutdownNow();
    }

    @Test
    void batchHasOneAnswerAndAllocatesLittle(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient.loadGrid(cluster);
            TradeStreams leaderStreams = createStreams(cluster);
            List<TradeStream> streams = IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index -> openStream(leaderStreams, getDeviceId(index)))
                    .toList();
            measureBytesPerBatch(streams, 1);

            long smallBatchBytes = measureBytesPerBatch(streams, 1);
            long largeBatchBytes = measureBytesPerBatch(streams, LARGE_BATCH_COMMANDS);

            assertThat(answerCount).hasValue(3 * ROUND_COUNT * CLIENT_COUNT);
            assertThat(smallBatchBytes).isLessThan(4300);
            assertThat((largeBatchBytes - smallBatchBytes) / (LARGE_BATCH_COMMANDS - 1))
                    .isLessThan(550);
            streams.forEach(TradeStream::release);
        }
    }

    @Test
    void onlyTheFirstWatermarkOfAnIdleStreamIsAnUpdate(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient.loadGrid(cluster);
            TradeStream stream = openStream(createStreams(cluster), getDeviceId(0));

            await().until(() -> kinds.size() >= 3);
            stream.release();

            assertThat(kinds).startsWith(ResponseKind.UPDATE, ResponseKind.PROGRESS, ResponseKind.PROGRESS);
        }
    }

    private TradeStreams createStreams(ShardCluster cluster) {
        return new TradeStreams(
                cluster.getHost(cluster.awaitLeaderId(FAR_SHARD)),
                new CallerRates(new SimpleMeterRegistry()),
                loop,
                loop,
                loop);
    }

    /** Returns the figure of the cheapest round, which has no tick and only one entry. */
    private long measureBytesPerBatch(List<TradeStream> streams, int commandCount) {
        long minBytes = Long.MAX_VALUE;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startBytes = readAllocatedBytes();
            List<TradeRequest> requests = IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index -> TradeRequest.newBuilder()
                            .setBatch(SubmitBatch.newBuilder()
                                    .setCommands(CommandBatchWriter.encode(
                                            TestGrid.createCommands(getDeviceId(index), nextSequence, commandCount))))
                            .build())
                    .toList();
            nextSequence += commandCount;
            loop.execute(() -> IntStream.range(0, CLIENT_COUNT)
                    .forEach(index -> streams.get(index).handleRequest(requests.get(index))));
            answers.acquireUninterruptibly(CLIENT_COUNT);
            minBytes = Math.min(minBytes, readAllocatedBytes() - startBytes);
        }
        return minBytes / CLIENT_COUNT;
    }

    private long readAllocatedBytes() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return CompletableFuture.supplyAsync(threads::getCurrentThreadAllocatedBytes, loop)
                .join();
    }

    private static String getDeviceId(int clientIndex) {
        return "far-" + (10 + clientIndex);
    }

    private TradeStream openStream(TradeStreams leaderStreams, String deviceId) {
        TradeStream stream =
                leaderStreams.openStream(new Caller(deviceId, Role.AGGREGATOR, List.of(deviceId)), new Channel());
        stream.handleRequest(TradeRequest.newBuilder()
                .setOpen(OpenStream.newBuilder().setShardId(FAR_SHARD).setEvents(SubscribeEvents.getDefaultInstance()))
                .build());
        return stream;
    }

    private final class Channel implements TradeChannel {
        @Override
        public boolean hasValidToken() {
            return true;
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public void requestMessage() {}

        @Override
        public void sendResponse(ByteString response, ResponseKind kind) {
            if (kind == ResponseKind.UPDATE || kind == ResponseKind.PROGRESS) {
                kinds.add(kind);
            } else {
                answerCount.incrementAndGet();
                answers.release();
            }
        }

        @Override
        public void close(Status status) {
            answers.release(ROUND_COUNT * CLIENT_COUNT * 3);
        }
    }
}
