package org.gridmarket.core.time;

import org.gridmarket.core.state.Codec;

/**
 * The two clocks of a shard and its quote versions, all taken from log stamps.
 *
 * <p>Market time selects slots. Real time ages quotes and summaries: it follows the leader's monotonic clock, and jumps
 * forward at a change of leader, because nobody measured the gap.
 */
public final class ShardClock {
    public static final int TICK_MILLIS = 250;
    public static final int MAX_QUOTE_AGE_MILLIS = 1000;

    /** How many consecutive quote versions can be valid at once. */
    public static final int VALID_QUOTE_COUNT = MAX_QUOTE_AGE_MILLIS / TICK_MILLIS + 1;

    /** Longer than the life of a quote or a summary. */
    private static final int UNKNOWN_GAP_MILLIS = 2000;

    /** Far above the rate of any counter. It is odd, because stamps keep only the low 32 bits of a version. */
    private static final long VERSIONS_PER_MARKET_MILLI = 32_771;

    /** Covers the lost versions if market time has not advanced since the previous recovery. */
    private static final long MIN_SKIPPED_VERSIONS = 1000 * VERSIONS_PER_MARKET_MILLI;

    private long term = Long.MIN_VALUE;
    private long marketMillis;
    private long realMillis;
    private long realOffsetMillis;
    private long stalledMillis;

    private long quoteVersion;

    /** The real times of the latest ticks, newest first. */
    private long[] tickMillis = new long[VALID_QUOTE_COUNT];

    public void advance(long newTerm, long newMarketMillis, long monotonicMillis) {
        if (newTerm != term) {
            term = newTerm;
            realOffsetMillis = realMillis + UNKNOWN_GAP_MILLIS - monotonicMillis;
        }
        long realStepMillis = Math.max(0, monotonicMillis + realOffsetMillis - realMillis);
        long marketStepMillis = Math.max(0, newMarketMillis - marketMillis);
        realMillis += realStepMillis;
        marketMillis += marketStepMillis;
        stalledMillis += Math.max(0, realStepMillis - marketStepMillis);
    }

    /** Moves past the clock of a market's previous shard, so that none of that market's stamps lies in the future. */
    public void advancePast(ShardClock source) {
        long jumpMillis = Math.max(0, source.realMillis - realMillis) + UNKNOWN_GAP_MILLIS;
        realMillis += jumpMillis;
        realOffsetMillis += jumpMillis;
        marketMillis = Math.max(marketMillis, source.marketMillis);
        stalledMillis = Math.max(stalledMillis, source.stalledMillis);
        quoteVersion = Math.max(quoteVersion, source.quoteVersion);
    }

    /** Skips the quote versions that lost log entries may have issued. The term must be new, so that no quote is valid. */
    public void skipQuoteVersions(long versionCount) {
        quoteVersion += versionCount;
    }

    /**
     * Returns the value at which a counter that peers compare continues from {@code version} after a recovery. Its lower bound
     * rises with market time, so it also exceeds the values after recoveries that were themselves lost.
     */
    public long computeRecoveryVersion(long version) {
        // The remainder orders two recoveries at one market time, as under a stalled clock, by the age of their states.
        long minVersion = marketMillis * VERSIONS_PER_MARKET_MILLI + version % VERSIONS_PER_MARKET_MILLI;
        return Math.max(version + MIN_SKIPPED_VERSIONS, minVersion);
    }

    public void issueQuoteVersion() {
        quoteVersion++;

        System.arraycopy(tickMillis, 0, tickMillis, 1, VALID_QUOTE_COUNT - 1);
        tickMillis[0] = realMillis;
    }

    public long getMarketMillis() {
        return marketMillis;
    }

    public long getRealMillis() {
        return realMillis;
    }

    /**
     * Returns market time plus the real time in which it stood still, as it does under a leader whose wall clock lags. It
     * schedules work that neither a fast simulation nor such a leader may delay.
     */
    public long getSteadyMillis() {
        return marketMillis + stalledMillis;
    }

    /** Returns the market time at which {@code steadyMillis} is reached if market time does not stall again. */
    public long toMarketMillis(long steadyMillis) {
        return steadyMillis - stalledMillis;
    }

    public long getQuoteVersion() {
        return quoteVersion;
    }

    public long getQuoteAgeMillis() {
        return realMillis - tickMillis[0];
    }

    public boolean isCurrentQuoteValid() {
        return getQuoteAgeMillis() <= MAX_QUOTE_AGE_MILLIS;
    }

    public boolean isQuoteValid(long version) {
        long index = quoteVersion - version;
        return index >= 0 && index < VALID_QUOTE_COUNT && realMillis - tickMillis[(int) index] <= MAX_QUOTE_AGE_MILLIS;
    }

    public void transfer(Codec codec) {
        term = codec.transfer(term);
        marketMillis = codec.transfer(marketMillis);
        realMillis = codec.transfer(realMillis);
        realOffsetMillis = codec.transfer(realOffsetMillis);
        stalledMillis = codec.transfer(stalledMillis);

        quoteVersion = codec.transfer(quoteVersion);
        tickMillis = codec.transfer(tickMillis);
    }
}
