package org.gridmarket.control.rebalancing;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.protocol.control.CpuTimes;

/** Reads which cores this process may use, and how busy they are. It needs Linux. */
public final class CpuCores {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final Path KERNEL_STATISTICS = Path.of("/proc/stat");
    private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

    // The columns of a core's line. Those after the steal time repeat parts of the user time.
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final int STEAL_COLUMN = 8;

    private CpuCores() {}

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
    static CpuTimes readTimes() {
        try {
            List<Integer> coreIds = listAllowedCores();
            return coreIds.size() == Runtime.getRuntime().availableProcessors()
                    ? parseTimes(Files.readAllLines(KERNEL_STATISTICS), coreIds)
                    : CpuTimes.getDefaultInstance();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static CpuTimes parseTimes(List<String> lines, List<Integer> coreIds) {
        List<String> names = coreIds.stream().map(id -> "cpu" + id).toList();
        long busyTicks = 0;
        long totalTicks = 0;
        for (String line : lines) {
            List<String> columns = Splitter.on(' ').splitToList(line);
            if (names.contains(columns.get(0))) {
                for (int column = 1; column <= STEAL_COLUMN; column++) {
                    long ticks = Long.parseLong(columns.get(column));
                    totalTicks += ticks;
                    busyTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? 0 : ticks;
                }
            }
        }
        return CpuTimes.newBuilder()
                .addAllCoreIds(coreIds)
                .setBusyTicks(busyTicks)
                .setTotalTicks(totalTicks)
                .build();
    }
}
