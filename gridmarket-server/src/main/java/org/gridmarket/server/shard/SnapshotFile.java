package org.gridmarket.server.shard;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.log.SnapshotHeader;

/**
 * The state file of a snapshot: length-prefixed chunks, of which the first is the {@link SnapshotHeader} and the last
 * is empty. The log checksums the file as a whole.
 */
final class SnapshotFile {
    private static final String NAME = "markets";
    private static final int BUFFER_BYTES = 256 << 10;

    private SnapshotFile() {}

    /** Creates the file with its header. The caller adds the markets' chunks and the empty one. */
    static FileChannel createFile(Path directory, SnapshotHeader header) throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve(NAME),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE);
        try {
            writeChunk(channel, ByteBuffer.wrap(header.toByteArray()));
            return channel;
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    static void writeChunk(FileChannel channel, ByteBuffer chunk) throws IOException {
        ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).putInt(0, chunk.remaining());
        while (length.hasRemaining() || chunk.hasRemaining()) {
            channel.write(new ByteBuffer[] {length, chunk});
        }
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
