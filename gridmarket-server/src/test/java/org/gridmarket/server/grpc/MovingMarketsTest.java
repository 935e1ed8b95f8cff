package org.gridmarket.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.TestGrid;
import org.gridmarket.shard.UnreplicatedShard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovingMarketsTest {
    @Test
    void aLogEntryIsAppliedDuringASlowScan(@TempDir Path directory) throws Exception {
        try (UnreplicatedShard shard = new UnreplicatedShard(directory, ShardObserver.NONE)) {
            OperationBatch.Builder setup = OperationBatch.newBuilder();
            TestGrid.listSetupOperations(TestGrid.ROOT_SHARD)
                    .forEach(operation ->
                            setup.addOperations(OperationCodec.encode(operation).toByteString()));
            shard.applyEntry(
                    LogEntry.newBuilder().setMarketMillis(TestGrid.START_MILLIS).addOperationBatches(setup));
            Thread applyThread = new Thread(
                    () -> shard.applyEntry(LogEntry.newBuilder().setMarketMillis(TestGrid.START_MILLIS + 1)));

            List<Long> observedMillis = MovingMarkets.queryEachMarket(shard.getState(), (queries, marketId) -> {
                if (marketId.equals("root")) {
                    applyThread.start();
                    ShardCluster.awaitCondition()
                            .pollDelay(Duration.ofMillis(2))
                            .until(() -> applyThread.getState() == Thread.State.WAITING);
                }
                return queries.getMarketMillis();
            });
            applyThread.join();

            assertThat(observedMillis).containsExactly(TestGrid.START_MILLIS, TestGrid.START_MILLIS + 1);
        }
    }
}
