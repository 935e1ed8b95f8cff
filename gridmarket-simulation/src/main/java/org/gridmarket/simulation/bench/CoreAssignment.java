package org.gridmarket.simulation.bench;

import java.io.IOException;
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
