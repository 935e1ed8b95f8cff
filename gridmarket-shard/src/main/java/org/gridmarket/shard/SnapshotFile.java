package org.gridmarket.shard;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.replication.SnapshotSink;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.shard.history.DecisionIndex;
import org.jspecify.annotations.Nullable;

/**
 * The state file of a snapshot: length-prefixed chunks, of which the first is the {@link SnapshotHeader} and the last
 * is empty. The log checksums the file as a whole.
 */
final class SnapshotFile {
    private static final String NAME = "markets";
    private static final int BUFFER_BYTES = 256 << 10;

    private SnapshotFile() {}

    /** Creates the file with its header. The caller adds the markets' chunks and the empty one. */
    static DataOutputStream createFile(SnapshotSink sink, SnapshotHeader header) throws IOException {
        DataOutputStream output = new DataOutputStream(sink.createFile(NAME));
        try {
            writeChunk(output, ByteBuffer.wrap(header.toByteArray()));
            return output;
        } catch (IOException exception) {
            output.close();
            throw exception;
        }
    }

    /** Writes the remaining bytes of {@code chunk}, which must be backed by an array, without consuming them. */
    @SuppressWarnings("ByteBufferBackingArray")
    static void writeChunk(DataOutputStream output, ByteBuffer chunk) throws IOException {
        output.writeInt(chunk.remaining());
        output.write(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
    }

    /** Streams the file to {@code loader}, which may iterate over the chunks once. */
    @SuppressWarnings("StreamToIterable")
    static <T> T read(Path directory, BiFunction<SnapshotHeader, Iterable<ByteBuffer>, T> loader) throws IOException {
        Path file = directory.resolve(NAME);
        try (DataInputStream input =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
            SnapshotHeader header = SnapshotHeader.parseFrom(readChunk(input));
            FormatVersions.check(file.toString(), header.getFormatVersion(), FormatVersions.SNAPSHOT);
            return loader.apply(
                    header, Stream.generate(() -> readChunk(input)).takeWhile(ByteBuffer::hasRemaining)::iterator);
        } catch (UncheckedIOException exception) {
            throw new IOException("cannot read snapshot " + file, exception);
        }
    }

    /** Returns the header of {@code snapshot}, or for null an empty one. */
    static SnapshotHeader readHeader(@Nullable SnapshotSource snapshot) throws IOException {
        return snapshot == null
                ? SnapshotHeader.getDefaultInstance()
                : read(snapshot.getDirectory(), (header, chunks) -> header);
    }

    /** Returns the index in {@code snapshot}, or for null an empty one. */
    static DecisionIndex readDecisionIndex(@Nullable SnapshotSource snapshot) throws IOException {
        return new DecisionIndex(readHeader(snapshot).getDecisionIndex());
    }

    private static ByteBuffer readChunk(DataInputStream input) {
        try {
            byte[] chunk = new byte[input.readInt()];
            input.readFully(chunk);
            return ByteBuffer.wrap(chunk);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
