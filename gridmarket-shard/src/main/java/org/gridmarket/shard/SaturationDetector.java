package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a cell needs long rounds, which have fewer packets. One thread samples, and any may record a peer's report.
 *
 * <p>The cores' own counters include the kernel's network processing and the hypervisor's steal time, which the process is not
 * charged for. Where that load is high, packets are costly, and long rounds keep a quarter of the cores in reserve. Elsewhere they save
 * little, and begin only when entries wait for full cores. journal/fixed-cost.md has the measurements.
 */
final class SaturationDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SaturationDetector.class);

    private static final Thresholds ENTRY_THRESHOLDS =
            new Thresholds(0.75, 0.15, 0.9, TimeUnit.MILLISECONDS.toNanos(15));

    /** Long rounds lower every input, which must not end them. */
    private static final Thresholds EXIT_THRESHOLDS = new Thresholds(0.5, 0.075, 0.8, TimeUnit.MILLISECONDS.toNanos(8));

    /** One pause changes nothing. */
    static final int REQUIRED_SAMPLE_COUNT = 3;

    /**
     * Where packets are costly, long rounds last a minute, because each change puts the clients out of phase. Elsewhere that minute
     * would add 20 ms to the p99 after every burst; see journal/peak-throughput.md.
     */
    static final int HOLD_SAMPLE_COUNT = (int) (60_000 / CpuMeter.SAMPLE_INTERVAL_MILLIS);

    /** Covers several reports of a peer that is late with them. */
    static final int PEER_REPORT_SAMPLE_COUNT = 8;

    private final AtomicInteger samplesSincePeerReport = new AtomicInteger(PEER_REPORT_SAMPLE_COUNT);
    private boolean isSaturated;
    private int contrarySampleCount;
    private int remainingHoldSampleCount;

    private record Thresholds(
            double reserveUtilization, double externalUtilization, double fullUtilization, long latencyNanos) {}

    /** Adds the load outside the process, up to the process's own. Any more belongs to a neighbour, and not to this node's packets. */
    static double computeNodeUtilization(double processUtilization, double coreUtilization) {
        return Math.max(processUtilization, Math.min(coreUtilization, 2 * processUtilization));
    }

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
        double utilization = computeNodeUtilization(processUtilization, coreUtilization);
        double externalUtilization = utilization - processUtilization;
        Thresholds thresholds = isSaturated ? EXIT_THRESHOLDS : ENTRY_THRESHOLDS;
        remainingHoldSampleCount = Math.max(0, remainingHoldSampleCount - 1);
        boolean hasCostlyPackets = externalUtilization > thresholds.externalUtilization();
        boolean isSampleSaturated =
                (hasCostlyPackets && (remainingHoldSampleCount > 0 || utilization > thresholds.reserveUtilization()))
                        || (utilization > thresholds.fullUtilization() && latencyNanos > thresholds.latencyNanos());
        contrarySampleCount = isSampleSaturated == isSaturated ? 0 : contrarySampleCount + 1;
        if (contrarySampleCount == REQUIRED_SAMPLE_COUNT) {
            isSaturated = isSampleSaturated;
            remainingHoldSampleCount = isSaturated ? HOLD_SAMPLE_COUNT : 0;
            LOGGER.info(
                    "The node {} long rounds: it uses {}% of its cores, of which {} points are outside the process",
                    isSaturated ? "requests" : "no longer requests",
                    Math.round(100 * utilization),
                    Math.round(100 * externalUtilization));
            contrarySampleCount = 0;
        }
        int peerReportAge = samplesSincePeerReport.getAndUpdate(count -> Math.min(PEER_REPORT_SAMPLE_COUNT, count + 1));
        return isSaturated || peerReportAge < PEER_REPORT_SAMPLE_COUNT;
    }
}
