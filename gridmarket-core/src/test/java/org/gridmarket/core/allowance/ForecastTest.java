package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForecastTest {
    private static LoadRange createRange(long watts) {
        return PublishedLoads.NONE.withLoads(List.of(new BaseLoad(0, watts)), 0).toRange(0);
    }

    @Test
    void pendingForecastsWidenTheEffectiveOne() {
        Forecast forecast =
                new Forecast(createRange(2000)).widenTo(createRange(6000)).widenTo(createRange(1500));

        assertThat(forecast.getFlowWatts(0, Direction.IMPORT)).isEqualTo(6000);

        assertThat(forecast.getFlowWatts(0, Direction.EXPORT)).isEqualTo(-1500);
    }

    @Test
    void gapThatFormatVersionOneStoredAsZeroIsMissing() {
        Codec writer = Codec.createWriter();
        long[] storedWatts = {6000, 0, -3000};
        writer.readOrWriteField(0L);
        writer.readOrWriteField(storedWatts);
        writer.readOrWriteField(storedWatts);
        byte[] bytes = writer.drainToArray();
        // The first byte is the format version, as a zigzag varint.
        bytes[0] = 2;

        LoadRange range = PublishedLoads.NONE
                .readOrWriteFields(Codec.createReader(ByteBuffer.wrap(bytes)))
                .toRange(0);

        assertThat(range.getFlowWatts(BaseLoad.PERIOD_MILLIS, Direction.IMPORT)).isEqualTo(6000);
        assertThat(range.getFlowWatts(BaseLoad.PERIOD_MILLIS, Direction.EXPORT)).isEqualTo(3000);
        assertThat(range.getFlowWatts(0, Direction.EXPORT)).isEqualTo(-6000);
    }

    /** Versions 2 and 3 may have kept a gap of version 1 as a published 0 W. */
    @ParameterizedTest
    @CsvSource({"2, 6000", "3, 6000", "4, 0"})
    void zeroThatMayBeAGapOfVersionOneIsMissing(int formatVersion, long expectedWatts) {
        Codec writer = Codec.createWriter();
        new HalfHourSeries(0, new long[] {6000, 0, -3000, 0}, Long.MIN_VALUE).readOrWriteFields(writer);
        writer.readOrWriteField(false);
        byte[] bytes = writer.drainToArray();
        // The first byte is the format version, as a zigzag varint.
        bytes[0] = (byte) (2 * formatVersion);

        PublishedLoads loads = PublishedLoads.NONE.readOrWriteFields(Codec.createReader(ByteBuffer.wrap(bytes)));

        assertThat(loads.toRange(0).getFlowWatts(BaseLoad.PERIOD_MILLIS, Direction.IMPORT))
                .isEqualTo(expectedWatts);
        assertThat(loads.isMissing(BaseLoad.PERIOD_MILLIS)).isEqualTo(expectedWatts != 0);
        assertThat(loads.isMissing(3 * BaseLoad.PERIOD_MILLIS)).isFalse();
    }
}
