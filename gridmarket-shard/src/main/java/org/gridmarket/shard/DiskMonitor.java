package org.gridmarket.shard;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MemoryState;

/** The last known disk and memory states of this node and of its peers. It is thread-safe. */
final class DiskMonitor {
    private static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Also while a replacement lists four members: it needs two of the old three, and two of the new. */
    private static final int QUORUM_SIZE = 2;

    private final String nodeId;
    private final Supplier<DiskSpace> probe;
    private final Map<String, Report> reportsByNodeId = new ConcurrentHashMap<>();
    private volatile DiskSpace space = new DiskSpace(0, 0);

    private record Report(DiskState state, MemoryState memoryState, long nanos) {}

    DiskMonitor(String nodeId, Supplier<DiskSpace> probe) {
        this.nodeId = nodeId;
        this.probe = probe;
        takeSample(MemoryState.MEMORY_OK);
    }

    void takeSample(MemoryState memoryState) {
        space = probe.get();
        recordState(nodeId, space.getState(), memoryState);
    }

    DiskSpace getSpace() {
        return space;
    }

    void recordState(String reportingNodeId, DiskState state, MemoryState memoryState) {
        reportsByNodeId.put(reportingNodeId, new Report(state, memoryState, System.nanoTime()));
    }

    /** Returns the state of the fullest disk that a commit needs. One full disk of three stops nothing, unless a node is down. */
    DiskState getQuorumState(List<String> memberIds) {
        return streamReports(memberIds)
                .map(Report::state)
                .sorted()
                .limit(QUORUM_SIZE)
                .max(Comparator.naturalOrder())
                .orElse(DiskState.DISK_OK);
    }

    /** Returns the state of the fullest heap, because a node without memory exits. */
    MemoryState getWorstMemoryState(List<String> replicaNodeIds) {
        return streamReports(replicaNodeIds)
                .map(Report::memoryState)
                .max(Comparator.naturalOrder())
                .orElse(MemoryState.MEMORY_OK);
    }

    private Stream<Report> streamReports(List<String> nodeIds) {
        long nowNanos = System.nanoTime();
        return nodeIds.stream()
                .flatMap(id -> Stream.ofNullable(reportsByNodeId.get(id)))
                .filter(report -> nowNanos - report.nanos() < MAX_REPORT_AGE_NANOS);
    }
}
