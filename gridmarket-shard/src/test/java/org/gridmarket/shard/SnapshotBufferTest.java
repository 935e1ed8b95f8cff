package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SnapshotBufferTest {
    /** Keeps the arrays that it was given reachable, as a promotion does until the next full collection. */
    private static final class RecordingOutput extends ByteArrayOutputStream {
        final Set<byte[]> sourceArrays = Sets.newIdentityHashSet();

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            sourceArrays.add(bytes);
            super.write(bytes, offset, length);
        }
    }

    @Test
    void laterSnapshotReusesTheBlocksAndHasOnlyItsOwnBytes() throws IOException {
        Set<byte[]> firstBlocks = transferBytes(1, 3_000_000);
        // Frees whatever else referred to the arrays, as a young collection does after it has promoted only them.
        System.gc();

        Set<byte[]> secondBlocks = transferBytes(2, 2_000_000);

        assertThat(Sets.difference(secondBlocks, firstBlocks)).isEmpty();
    }

    /** Passes random bytes through a new buffer, and returns its blocks. */
    private static Set<byte[]> transferBytes(long seed, int byteCount) throws IOException {
        Random random = new Random(seed);
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        SnapshotBuffer buffer = new SnapshotBuffer();
        for (int offset = 0; offset < byteCount; ) {
            buffer.write(bytes[offset++]);
            int length = Math.min(byteCount - offset, random.nextInt(600_000));
            buffer.write(bytes, offset, length);
            offset += length;
        }
        RecordingOutput output = new RecordingOutput();
        buffer.drainTo(output);
        assertThat(output.toByteArray()).isEqualTo(bytes);
        return output.sourceArrays;
    }
}
