package org.gridmarket.core.time;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.state.Codec;

/**
 * The two clocks of a shard and its quote versions, all taken from log stamps.
 *
 * <p>Market time selects slots. Real time ages quotes and summaries: it follows the leader's monotonic clock, and jumps
 * forward at a change of leader, because nobody measured the gap.
 */
public final class ShardClock {
    public static final int TICK_MILLIS = InputBounds.TICK_MILLIS;
    public static final int MAX_QUOTE_AGE_MILLIS = 1000;

    /** How many consecutive quote versions can be valid at once. */
    public static final int VALID_QUOTE_COUNT = MAX_QUOTE_AGE_MILLIS / TICK_MILLIS + 1;

    /** Longer than the life of a quote or a summary. */
    private static final int UNKNOWN_GAP_MILLIS = 2000;

    /** Exceeds every version of the releases before rules version 4, which derived them from market time. */
    private static final long FIRST_RECOVERY_VERSION = 1L << 57;

    /** More than a counter issues in years. It is odd, because stamps keep only the low 32 bits of a version. */
    private static final long VERSIONS_PER_EPOCH = (1L << 32) + 1_000_000_007;

    /** Covers the lost versions of a counter that is already in the latest epoch. */
    private static final long MIN_SKIPPED_VERSIONS = 1 << 25;

    private long term = Long.MIN_VALUE;
    private long marketMillis;
    private long realMillis;
    private long realOffsetMillis;
    private long stalledMillis;

    /** The real time after the last jump, and the sum of the jumps that have followed each other within {@link #UNKNOWN_GAP_MILLIS}. */
    private long jumpEndMillis;

    private long jumpedMillis;

    private long quoteVersion;
    private int recoveryEpoch;

    /** The real times of the latest ticks, newest first. */
    private long[] tickMillis = new long[VALID_QUOTE_COUNT];

    public void advance(long newTerm, long newMarketMillis, long monotonicMillis) {
        if (newTerm != term) {
            term = newTerm;
            recordJump(UNKNOWN_GAP_MILLIS);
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
        recordJump(jumpMillis);
        realMillis += jumpMillis;
        realOffsetMillis += jumpMillis;
        marketMillis = Math.max(marketMillis, source.marketMillis);
        stalledMillis = Math.max(stalledMillis, source.stalledMillis);
        quoteVersion = Math.max(quoteVersion, source.quoteVersion);
        recoveryEpoch = Math.max(recoveryEpoch, source.recoveryEpoch);
    }

    private void recordJump(long jumpMillis) {
        jumpedMillis = getRecentJumpMillis() + jumpMillis;
        jumpEndMillis = realMillis + jumpMillis;
    }

    public long getMillisSinceJump() {
        return realMillis - jumpEndMillis;
    }

    /** Returns how much of the last moments' real time was not measured. It is 0 once peers have had the time to send again. */
    public long getRecentJumpMillis() {
        return getMillisSinceJump() < UNKNOWN_GAP_MILLIS ? jumpedMillis : 0;
    }

    /** Skips the versions that lost log entries may have issued. The term must be new, so that no quote is valid. */
    public void beginRecovery(int epoch) {
        raiseRecoveryEpoch(epoch);
        // Market time exceeds any count of lost quotes, and differs between two restores of one backup, which share an
        // epoch.
        quoteVersion += marketMillis;
    }

    public void raiseRecoveryEpoch(int epoch) {
        recoveryEpoch = Math.max(recoveryEpoch, epoch);
    }

    /** Returns the latest epoch that the shard knows of, its own or another shard's, or 0. */
    public int getRecoveryEpoch() {
        return recoveryEpoch;
    }

    /**
     * Returns the value at which a counter that peers compare continues from {@code version} after a recovery. It exceeds the values of
     * every earlier epoch, also of one whose entries were lost.
     */
    public long computeRecoveryVersion(long version) {
        return Math.max(version + MIN_SKIPPED_VERSIONS, FIRST_RECOVERY_VERSION + recoveryEpoch * VERSIONS_PER_EPOCH);
    }

    /** Returns the least value of {@link #computeRecoveryVersion} in any later recovery. No such counter has reached it yet. */
    public long computeNextEpochVersion() {
        return FIRST_RECOVERY_VERSION + (recoveryEpoch + 1L) * VERSIONS_PER_EPOCH;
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

    public void readOrWriteFields(Codec codec) {
        term = codec.readOrWriteField(term);
        marketMillis = codec.readOrWriteField(marketMillis);
        realMillis = codec.readOrWriteField(realMillis);
        realOffsetMillis = codec.readOrWriteField(realOffsetMillis);
        stalledMillis = codec.readOrWriteField(stalledMillis);

        quoteVersion = codec.readOrWriteField(quoteVersion);
        tickMillis = codec.readOrWriteField(tickMillis);
        if (codec.hasFieldsOf(4)) {
            recoveryEpoch = codec.readOrWriteField(recoveryEpoch);
        }
        if (codec.hasFieldsOf(5)) {
            jumpEndMillis = codec.readOrWriteField(jumpEndMillis);
            jumpedMillis = codec.readOrWriteField(jumpedMillis);
        }
    }
}
