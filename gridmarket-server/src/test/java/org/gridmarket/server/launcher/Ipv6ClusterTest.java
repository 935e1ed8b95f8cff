package org.gridmarket.server.launcher;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.InetAddresses;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.Collections;
import org.gridmarket.client.GridClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class Ipv6ClusterTest {
    private static final String HOST = "::1";

    @Test
    void tradesOnIpv6Addresses(@TempDir Path directory) throws Exception {
        assumeTrue(
                NetworkInterface.getByInetAddress(InetAddresses.forString(HOST)) != null,
                "loopback has no IPv6 address");
        int basePort = LoopbackPorts.findFreeRange(3 * ClusterSpecification.PORTS_PER_NODE);
        new ClusterDirectory(directory)
                .createCluster(
                        new ClusterSpecification(Collections.nCopies(3, HOST), basePort, 0, TestClusters.CLOCK, false));

        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory), TestClusters.SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "order"));
        }
    }
}
