package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a cell's cores are so busy that longer rounds, with fewer packets, would answer sooner. One thread samples, and any
 * may record a peer's report.
 *
 * <p>The cores' own counters include the kernel's network processing and the hypervisor's steal time, which the process is not
 * charged for. They also include work of low priority, which delays nothing. So either the entries' latency or the load outside the
 * process must be high too. journal/packet-cost.md has the measurements.
 */
final class SaturationDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SaturationDetector.class);

    /** A process below this is not the cause of busy cores. */
    private static final double MIN_PROCESS_UTILIZATION = 0.25;

    private static final double MAX_UTILIZATION = 0.9;

    /** What longer rounds save inside the process. They also save up to half of the load outside it. */
    private static final double PROCESS_SAVING = 0.1;

    // Longer rounds lower the latency and the load outside the process, which must not shorten them again.
    private static final long ENTRY_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long EXIT_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final double ENTRY_EXTERNAL_UTILIZATION = 0.25;
    private static final double EXIT_EXTERNAL_UTILIZATION = 0.125;

    /** One pause changes nothing. */
    static final int REQUIRED_SAMPLE_COUNT = 3;

    /** Covers two of a peer's reports. */
    static final int PEER_REPORT_SAMPLE_COUNT = 4;

    private final AtomicInteger samplesSincePeerReport = new AtomicInteger(PEER_REPORT_SAMPLE_COUNT);
    private boolean isSaturated;
    private int contrarySampleCount;

    /** Returns whether this node itself is saturated. Only that is reported, or two nodes would keep each other in long rounds. */
    boolean isSaturated() {
        return isSaturated;
    }

    /** A saturated peer pays for this node's frames and entries, so it gains only if the whole cell has long rounds. */
    void recordSaturatedPeer() {
        samplesSincePeerReport.set(0);
    }

    /**
     * Records a sample, and returns whether this node or a peer is saturated.
     *
     * @param coreUtilization the busy share of the node's cores since the last sample, or 0 if it is unknown
     * @param latencyNanos the mean time from the proposal of an entry until its execution starts
     */
    boolean update(double processUtilization, double coreUtilization, long latencyNanos) {
        double utilization = Math.max(processUtilization, coreUtilization);
        double externalUtilization = utilization - processUtilization;
        boolean gainsFromLongRounds = latencyNanos > (isSaturated ? EXIT_LATENCY_NANOS : ENTRY_LATENCY_NANOS)
                || externalUtilization > (isSaturated ? EXIT_EXTERNAL_UTILIZATION : ENTRY_EXTERNAL_UTILIZATION);
        double savedUtilization = isSaturated ? PROCESS_SAVING + externalUtilization : 0;
        boolean isSampleSaturated = processUtilization > MIN_PROCESS_UTILIZATION
                && gainsFromLongRounds
                && utilization + savedUtilization > MAX_UTILIZATION;
        contrarySampleCount = isSampleSaturated == isSaturated ? 0 : contrarySampleCount + 1;
        if (contrarySampleCount == REQUIRED_SAMPLE_COUNT) {
            isSaturated = isSampleSaturated;
            LOGGER.info(
                    "The node {} long rounds: its cores are {}% busy, of which {} points are outside the process",
                    isSaturated ? "requests" : "no longer requests",
                    Math.round(100 * utilization),
                    Math.round(100 * externalUtilization));
            contrarySampleCount = 0;
        }
        int peerReportAge = samplesSincePeerReport.getAndUpdate(count -> Math.min(PEER_REPORT_SAMPLE_COUNT, count + 1));
        return isSaturated || peerReportAge < PEER_REPORT_SAMPLE_COUNT;
    }
}
