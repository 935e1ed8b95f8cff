package org.gridmarket.server.launcher;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InputBounds;
import org.gridmarket.shard.clock.ClockDefinition;

/**
 * Settings of a {@link LocalCluster}. The ports, the clock and TLS apply only when the cluster is created.
 *
 * @param basePort the first of three ports per node, or 0 for a free range
 * @param cpuLists a {@code taskset} CPU list for each node, such as {@code 0-1}; nodes beyond the list are not pinned
 * @param jvmOptions added after the default options, which they override
 */
public record LocalClusterOptions(
        Path directory,
        int nodeCount,
        int basePort,
        ClockDefinition clock,
        boolean tls,
        List<String> cpuLists,
        List<String> jvmOptions,
        Mode mode) {
    /** Where the nodes run. */
    public enum Mode {
        /** In processes that end when the calling process does. */
        CHILD_PROCESSES,
        /** In processes that outlive the calling process. */
        DETACHED_PROCESSES,
        /** In the calling JVM, with real sockets and disks. */
        IN_PROCESS
    }

    public LocalClusterOptions {
        InputBounds.checkRange("node count", nodeCount, CellLayout.CELL_SIZE, CellLayout.MAX_NODE_COUNT);
        cpuLists = List.copyOf(cpuLists);
        jvmOptions = List.copyOf(jvmOptions);
    }

    /** Returns the options for three child processes on free ports, with UTC as market time. */
    public static LocalClusterOptions create(Path directory) {
        return new LocalClusterOptions(
                directory,
                CellLayout.CELL_SIZE,
                0,
                ClockDefinition.UTC,
                false,
                List.of(),
                List.of(),
                Mode.CHILD_PROCESSES);
    }

    public LocalClusterOptions withNodeCount(int nodeCount) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }

    public LocalClusterOptions withBasePort(int basePort) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }

    public LocalClusterOptions withClock(ClockDefinition clock) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }

    public LocalClusterOptions withTls(boolean tls) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }

    public LocalClusterOptions withCpuLists(List<String> cpuLists) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }

    public LocalClusterOptions withJvmOptions(List<String> jvmOptions) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }

    public LocalClusterOptions withMode(Mode mode) {
        return new LocalClusterOptions(directory, nodeCount, basePort, clock, tls, cpuLists, jvmOptions, mode);
    }
}
