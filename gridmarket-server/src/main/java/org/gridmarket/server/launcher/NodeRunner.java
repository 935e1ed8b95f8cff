package org.gridmarket.server.launcher;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one node of a {@link LocalCluster}. */
interface NodeRunner {
    boolean isRunning() throws IOException;

    /** Begins to start the node, and returns before it serves. */
    void startNode() throws IOException;

    /** Throws {@link ClusterException} if the last {@link #startNode} has failed. */
    void checkStartup();

    void requestShutdown() throws IOException;

    /** Waits for a requested shutdown, and kills a node that takes too long. */
    void awaitShutdown() throws IOException;

    /** Ends the node as abruptly as possible, and waits for that. */
    void killNode() throws IOException;

    /** Returns the id of the node's own process, or null if it has none. */
    @Nullable
    Long findProcessId() throws IOException;

    /** Returns the argument vector that starts the node's process, or an empty list. */
    List<String> getCommand();
}
