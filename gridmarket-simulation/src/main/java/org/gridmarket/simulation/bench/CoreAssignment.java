package org.gridmarket.simulation.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Disjoint sets of CPU cores for the local nodes and the load generator, as {@code taskset} lists. It needs Linux.
 *
 * @param nodeCpuLists one list per node
 */
public record CoreAssignment(List<String> nodeCpuLists, String generatorCpuList) {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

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

    /** Gives the nodes the first of {@code cores} and the generator the next. Returns nothing if there are too few. */
    public static Optional<CoreAssignment> plan(
            List<Integer> cores, int nodeCount, int coresPerNode, int maxGeneratorCores) {
        int serverCoreCount = nodeCount * coresPerNode;
        if (cores.size() <= serverCoreCount) {
            return Optional.empty();
        }
        List<String> nodeCpuLists = IntStream.range(0, nodeCount)
                .mapToObj(index -> formatCpuList(cores, index * coresPerNode, coresPerNode))
                .toList();
        return Optional.of(new CoreAssignment(nodeCpuLists, formatCpuList(cores, serverCoreCount, maxGeneratorCores)));
    }

    /** Moves all threads of this process, and so all that they start, to the generator's cores. */
    public void pinGenerator() throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        Process taskset = new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", generatorCpuList, pid)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (taskset.waitFor() != 0) {
            throw new IOException("taskset could not pin the load generator to cores " + generatorCpuList);
        }
    }

    private static String formatCpuList(List<Integer> cores, int fromIndex, int maxCount) {
        return cores.stream()
                .skip(fromIndex)
                .limit(maxCount)
                .map(String::valueOf)
                .collect(Collectors.joining(","));
    }
}
