package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ShardLeaderTest {
    @Test
    void acceptsAnOlderTermOnlyAfterADeposedLeaderWouldHaveStopped() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster()) {
            Routing routing = new Routing(new Connections(cluster.createOptions()));
            try {
                routing.refresh(ScriptedCluster.TOKEN).join();
                ShardLeader leader = routing.getLeader(ScriptedCluster.SHARD_ID);
                cluster.setLeader(0, 5);
                String firstAddress = searchLeader(leader);

                cluster.setLeader(1, 4);
                long startNanos = System.nanoTime();
                // A probe in flight can still return the first claim.
                do {
                    leader.reportFailure(firstAddress);
                } while (searchLeader(leader).equals(firstAddress));

                assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.SECONDS.toNanos(2));
            } finally {
                routing.getConnections().close();
            }
        }
    }

    @Test
    void doesNotAdoptAnElectedReplicaUntilItServes() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster()) {
            Routing routing = new Routing(new Connections(cluster.createOptions()));
            try {
                cluster.setLeader(0, 0);
                routing.refresh(ScriptedCluster.TOKEN).join();
                ShardLeader leader = routing.getLeader(ScriptedCluster.SHARD_ID);
                routing.getTable().nodes().values().forEach(node -> leader.reportFailure(node.grpcAddress()));
                for (int attempt = 0; attempt < 200; attempt++) {
                    leader.search(ScriptedCluster.TOKEN, status -> {});
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
                }

                assertThat(leader.findAddress()).isNull();

                cluster.setLeader(0, 5);

                assertThat(searchLeader(leader)).isNotNull();
            } finally {
                routing.getConnections().close();
            }
        }
    }

    @Test
    void probesOftenDuringAFailoverAndRarelyDuringALongOutage() {
        assertThat(countProbes(2, false)).isBetween(24, 27);
        assertThat(countProbes(90, false) - countProbes(30, false)).isBetween(29, 31);
    }

    @Test
    void probesAnElectedReplicaMoreOftenOnlyDuringAFailover() {
        assertThat(countProbes(2, true)).isBetween(45, 55);
        assertThat(countProbes(90, true) - countProbes(30, true)).isBetween(29, 31);
    }

    private static int countProbes(int outageSeconds, boolean isElected) {
        int probeCount = 0;
        for (long nanos = 0; nanos < TimeUnit.SECONDS.toNanos(outageSeconds); probeCount++) {
            nanos += ShardLeader.computeProbeIntervalNanos(nanos, isElected);
        }
        return probeCount;
    }

    private static String searchLeader(ShardLeader leader) {
        while (leader.findAddress() == null) {
            leader.search(ScriptedCluster.TOKEN, status -> {});
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        return leader.findAddress();
    }
}
