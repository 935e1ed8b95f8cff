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
        return appendToFile(Files.write(file, new byte[0]));
    }

    /** Like {@link #createFile}, for an existing file. */
    public static OutputStream appendToFile(Path file) throws IOException {
        return new AlignedOutput(file, Files.size(file));
    }

    /** Returns the CRC32C of the first {@code lengthBytes} of {@code file}. */
    static int computeChecksum(Path file, long lengthBytes) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer buffer = acquireBuffer();
        try (FileChannel channel = openChannel(file, StandardOpenOption.READ)) {
            for (long offset = 0; offset < lengthBytes; offset += buffer.limit()) {
                // A direct read from an unaligned end of the file would fail instead of returning -1.
                if (offset >= channel.size() || channel.read(buffer.clear(), offset) < 0) {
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

    /** Writes whole blocks directly, and partial ones through the cache, so that the file never holds padding. */
    private static final class AlignedOutput extends OutputStream {
        private final FileChannel directChannel;
        private final FileChannel cachedChannel;
        /** Mirrors the file from {@link #bufferOffset}, which is aligned. Only the bytes after the file's end are set. */
        private final ByteBuffer buffer = acquireBuffer();

        private long bufferOffset;
        private long fileBytes;
        private boolean closed;

        AlignedOutput(Path file, long fileBytes) throws IOException {
            this.fileBytes = fileBytes;
            this.directChannel = openChannel(file, StandardOpenOption.WRITE);
            try {
                this.cachedChannel = FileChannel.open(file, StandardOpenOption.WRITE);
            } catch (IOException e) {
                directChannel.close();
                throw e;
            }
            resetBuffer();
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

        @Override
        public synchronized void flush() throws IOException {
            if (!closed) {
                writeBuffer();
            }
        }

        private void writeBuffer() throws IOException {
            int end = buffer.position();
            for (int start = (int) (fileBytes - bufferOffset); start < end; start = (int) (fileBytes - bufferOffset)) {
                int blockBytes = Math.min(end - start, ALIGNMENT_BYTES - start % ALIGNMENT_BYTES);
                fileBytes += blockBytes < ALIGNMENT_BYTES
                        ? cachedChannel.write(buffer.slice(start, blockBytes), fileBytes)
                        : directChannel.write(buffer.slice(start, end - start - end % ALIGNMENT_BYTES), fileBytes);
            }
            resetBuffer();
        }

        private void resetBuffer() {
            buffer.position((int) (fileBytes % ALIGNMENT_BYTES));
            bufferOffset = fileBytes - buffer.position();
        }

        @Override
        public synchronized void close() throws IOException {
            if (closed) {
                return;
            }
            closed = true;
            try (directChannel;
                    cachedChannel) {
                writeBuffer();
            } finally {
                POOLED_BUFFERS.offer(buffer);
            }
        }
    }
}
