package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitScheduleTest {
    private static final long NOW_MILLIS = 120_000;
    private static final long END_MILLIS = 600_000;
    private static final long RATING_WATTS = 100_000;
    private static final long[] RATINGS = {RATING_WATTS, RATING_WATTS};

    private final LimitSchedule schedule =
            new LimitSchedule(new NetworkNode("f", "g", NodeKind.FEEDER, RATING_WATTS, RATING_WATTS));

    @ParameterizedTest
    @CsvSource({"1, 600000", "1, 4102444800000", "2, 600000", "2, 4102444800000", "3, 600000", "3, 4102444800000"})
    void storedOutageOutlivesHigherLimitsUntilItIsRemovedById(int formatVersion, long endMillis) {
        schedule.readOrWriteFields(Codec.createReader(encodeOutage(formatVersion, endMillis)));

        applyChange(new Operation.AddLimit("f", "higher", 0, endMillis, 50_000, 50_000));
        applyChange(new Operation.SetLimit("f", 0, endMillis, 60_000, 60_000, new FileRow(1, 1)));

        assertThat(getImportWatts()).isZero();
        List<ScheduledLimit> stored =
                schedule.listEntries(NOW_MILLIS, limit -> limit.getSource() == LimitSource.UPGRADE);
        assertThat(stored).extracting(ScheduledLimit::endMillis).containsExactly(endMillis);
        applyChange(new Operation.RemoveLimit("f", stored.get(0).limitId()));
        assertThat(getImportWatts()).isEqualTo(50_000);
    }

    @Test
    void replacementsThatStartNowNeedAdmissionForThePartsThatTheyLeave() {
        LimitProjection projection = schedule.createProjection(NOW_MILLIS);
        int admittedCount = 0;
        for (int index = 0; index < 100; index++) {
            admittedCount += projection.applyEdit(new Operation.AddLimit(
                            "f", "l" + index, 0, END_MILLIS - index, 1, ScheduledLimit.UNCHANGED, false, true)
                    .toEdit());
        }

        assertThat(projection.getEntryCount()).isEqualTo(100);
        assertThat(admittedCount).isEqualTo(100 - 32);
        assertThat(projection.applyEdit(new Operation.AddLimit("f", "derating", 0, END_MILLIS, 0, 0).toEdit()))
                .isZero();
    }

    private void applyChange(Operation.LimitChange change) {
        schedule.applyEdit(change.toEdit(), NOW_MILLIS);
    }

    private long getImportWatts() {
        return schedule.getMinimumWatts(NOW_MILLIS, END_MILLIS, Direction.IMPORT);
    }

    /** Returns the schedule of an earlier format with a running import limit of 0. */
    private static ByteBuffer encodeOutage(int formatVersion, long endMillis) {
        Codec writer = Codec.createWriter();
        writer.readOrWriteField(formatVersion);
        long[] outage = {0, RATING_WATTS};
        writer.readOrWriteMap(
                new TreeMap<>(Map.of(0L, outage, NOW_MILLIS + 1, outage, endMillis, RATINGS)),
                new long[0],
                writer::readOrWriteField);
        // The entry count, and then the entry's direction, start, end, power and requested start.
        for (long value : new long[] {1, 1, 60_017, endMillis, 0, 0}) {
            writer.readOrWriteField(value);
        }
        // Skips the writer's own version.
        return writer.drain().position(1);
    }
}
