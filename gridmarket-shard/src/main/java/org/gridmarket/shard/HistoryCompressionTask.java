package org.gridmarket.shard;

import java.io.IOException;
import java.util.List;
import org.gridmarket.shard.history.History;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compresses a replica's history in the background. */
final class HistoryCompressionTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCompressionTask.class);

    /** Above this, compression waits for the end of a peak, but for no more than {@link #MAX_RAW_SEGMENT_COUNT} segments. */
    private static final double MAX_COMPRESSION_CPU_UTILIZATION = 0.7;

    private static final int MAX_RAW_SEGMENT_COUNT = 4;

    private HistoryCompressionTask() {}

    /** Compresses the oldest raw segment of the history, if there is one and the node has spare CPU. */
    static void compressSegment(ShardReplica replica, CpuMeter cpu) {
        ShardState state = replica.findState();
        if (state == null || state.getHistory().isClosed()) {
            return;
        }
        List<History.Segment> segments = state.getCompressor().listPendingSegments();
        boolean isBusy = cpu.getUtilization() > MAX_COMPRESSION_CPU_UTILIZATION;
        try {
            if (segments.size() > (isBusy ? MAX_RAW_SEGMENT_COUNT : 0)) {
                state.getCompressor()
                        .prepareSegment(segments.get(0), replica.getDirectory().getCompressionDirectory());
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot compress the history of shard {}: {}", replica.getShardId(), exception.toString());
            replica.reportHistoryFailure(state.getHistory(), exception);
        }
    }
}
