package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.HistoryReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stream's later replies wait for a repeat's decision, so the cost of that read must not grow with the device's history. */
class OldRepeatTest {
    @Test
    void firstDecisionIsFoundWithoutReadingEveryLaterEvent(@TempDir Path directory) throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.advanceAndRestart(Duration.ZERO);
            long skippedPosition = cluster.repeatFirstCommand(1).lastPosition();
            cluster.advanceAndRestart(Duration.ZERO);
            long lastPosition = cluster.repeatFirstCommand(1).lastPosition();
            History history = cluster.getState(1).getHistory();
            Files.delete(history.listSegments().stream()
                    .filter(segment -> segment.endPosition() > skippedPosition)
                    .findFirst()
                    .orElseThrow()
                    .file());

            try (HistoryReader reader = HistoryReader.createRandom(history)) {
                assertThatCode(() -> cluster.getState(1)
                                .getDeviceHistory()
                                .readDecision(reader, SimulatedCluster.DEVICE_ID, lastPosition, 1))
                        .doesNotThrowAnyException();
            }
        }
    }
}
