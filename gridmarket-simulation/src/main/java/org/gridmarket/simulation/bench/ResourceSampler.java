package org.gridmarket.simulation.bench;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Measures the CPU time of the local nodes, and the CPU time and GC pauses of this process, from its creation. */
final class ResourceSampler {
    private final Map<Long, Long> startCpuMillisByPid = new HashMap<>();
    private final long startOwnCpuMillis = readOwnCpuMillis();
    private final long startGcMillis = readGcMillis();

    ResourceSampler(List<Long> serverPids) {
        serverPids.forEach(
                pid -> startCpuMillisByPid.put(pid, readCpuMillis(pid).orElse(0L)));
    }

    /** Adds the usage so far. It leaves out the servers' if a node has exited, since the sum would be too low. */
    void addUsage(Map<Total, Long> totals) {
        List<Long> serverMillis = startCpuMillisByPid.entrySet().stream()
                .flatMap(start -> readCpuMillis(start.getKey()).map(millis -> millis - start.getValue()).stream())
                .toList();
        if (!serverMillis.isEmpty() && serverMillis.size() == startCpuMillisByPid.size()) {
            Total.MAX_SERVER_CPU_MILLIS.addTo(
                    totals, serverMillis.stream().mapToLong(Long::longValue).sum());
        }
        Total.GENERATOR_CPU_MILLIS.addTo(totals, readOwnCpuMillis() - startOwnCpuMillis);
        Total.GENERATOR_GC_MILLIS.addTo(totals, readGcMillis() - startGcMillis);
    }

    private static Optional<Long> readCpuMillis(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(Duration::toMillis);
    }

    static long readOwnCpuMillis() {
        return readCpuMillis(ProcessHandle.current().pid()).orElse(0L);
    }

    /** A concurrent collector reports its pauses and its cycles through separate beans. */
    private static long readGcMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
