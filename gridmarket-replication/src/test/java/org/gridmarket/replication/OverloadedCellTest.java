package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadedCellTest extends ClusterFixture {
    private volatile boolean isOverloaded = true;

    /** The nodes share one event loop, each turn of which takes longer than the election timeout. */
    @Test
    void keepsItsLeaderWhileTheEventLoopIsLate() throws IOException {
        startMembers();
        cluster.commitValues(1);
        occupyLoop(cluster.getNode("a").transport().getEventLoop());
        try {
            // An election can begin before the delay has been measured.
            String leaderId = cluster.commitValues(2);
            long term = cluster.getStatus(leaderId).term();

            for (int count = 0; count < 4; count++) {
                assertThat(cluster.commitValues(1)).isEqualTo(leaderId);
            }

            assertThat(cluster.getStatus(leaderId).term()).isEqualTo(term);
        } finally {
            isOverloaded = false;
        }
    }

    private void occupyLoop(ScheduledExecutorService loop) {
        var unused = loop.schedule(
                () -> {
                    Thread.sleep(TestCluster.OPTIONS.electionTimeout().toMillis() + 100);
                    if (isOverloaded) {
                        occupyLoop(loop);
                    }
                    return null;
                },
                1,
                TimeUnit.MILLISECONDS);
    }
}
