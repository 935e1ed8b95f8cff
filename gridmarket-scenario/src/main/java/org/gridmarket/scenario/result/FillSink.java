package org.gridmarket.scenario.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.scenario.Cursor;
import org.jspecify.annotations.Nullable;

/** Buffers events for a {@link FillsWriter} and spills them in sorted runs. Threads that share a sink contend for its lock. */
public final class FillSink {
    private static final int STREAM_BUFFER_BYTES = 1 << 16;

    private final Path filePrefix;
    private final int runBytes;
    private final IntArrayList recordOffsets = new IntArrayList();
    private final IntArrayList runRecordCounts = new IntArrayList();
    private ByteBuffer buffer = ByteBuffer.allocate(1 << 12);

    FillSink(Path filePrefix, int runBytes) {
        this.filePrefix = filePrefix;
        this.runBytes = runBytes;
    }

    /** Copies the event's schedule changes. An event without any yields no row. */
    public synchronized void addEvent(DeviceEvent event) {
        if (event.getChangeCount() == 0) {
            return;
        }
        int maxBytes = FillRecord.computeMaxBytes(event);
        if (buffer.position() + maxBytes > runBytes) {
            spillRun();
        }
        while (buffer.remaining() < maxBytes) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity()).put(buffer.flip());
        }
        recordOffsets.add(buffer.position());
        FillRecord.encode(event, buffer);
    }

    synchronized void openRuns(Consumer<Cursor<FillRecord>> action) {
        spillRun();
        try {
            for (int index = 0; index < runRecordCounts.size(); index++) {
                action.accept(new RunCursor(getRunFile(index), runRecordCounts.getInt(index)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here, so its array offset is 0.
    private void spillRun() {
        if (recordOffsets.isEmpty()) {
            return;
        }
        recordOffsets.sort((int first, int second) -> FillRecord.compareAt(buffer, first, buffer, second));
        Path file = getRunFile(runRecordCounts.size());
        try (OutputStream stream = new BufferedOutputStream(Files.newOutputStream(file), STREAM_BUFFER_BYTES)) {
            for (int index = 0; index < recordOffsets.size(); index++) {
                int offset = recordOffsets.getInt(index);
                stream.write(buffer.array(), offset, buffer.getInt(offset));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        runRecordCounts.add(recordOffsets.size());
        recordOffsets.clear();
        buffer.clear();
    }

    private Path getRunFile(int runIndex) {
        return Path.of(filePrefix + "-run-" + runIndex);
    }

    private static final class RunCursor implements Cursor<FillRecord> {
        private final DataInputStream stream;
        private int remainingCount;

        RunCursor(Path file, int recordCount) throws IOException {
            stream = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), STREAM_BUFFER_BYTES));
            remainingCount = recordCount;
        }

        @Override
        public @Nullable FillRecord readNext() {
            if (remainingCount == 0) {
                return null;
            }
            remainingCount--;
            try {
                return FillRecord.read(stream);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        @Override
        public void close() {
            try {
                stream.close();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
