package org.gridmarket.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.TestClient;
import org.gridmarket.shard.TestGrid;
import org.gridmarket.shard.history.History;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class EventCatchUpTest {
    private static final long HISTORY_BYTES = 5 << 20;
    private static final int BATCH_COMMAND_COUNT = 1000;

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final Queue<Runnable> catchUpPasses = new ConcurrentLinkedQueue<>();

    @AfterEach
    void stopLoop() {
        loop.shutdownNow();
    }

    @Test
    void onlyAStreamThatIsFarBehindWaitsForTheCatchUpThread(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            History history =
                    getLeaderHost(cluster).requireLeader(FAR_SHARD).getState().getHistory();
            for (int sequence = 1; history.getEndPosition() < HISTORY_BYTES; sequence += BATCH_COMMAND_COUNT) {
                client.submit(TestGrid.createCommands("far-10", sequence, BATCH_COMMAND_COUNT));
            }
            TradeStreams streams = new TradeStreams(
                    getLeaderHost(cluster), new CallerRates(new SimpleMeterRegistry()), loop, loop, catchUpPasses::add);

            AtomicInteger laggingCount =
                    countResponses(streams, SubscribeEvents.newBuilder().setFromPosition(0));
            AtomicInteger currentCount = countResponses(streams, SubscribeEvents.newBuilder());
            awaitCondition().until(() -> currentCount.get() > 2);
            assertThat(catchUpPasses).hasSize(1);
            assertThat(laggingCount).hasValue(0);

            for (Runnable pass; (pass = catchUpPasses.poll()) != null; ) {
                pass.run();
            }
            int catchUpCount = laggingCount.get();
            assertThat(catchUpCount).isPositive();
            awaitCondition().until(() -> laggingCount.get() > catchUpCount + 2);
            assertThat(catchUpPasses).isEmpty();
        }
    }

    private static ShardHost getLeaderHost(ShardCluster cluster) {
        return cluster.getHost(cluster.awaitLeaderId(FAR_SHARD));
    }

    /** Opens a stream with the subscription {@code events}, and returns its running count of responses. */
    private static AtomicInteger countResponses(TradeStreams streams, SubscribeEvents.Builder events) {
        AtomicInteger responseCount = new AtomicInteger();
        TradeChannel channel = Reflection.newProxy(TradeChannel.class, (proxy, method, arguments) -> {
            if (method.getName().equals("sendResponse")) {
                responseCount.incrementAndGet();
            }
            return true;
        });
        streams.openStream(TestClient.OPERATOR, channel)
                .handleRequest(TradeRequest.newBuilder()
                        .setOpen(OpenStream.newBuilder().setShardId(FAR_SHARD).setEvents(events))
                        .build());
        return responseCount;
    }
}
