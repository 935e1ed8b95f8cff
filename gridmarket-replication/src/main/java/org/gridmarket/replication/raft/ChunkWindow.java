package org.gridmarket.replication.raft;

import java.util.concurrent.TimeUnit;

/**
 * The number of chunk requests that a snapshot download keeps in flight. With one, the download's rate is one chunk for each round
 * trip. Responses to heartbeats queue behind the chunks, so the window grows only while chunks arrive promptly. It is not thread-safe.
 */
final class ChunkWindow {
    private static final int MAX_CHUNK_COUNT = 8;

    /** Below the silence after which a {@link PeerLink} holds its requests. */
    private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private int chunkCount = 1;

    int getChunkCount() {
        return chunkCount;
    }

    void recordLatency(long latencyNanos) {
        chunkCount = latencyNanos < MAX_LATENCY_NANOS
                ? Math.min(MAX_CHUNK_COUNT, chunkCount + 1)
                : Math.max(1, chunkCount / 2);
    }
}
