package org.gridmarket.core.migration;

import java.util.Arrays;
import org.gridmarket.core.state.Codec;

/**
 * A node's published base load in format versions 1 to 3. Version 1 stored a gap between two forecasts as 0 W, and the later
 * versions kept that as a published value. Each such 0 W therefore reads as missing, which is the restrictive reading.
 */
public final class ForecastWithZeros {
    private final long firstPeriod;
    private final long[] values;

    private ForecastWithZeros(long firstPeriod, long[] values) {
        this.firstPeriod = firstPeriod;
        this.values = values;
    }

    /** Reads the forecast, and puts {@code missingValue} in each half hour that may be a gap. */
    public static ForecastWithZeros read(Codec reader, long missingValue) {
        long firstPeriod = reader.readOrWriteField(0L);
        long[] values = reader.readOrWriteField(new long[0]);
        if (reader.getVersion() == 1) {
            reader.readOrWriteField(new long[0]); // The same values, as the other end of a range.
        } else {
            reader.readOrWriteField(0L); // The value outside the array, which is missingValue.
        }
        // A gap is never last. If all values are 0 W, so is the load that a gap takes.
        if (Arrays.stream(values).anyMatch(value -> value != 0 && value != missingValue)) {
            for (int index = 0; index < values.length - 1; index++) {
                values[index] = values[index] == 0 ? missingValue : values[index];
            }
        }
        return new ForecastWithZeros(firstPeriod, values);
    }

    /** Returns whether the stored allowances may count a missing half hour as 0 W. Version 1 also did so outside its forecast. */
    public static boolean mayCountMissingAsZero(Codec reader, boolean isEmpty, boolean hasGap) {
        return reader.getVersion() == 1 ? !isEmpty : hasGap;
    }

    public long getFirstPeriod() {
        return firstPeriod;
    }

    public long[] getValues() {
        return values;
    }
}
