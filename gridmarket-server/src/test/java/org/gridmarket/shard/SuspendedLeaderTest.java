package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.shard.clock.TimeSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clocks of the shards stop, but not those of replication, as in a suspension that causes no election. */
class SuspendedLeaderTest {
    /** An election on a busy machine voids a quote too, so one attempt could pass by accident. */
    private static final int ATTEMPT_COUNT = 3;

    enum Clock {
        MONOTONIC,
        WALL,
        BOTH
    }

    @TempDir
    Path directory;

    /** Either one clock of every node stops, or both clocks of the leader, which only its peers can show. */
    @ParameterizedTest
    @EnumSource
    void quoteExpiresDuringASuspension(Clock stoppedClock) throws IOException, InterruptedException {
        SuspendableTime time = new SuspendableTime(stoppedClock);
        try (ShardCluster cluster = new ShardCluster(
                directory, nodeId -> stoppedClock != Clock.BOTH || nodeId.equals("a") ? time : TimeSource.SYSTEM)) {
            TestClient client = TestClient.loadGrid(cluster);
            for (int attempt = 1; attempt <= ATTEMPT_COUNT; attempt++) {
                String deviceId = "far-" + attempt;
                ShardRecoveryTest.moveLeader(cluster, "a");
                long version = client.getQuoteVersion("far");
                time.suspendFor(ShardClock.MAX_QUOTE_AGE_MILLIS + 1);

                Command command = new Command(
                        deviceId,
                        1,
                        Action.PLACE,
                        "order",
                        TestGrid.createCommand(deviceId, 1, 1000).terms(),
                        version);

                assertThat(DecodedEvent.decodeBatch(
                                client.submit(List.of(command)).getDecisions()))
                        .extracting(DecodedEvent::getRefusalReason)
                        .containsExactly(RefusalReason.QUOTE_EXPIRED);
            }
        }
    }

    private static final class SuspendableTime implements TimeSource {
        private final Clock stoppedClock;
        private long suspendedNanos;

        SuspendableTime(Clock stoppedClock) {
            this.stoppedClock = stoppedClock;
        }

        /** Blocks every thread that reads a clock meanwhile. */
        synchronized void suspendFor(long durationMillis) throws InterruptedException {
            long startNanos = System.nanoTime();
            Thread.sleep(durationMillis);
            suspendedNanos += System.nanoTime() - startNanos;
        }

        @Override
        public synchronized long getWallMillis() {
            return SYSTEM.getWallMillis()
                    - (stoppedClock != Clock.MONOTONIC ? TimeUnit.NANOSECONDS.toMillis(suspendedNanos) : 0);
        }

        @Override
        public synchronized long getMonotonicNanos() {
            return SYSTEM.getMonotonicNanos() - (stoppedClock != Clock.WALL ? suspendedNanos : 0);
        }
    }
}
