package org.gridmarket.control;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.control.ControlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a node's cached control state. A revocation or a move must take effect on a full or stalled disk too, so the file may
 * lag. A node that restarts fetches the missing changes from its peers.
 */
final class ControlStateWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlStateWriter.class);
    private static final Duration WRITE_TIMEOUT = Duration.ofMillis(250);

    private final Path file;

    /** A newer state replaces the one in the queue. */
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            new DefaultThreadFactory("control-writer", true),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private CountDownLatch lastWrite = new CountDownLatch(0);

    ControlStateWriter(Path file) {
        this.file = file;
    }

    /** Waits up to {@link #WRITE_TIMEOUT} for the write, and not at all while an earlier write is overdue. */
    synchronized void writeState(ControlState state) {
        Duration timeout = lastWrite.getCount() == 0 ? WRITE_TIMEOUT : Duration.ZERO;
        CountDownLatch write = new CountDownLatch(1);
        lastWrite = write;
        executor.execute(() -> {
            try {
                ControlStateFile.writeState(file, state);
            } catch (IOException exception) {
                LOGGER.error("Cannot store version {} of the control state in {}", state.getVersion(), file, exception);
            } finally {
                write.countDown();
            }
        });
        if (!Uninterruptibles.awaitUninterruptibly(write, timeout)) {
            LOGGER.warn(
                    "Version {} of the control state takes effect before it is stored in {}", state.getVersion(), file);
        }
    }

    /** Waits until the latest state is stored. */
    @Override
    public void close() {
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
}
