package org.gridmarket.replication;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** Reads which cores this process may use, and how busy they are. It needs Linux. */
public final class CpuCores {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final Path KERNEL_STATISTICS = Path.of("/proc/stat");
    private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

    // The columns of a core's line. Those after the steal time repeat parts of the user time.
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final int STEAL_COLUMN = 8;

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** The kernel's counters, summed over {@code coreIds}. Steal time counts as busy. */
    public record Times(List<Integer> coreIds, long busyTicks, long totalTicks) {
        public static final Times UNKNOWN = new Times(List.of(), 0, 0);
    }

    private CpuCores() {}

    static long readProcessCpuNanos() {
        return SYSTEM.getProcessCpuTime();
    }

    /** Returns the cores on which this process may run, or none if the system does not say. */
    public static List<Integer> listAllowedCores() throws IOException {
        if (!Files.exists(PROCESS_STATUS)) {
            return List.of();
        }
        return Files.readAllLines(PROCESS_STATUS).stream()
                .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
                .flatMap(line -> Arrays.stream(
                        line.substring(ALLOWED_CORES_FIELD.length()).strip().split(",")))
                .map(range -> range.split("-"))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
    }

    /** Returns no times under a container's CPU quota, because the host's cores then say nothing of the node's capacity. */
    public static Times readTimes() {
        try {
            List<Integer> coreIds = listAllowedCores();
            return coreIds.size() == Runtime.getRuntime().availableProcessors()
                    ? parseTimes(Files.readAllLines(KERNEL_STATISTICS), coreIds)
                    : Times.UNKNOWN;
        } catch (IOException exception) {
            LoggerFactory.getLogger(CpuCores.class).debug("Cannot read the times of the cores", exception);
            return Times.UNKNOWN;
        }
    }

    static Times parseTimes(List<String> lines, List<Integer> coreIds) {
        List<String> names = coreIds.stream().map(id -> "cpu" + id).toList();
        long busyTicks = 0;
        long totalTicks = 0;
        for (String line : lines) {
            List<String> columns = List.of(line.split(" ", STEAL_COLUMN + 2));
            if (names.contains(columns.get(0))) {
                for (int column = 1; column <= STEAL_COLUMN; column++) {
                    long ticks = Long.parseLong(columns.get(column));
                    totalTicks += ticks;
                    busyTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? 0 : ticks;
                }
            }
        }
        return new Times(coreIds, busyTicks, totalTicks);
    }
}
