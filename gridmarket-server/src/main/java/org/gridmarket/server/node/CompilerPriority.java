package org.gridmarket.server.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.gridmarket.core.InputBounds;
import org.gridmarket.replication.SystemProperties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing compiler once a node has caught up. Until then the node needs compiled code before anything
 * else, and the first compiler always does, because a failover runs code for the first time. The JVM has one option for both
 * compilers, which it applies at its start. journal/node-start.md has the measurements.
 */
final class CompilerPriority {
    /** The nice value, on Linux. With 0 the priority stays. */
    static final String NICE_PROPERTY = "gridmarket.optimizingCompilerNice";

    private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
    private static final String THREAD_NAME_PREFIX = "C2 Compiler";
    private static final int MAX_NICE = 19;
    private static final long POLL_INTERVAL_MILLIS = 250;

    /** A node that is not ready by then waits for something other than the compiler. */
    private static final Duration MAX_DELAY = Duration.ofMinutes(1);

    private CompilerPriority() {}

    static void startThread(BooleanSupplier isReady) {
        long nice = InputBounds.checkRange(NICE_PROPERTY, SystemProperties.readLong(NICE_PROPERTY, 0), 0, MAX_NICE);
        if (nice > 0) {
            new DefaultThreadFactory("compiler-priority", true)
                    .newThread(() -> lowerWhenReady(isReady, nice))
                    .start();
        }
    }

    private static void lowerWhenReady(BooleanSupplier isReady, long nice) {
        long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
        try {
            while (!isReady.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            setNice(listThreadIds(), nice);
        } catch (IOException exception) {
            LOGGER.warn("The optimizing compiler keeps its priority: {}", exception.toString());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private static List<String> listThreadIds() throws IOException {
        List<String> threadIds = new ArrayList<>();
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path task : tasks) {
                try {
                    if (Files.readString(task.resolve("comm")).startsWith(THREAD_NAME_PREFIX)) {
                        threadIds.add(task.getFileName().toString());
                    }
                } catch (IOException exception) {
                    LOGGER.debug("Thread {} has ended", task, exception);
                }
            }
        }
        return threadIds;
    }

    /** Java 17 cannot call {@code setpriority}, and has no {@link Thread} for a compiler. */
    private static void setNice(List<String> threadIds, long nice) throws IOException, InterruptedException {
        for (String threadId : threadIds) {
            Process process = new ProcessBuilder("renice", Long.toString(nice), "-p", threadId)
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new IOException(output.strip());
            }
        }
    }
}
