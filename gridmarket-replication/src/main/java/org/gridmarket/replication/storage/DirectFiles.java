package org.gridmarket.replication.storage;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.zip.CRC32C;
import org.gridmarket.files.DurableFiles;

/**
 * Sequential I/O on large files that bypasses the page cache, where the file system allows that. On a virtual machine a
 * new cache page can cost fifty times the CPU of a direct write, and flushing many of them delays the log's fsyncs; see
 * journal/order-path.md.
 */
public final class DirectFiles {
    private static final int BUFFER_BYTES = 512 << 10;
    /** A multiple of the block size of every file system on which direct I/O is used. */
    private static final int ALIGNMENT_BYTES = 4 << 10;

    private static final int MAX_POOLED_BUFFERS = 4;
    /** Only a garbage collection frees a direct buffer, so they are reused. */
    private static final Queue<ByteBuffer> POOLED_BUFFERS = new ArrayBlockingQueue<>(MAX_POOLED_BUFFERS);

    private DirectFiles() {}

    /** Creates or replaces {@code file}. The stream is buffered: the file is complete, but not fsynced, once it is closed. */
    public static OutputStream createFile(Path file) throws IOException {
        return new AlignedOutput(openChannel(
                file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE));
    }

    /** Returns the CRC32C of the first {@code lengthBytes} of {@code file}. */
    static int computeChecksum(Path file, long lengthBytes) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer buffer = acquireBuffer();
        try (FileChannel channel = openChannel(file, StandardOpenOption.READ)) {
            for (long offset = 0; offset < lengthBytes; offset += buffer.limit()) {
                // A direct read from an unaligned end of the file would fail instead of returning -1.
                if (offset >= channel.size() || LogFiles.readAt(file, channel, buffer.clear(), offset) < 0) {
                    throw new CorruptDataException(file, "shorter than " + lengthBytes + " bytes");
                }
                checksum.update(buffer.flip().limit((int) Math.min(buffer.limit(), lengthBytes - offset)));
            }
        } finally {
            POOLED_BUFFERS.offer(buffer);
        }
        return (int) checksum.getValue();
    }

    private static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
        try {
            Set<OpenOption> directOptions = new HashSet<>(List.of(options));
            if (ALIGNMENT_BYTES
                            % Files.getFileStore(DurableFiles.getParent(file)).getBlockSize()
                    == 0) {
                directOptions.add(ExtendedOpenOption.DIRECT);
            }
            return FileChannel.open(file, directOptions);
        } catch (IOException | UnsupportedOperationException directIoRefused) {
            // Any other cause fails again here.
            return FileChannel.open(file, options);
        }
    }

    private static ByteBuffer acquireBuffer() {
        ByteBuffer buffer = POOLED_BUFFERS.poll();
        return buffer != null
                ? buffer.clear()
                : ByteBuffer.allocateDirect(BUFFER_BYTES + ALIGNMENT_BYTES - 1).alignedSlice(ALIGNMENT_BYTES);
    }

    private static final class AlignedOutput extends OutputStream {
        private final FileChannel channel;
        private final ByteBuffer buffer = acquireBuffer();
        private boolean closed;

        AlignedOutput(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
            for (int copiedBytes = 0; copiedBytes < length; ) {
                int byteCount = Math.min(length - copiedBytes, buffer.remaining());
                buffer.put(bytes, offset + copiedBytes, byteCount);
                copiedBytes += byteCount;
                if (!buffer.hasRemaining()) {
                    writeBuffer();
                }
            }
        }

        private void writeBuffer() throws IOException {
            ByteBuffer content = buffer.duplicate().flip();
            while (content.hasRemaining()) {
                channel.write(content);
            }
            buffer.clear();
        }

        /** Pads the last block, and then truncates the padding. */
        @Override
        public synchronized void close() throws IOException {
            if (closed) {
                return;
            }
            closed = true;
            try (channel) {
                long lengthBytes = channel.position() + buffer.position();
                buffer.put(new byte[Math.floorMod(-buffer.position(), ALIGNMENT_BYTES)]);
                writeBuffer();
                channel.truncate(lengthBytes);
            } finally {
                POOLED_BUFFERS.offer(buffer);
            }
        }
    }
}
