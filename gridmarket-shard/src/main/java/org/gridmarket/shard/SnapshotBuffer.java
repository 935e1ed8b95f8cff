package org.gridmarket.shard;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Holds a snapshot's bytes until its file takes them. One thread may drain it while another writes.
 *
 * <p>The bytes can be as large as the markets, and often outlive a young collection. A promoted block stays in the old generation until
 * a full collection anyway, so later snapshots reuse it; the references are weak, so that collection still frees it.
 */
final class SnapshotBuffer extends OutputStream {
    private static final int BLOCK_BYTES = 256 << 10;

    /** For the whole process. It refers to the arrays, because a full survivor space promotes them without their small wrappers. */
    private static final Deque<WeakReference<byte[]>> FREE_BLOCKS = new ConcurrentLinkedDeque<>();

    private final Queue<ByteBuffer> blocks = new ArrayDeque<>();
    private ByteBuffer lastBlock = ByteBuffer.allocate(0);

    @Override
    public synchronized void write(int value) {
        getWritableBlock().put((byte) value);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            ByteBuffer block = getWritableBlock();
            int byteCount = Math.min(length - copiedBytes, block.remaining());
            block.put(bytes, offset + copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
    }

    private ByteBuffer getWritableBlock() {
        if (!lastBlock.hasRemaining()) {
            lastBlock = acquireBlock();
            blocks.add(lastBlock);
        }
        return lastBlock;
    }

    private static ByteBuffer acquireBlock() {
        for (WeakReference<byte[]> free = FREE_BLOCKS.poll(); free != null; free = FREE_BLOCKS.poll()) {
            byte[] block = free.get();
            if (block != null) {
                return ByteBuffer.wrap(block);
            }
        }
        return ByteBuffer.allocate(BLOCK_BYTES);
    }

    synchronized long getCapacityBytes() {
        return (long) blocks.size() * BLOCK_BYTES;
    }

    private synchronized @Nullable ByteBuffer pollBlock() {
        if (blocks.size() == 1) {
            lastBlock = ByteBuffer.allocate(0);
        }
        return blocks.poll();
    }

    /** Moves the bytes to {@code output}, and delays no write meanwhile. */
    @SuppressWarnings("ByteBufferBackingArray") // A block starts at offset 0 of its array.
    void drainTo(OutputStream output) throws IOException {
        for (ByteBuffer block = pollBlock(); block != null; block = pollBlock()) {
            output.write(block.array(), 0, block.position());
            FREE_BLOCKS.push(new WeakReference<>(block.array()));
        }
    }
}
