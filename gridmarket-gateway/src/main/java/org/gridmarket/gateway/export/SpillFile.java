package org.gridmarket.gateway.export;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.Supplier;
import org.gridmarket.client.ClientException;
import org.jspecify.annotations.Nullable;

/** The pages of one export that exceed its memory. The file has no name once it is open, so a crash leaves nothing behind. It is thread-safe. */
final class SpillFile {
    /** The replicas share the disk, and refuse orders below 2 GiB, or below a fifth of a smaller disk. */
    private static final long MAX_RESERVE_BYTES = 3L << 30;

    private final Path directory;
    private @Nullable FileChannel channel;

    SpillFile(Path directory) {
        this.directory = directory;
    }

    /** Returns the reader of {@code page}. Both throw a {@link ClientException} if the disk fails or is nearly full. */
    synchronized Supplier<ByteString> appendPage(ByteString page) {
        try {
            long reserveBytes = Math.min(MAX_RESERVE_BYTES, directory.toFile().getTotalSpace() / 4);
            if (directory.toFile().getUsableSpace() - page.size() < reserveBytes) {
                throw new IOException("it would leave under " + reserveBytes + " free bytes");
            }
            if (channel == null) {
                channel = FileChannel.open(
                        directory.resolve("export-" + UUID.randomUUID()),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            FileChannel file = channel;
            long offset = file.position();
            int length = page.size();
            for (ByteBuffer buffer = page.asReadOnlyByteBuffer(); buffer.hasRemaining(); ) {
                file.write(buffer);
            }
            return () -> readPage(file, offset, length);
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private static ByteString readPage(FileChannel file, long offset, int length) {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try {
            while (buffer.hasRemaining()) {
                if (file.read(buffer, offset + buffer.position()) < 0) {
                    throw new IOException("the file ends before offset " + (offset + length));
                }
            }
        } catch (IOException exception) {
            throw createFailure(exception);
        }
        return ByteString.copyFrom(buffer.flip());
    }

    private static ClientException createFailure(IOException cause) {
        return ClientException.of(
                Status.UNAVAILABLE.withDescription("this node cannot keep the export on its disk: " + cause));
    }

    synchronized void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException ignored) {
            // The descriptor is released all the same, and nothing reads the file again.
        }
    }
}
