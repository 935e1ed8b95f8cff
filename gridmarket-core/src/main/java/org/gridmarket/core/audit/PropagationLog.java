package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.view.MarketOverview;

/**
 * Samples of whether one shard's markets are <i>synchronized</i>: connected, and without a pending change. They bound the market
 * time in which a change of supply or base load reaches the shard, at any clock speed.
 */
final class PropagationLog {
    private static final int TICKS_PER_SAMPLE = 2000 / MarketShard.TICK_MILLIS;

    /** This many samples span more real time than a market needs to notice a lost link, and than a relief lease. */
    private static final int SAMPLES_PER_PROPAGATION = 5;

    private final LongArrayList sampleMillis = new LongArrayList();
    private final BitSet unsynchronizedSamples = new BitSet();
    private final BitSet cutOffSamples = new BitSet();

    /** The samples that follow a change of capacity, which can be effective before any of them shows it as pending. */
    private final BitSet changedSamples = new BitSet();

    private long tickCount;

    /** A round that locked before the change can sell after the next sample, so two are marked. */
    void addCapacityChange() {
        changedSamples.set(sampleMillis.size(), sampleMillis.size() + 2);
    }

    /** Counts a tick, and returns whether it is due for a sample. */
    boolean countTick() {
        return tickCount++ % TICKS_PER_SAMPLE == 0;
    }

    void addSample(long marketMillis, List<MarketOverview> markets) {
        boolean cutOff = markets.stream().anyMatch(PropagationLog::isCutOff);
        cutOffSamples.set(sampleMillis.size(), cutOff);
        unsynchronizedSamples.set(
                sampleMillis.size(),
                cutOff
                        || markets.stream()
                                .anyMatch(market -> market.changeStatus().isPending()));
        sampleMillis.add(marketMillis);
    }

    private static boolean isCutOff(MarketOverview market) {
        return market.cutOff() || !market.changeStatus().unreachableChildIds().isEmpty();
    }

    boolean isEmpty() {
        return sampleMillis.isEmpty();
    }

    /** Returns the market time by which the shard has exchanged what was due at {@code millis}, or {@link Long#MAX_VALUE}. */
    long findSynchronizedMillis(long millis) {
        return findPropagatedMillis(millis, unsynchronizedSamples);
    }

    /** As {@link #findSynchronizedMillis}, for a message that no pending change delays. */
    long findConnectedMillis(long millis) {
        return findPropagatedMillis(millis, cutOffSamples);
    }

    private long findPropagatedMillis(long millis, BitSet blockedSamples) {
        int index = findSampleAfter(millis);
        for (int next = blockedSamples.nextSetBit(index);
                next >= 0 && next < index + SAMPLES_PER_PROPAGATION;
                next = blockedSamples.nextSetBit(index)) {
            index = next + 1;
        }
        return getSampleMillis(index + SAMPLES_PER_PROPAGATION - 1);
    }

    /** Returns whether a market was cut off or had a new or pending change from {@code fromMillis} until soon after {@code toMillis}. */
    boolean hasUnsynchronizedSample(long fromMillis, long toMillis) {
        int start = findSampleAfter(fromMillis);
        int end = findSampleAfter(toMillis) + SAMPLES_PER_PROPAGATION;
        return !unsynchronizedSamples.get(start, end).isEmpty()
                || !changedSamples.get(start, end).isEmpty();
    }

    /** Returns the market time that the shard had at least 2 s of real time before {@code millis}, which exceeds any clock skew. */
    long findEarlierMillis(long millis) {
        int index = findSampleAfter(millis) - 2;
        return index < 0 ? 0 : sampleMillis.getLong(index);
    }

    private long getSampleMillis(int index) {
        return index < sampleMillis.size() ? sampleMillis.getLong(index) : Long.MAX_VALUE;
    }

    private int findSampleAfter(long millis) {
        int low = 0;
        for (int high = sampleMillis.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (sampleMillis.getLong(middle) > millis) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
