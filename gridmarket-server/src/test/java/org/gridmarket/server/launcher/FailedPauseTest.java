package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FailedPauseTest {
    @Test
    void pauseFailsAndTradingResumesIfANodeStops(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withChannelCustomizer(channel -> channel.intercept(new NodeStopper(cluster))))) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);

            assertThatThrownBy(maintenance::pauseCluster).hasMessageContaining("[node-3] failed or restarted");

            assertThat(maintenance.readStatus().getNodesList()).noneMatch(NodeStatus::getPaused);
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "after"));
        }
    }

    /** Stops node-3 just before the first node is paused. */
    private record NodeStopper(LocalCluster cluster) implements ClientInterceptor {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void sendMessage(Q message) {
                    if (message instanceof NodeRequest request && request.getSetPaused()) {
                        stopNode(cluster, "node-3");
                    }
                    super.sendMessage(message);
                }
            };
        }
    }

    private static void stopNode(LocalCluster cluster, String nodeId) {
        try {
            if (cluster.isRunning(nodeId)) {
                cluster.stopNode(nodeId);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
