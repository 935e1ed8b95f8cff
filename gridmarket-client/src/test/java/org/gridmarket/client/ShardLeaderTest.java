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

    private static String searchLeader(ShardLeader leader) {
        while (leader.findAddress() == null) {
            leader.search(ScriptedCluster.TOKEN, status -> {});
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        return leader.findAddress();
    }
}
