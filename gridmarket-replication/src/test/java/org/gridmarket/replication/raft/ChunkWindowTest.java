package org.gridmarket.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkWindowTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({"a fast and distant link, 30, 4, 8", "100 Mbit/s, 1, 40, 3", "a saturated link, 1, 200, 1"})
    void growsUntilChunksQueue(String name, long roundTripMillis, long chunkMillis, int expectedMaxChunkCount) {
        ChunkWindow window = new ChunkWindow();
        int maxChunkCount = 0;

        for (int index = 0; index < 100; index++) {
            maxChunkCount = Math.max(maxChunkCount, window.getChunkCount());
            window.recordLatency(MILLISECONDS.toNanos(roundTripMillis + window.getChunkCount() * chunkMillis));
        }

        assertThat(maxChunkCount).isEqualTo(expectedMaxChunkCount);
    }
}
