package org.gridmarket.simulation.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The commands that were due in one period of a run. It is not thread-safe. */
final class Period {
    /** Latencies are kept to within 1%, and percentiles round up. */
    private static final int SIGNIFICANT_DIGITS = 2;

    /** One value per command, from its intended send time to its result. */
    private final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);

    /** The commands that ended without a decision. */
    @JsonProperty
    long failures;

    /** The refusals that arrived in the period. */
    @JsonProperty
    long overloadRefusals;

    /** The decisions that arrived in the period, whenever their commands were due. */
    @JsonProperty
    long decisionsReceived;

    /** The largest lag of an executing replica at the period's end. It is read only at the end of a step. */
    @JsonProperty
    long followerLagEntries;

    /** The same for a standby that defers entries. */
    @JsonProperty
    long standbyLagEntries;

    /** The commands that the load generator sent late, although their client had capacity. */
    @JsonProperty
    long lateCommands;

    /** The use of each node's cores, by node id. */
    @JsonProperty
    final Map<String, CpuUsage> nodeCpu = new LinkedHashMap<>();

    /** The use of each load generator's cores, by partition number. */
    @JsonProperty
    final Map<String, CpuUsage> generatorCpu = new LinkedHashMap<>();

    /** Busy and available CPU time, in any one unit. */
    record CpuUsage(long busy, long available) {
        CpuUsage plus(CpuUsage other) {
            return new CpuUsage(busy + other.busy, available + other.available);
        }

        CpuUsage minus(CpuUsage other) {
            return new CpuUsage(busy - other.busy, available - other.available);
        }

        long computePercent() {
            return Math.round(100.0 * busy / Math.max(1, available));
        }
    }

    @JsonCreator
    static Period decode(@JsonProperty("latencyMicros") String histogram) throws DataFormatException {
        Period period = new Period();
        period.latencyMicros.add(Histogram.fromString(histogram));
        return period;
    }

    static Period sum(List<Period> periods) {
        Period sum = new Period();
        for (Period period : periods) {
            sum.latencyMicros.add(period.latencyMicros);
            sum.failures += period.failures;
            sum.overloadRefusals += period.overloadRefusals;
            sum.decisionsReceived += period.decisionsReceived;
            sum.lateCommands += period.lateCommands;
            period.nodeCpu.forEach((id, usage) -> sum.nodeCpu.merge(id, usage, CpuUsage::plus));
            period.generatorCpu.forEach((id, usage) -> sum.generatorCpu.merge(id, usage, CpuUsage::plus));
            sum.followerLagEntries = Math.max(sum.followerLagEntries, period.followerLagEntries);
            sum.standbyLagEntries = Math.max(sum.standbyLagEntries, period.standbyLagEntries);
        }
        return sum;
    }

    static List<Period> createSeconds(LoadProfile profile) {
        return Stream.generate(Period::new).limit(profile.computeTotalSeconds()).toList();
    }

    void recordLatency(long nanos) {
        latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nanos));
    }

    long getCommandCount() {
        return latencyMicros.getTotalCount();
    }

    double computeLatencyMillis(double percentile) {
        return latencyMicros.getValueAtPercentile(percentile) / 1000.0;
    }

    @JsonProperty("latencyMicros")
    String encodeHistogram() {
        ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
        int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }
}
