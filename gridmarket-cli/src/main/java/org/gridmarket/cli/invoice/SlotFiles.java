package org.gridmarket.cli.invoice;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Groups entries by slot in temporary files, so that memory does not grow with the length of the period. */
final class SlotFiles {
    private static final int ENTRY_BYTES = 1 + 2 * Integer.BYTES + Long.BYTES;
    private static final int BUFFER_BYTES = 2048 * ENTRY_BYTES;
    private static final Kind[] KINDS = Kind.values();

    private final Path directory;
    private final @Nullable ByteBuffer[] buffers;

    /** What an entry's {@code value} means. */
    enum Kind {
        /** The amount of a fill or a release. */
        TRADE,
        /** The amount of a curtailment. */
        CURTAILMENT,
        /** The row number of a meter reading. */
        READING
    }

    interface Visitor {
        void visitEntry(Kind kind, int accountIndex, int energyWh, long value);
    }

    SlotFiles(Path directory, int slotCount) {
        this.directory = directory;
        buffers = new ByteBuffer[slotCount];
    }

    void addEntry(int slotIndex, Kind kind, int accountIndex, int energyWh, long value) throws IOException {
        ByteBuffer buffer = buffers[slotIndex];
        if (buffer == null) {
            buffer = ByteBuffer.allocate(BUFFER_BYTES);
            buffers[slotIndex] = buffer;
        } else if (!buffer.hasRemaining()) {
            Files.write(getFile(slotIndex), buffer.array(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            buffer.clear();
        }
        buffer.put((byte) kind.ordinal()).putInt(accountIndex).putInt(energyWh).putLong(value);
    }

    /** Passes the slot's entries to {@code visitor} in the order of their addition, and deletes them. */
    void drainSlot(int slotIndex, Visitor visitor) throws IOException {
        Path file = getFile(slotIndex);
        if (Files.exists(file)) {
            visitEntries(ByteBuffer.wrap(Files.readAllBytes(file)), visitor);
            Files.delete(file);
        }
        ByteBuffer buffer = buffers[slotIndex];
        if (buffer != null) {
            visitEntries(buffer.flip(), visitor);
            buffers[slotIndex] = null;
        }
    }

    private static void visitEntries(ByteBuffer entries, Visitor visitor) {
        while (entries.hasRemaining()) {
            visitor.visitEntry(KINDS[entries.get()], entries.getInt(), entries.getInt(), entries.getLong());
        }
    }

    private Path getFile(int slotIndex) {
        return directory.resolve("slot-" + slotIndex);
    }
}
