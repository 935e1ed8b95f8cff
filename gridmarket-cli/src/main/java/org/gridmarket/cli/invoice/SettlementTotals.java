package org.gridmarket.cli.invoice;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Queries;
import org.gridmarket.core.Units;
import org.gridmarket.core.settlement.SettlementRow;

/** Reads what all devices together pay in each slot, by the markets' ledgers, a window of slots at a time. */
final class SettlementTotals {
    private static final int MAX_WINDOW_ROWS = 20_000;

    private final Queries queries;
    private final InvoicePeriod period;
    private final long windowMillis;
    private final Map<Long, BigInteger> amountsByStart = new HashMap<>();
    private long windowEndMillis;

    SettlementTotals(Queries queries, InvoicePeriod period, int marketCount) {
        this.queries = queries;
        this.period = period;
        windowMillis = period.slotMillis() * Math.max(1, MAX_WINDOW_ROWS / Math.max(1, marketCount));
    }

    /** Throws unless {@code amount} is the slot's settlement. The slots must be in ascending order. */
    void checkSlot(long startMillis, BigInteger amount) throws IOException {
        if (startMillis >= windowEndMillis) {
            windowEndMillis = Math.min(startMillis + windowMillis, period.toMillis());
            amountsByStart.clear();
            for (SettlementRow row : Futures.await(queries.getSettlement(startMillis, windowEndMillis))
                    .rows()) {
                amountsByStart.merge(
                        row.slotStartMillis(),
                        row.money().charged().subtract(row.money().paidToDevices()),
                        BigInteger::add);
            }
        }
        BigInteger expected = amountsByStart.getOrDefault(startMillis, BigInteger.ZERO);
        if (!expected.equals(amount)) {
            throw new IOException("the lines of slot " + Instant.ofEpochMilli(startMillis) + " sum to "
                    + Units.toPounds(amount).toPlainString() + " GBP, but its settlement to "
                    + Units.toPounds(expected).toPlainString() + " GBP; no invoice was written");
        }
    }
}
