package org.gridmarket.cli.demo;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.LocalCluster;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kills one node at a time, each in turn, and restarts it after an outage. */
final class NodeFailure implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeFailure.class);

    private final LocalCluster cluster;
    private final List<ClusterFile.Node> nodes;
    private final Duration outage;
    private @Nullable Thread failureThread;
    private int failureCount;

    NodeFailure(LocalCluster cluster, Duration outage) {
        this.cluster = cluster;
        this.outage = outage;
        nodes = cluster.getClusterFile().nodes();
    }

    /** Starts a failure and describes it. It refuses while any node is down or recovers, since two are a majority. */
    synchronized String startFailure() {
        if (failureThread != null && failureThread.isAlive()) {
            throw new HttpException(HttpStatus.CONFLICT_409, "conflict", "The last failed node has not recovered yet.");
        }
        for (ClusterFile.Node node : nodes) {
            if (!isRunning(node.id())) {
                throw new HttpException(
                        HttpStatus.CONFLICT_409,
                        "conflict",
                        node.id() + " is down already, and a second failure would stop trading.");
            }
        }
        String nodeId = nodes.get(failureCount++ % nodes.size()).id();
        failureThread = new Thread(() -> killAndRestart(nodeId), "node-failure");
        failureThread.start();
        return "Killed " + nodeId + ". It restarts after " + outage.toSeconds() + " s.";
    }

    private boolean isRunning(String nodeId) {
        try {
            return cluster.isRunning(nodeId);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void killAndRestart(String nodeId) {
        try {
            cluster.killNode(nodeId);
            Thread.sleep(outage.toMillis());
            cluster.startNode(nodeId);
            cluster.awaitHealthy();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } catch (IOException | ClusterException | ClientException exception) {
            LOGGER.error("Cannot kill and restart {}: {}", nodeId, exception.getMessage());
        }
    }

    @Override
    public synchronized void close() {
        if (failureThread != null) {
            failureThread.interrupt();
            Uninterruptibles.joinUninterruptibly(failureThread);
        }
    }
}
