package org.gridmarket.faultcheck.history;

import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;

/** The half-hour slots of the checked market, each identified by its start in epoch milliseconds. */
public final class Slots {
    public static final long LENGTH_MILLIS = BaseLoad.PERIOD_MILLIS;

    private Slots() {}

    public static long getStartMillis(long instantMillis) {
        return instantMillis - instantMillis % LENGTH_MILLIS;
    }

    static List<Long> listStarts(Operation.SetLimit limit) {
        return LongStream.iterate(
                        limit.startMillis(), start -> start < limit.endMillis(), start -> start + LENGTH_MILLIS)
                .boxed()
                .toList();
    }
}
