package org.gridmarket.server.launcher;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import org.gridmarket.server.node.Node;
import org.gridmarket.server.node.NodeBundle;
import org.jspecify.annotations.Nullable;

/** Runs a node in this JVM. */
final class InProcessRunner implements NodeRunner {
    private final NodeBundle bundle;
    private @Nullable Thread thread;
    private volatile @Nullable Exception failure;

    InProcessRunner(NodeBundle bundle) {
        this.bundle = bundle;
    }

    @Override
    public boolean isRunning() {
        return thread != null && thread.isAlive();
    }

    @Override
    public void startNode() {
        failure = null;
        thread = new Thread(this::runNode, bundle.getNodeId());
        thread.start();
    }

    private void runNode() {
        try {
            Node.runUntilInterrupted(bundle);
        } catch (IOException | RuntimeException exception) {
            failure = exception;
        }
    }

    @Override
    public void checkStartup() {
        Exception cause = failure;
        if (cause != null) {
            throw new ClusterException(bundle.getNodeId() + " failed: " + cause, cause);
        }
    }

    @Override
    public void requestShutdown() {
        if (thread != null) {
            thread.interrupt();
        }
    }

    @Override
    public void awaitShutdown() {
        if (thread != null) {
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }

    @Override
    public void killNode() {
        requestShutdown();
        awaitShutdown();
    }

    @Override
    public @Nullable Long findProcessId() {
        return null;
    }

    @Override
    public List<String> getCommand() {
        return List.of();
    }
}
