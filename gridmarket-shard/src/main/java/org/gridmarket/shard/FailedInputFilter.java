package org.gridmarket.shard;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.v1.log.SnapshotHeader;

/**
 * Numbers the inputs of an entry, and withholds those that made the engine throw. A skipped command or operation is also
 * quarantined, as replicated state, so that a client's retry is refused and causes no second rebuild. The
 * quarantine ends with the rules version, because a later engine may have corrected the defect.
 */
final class FailedInputFilter {
    static final String QUARANTINE_MESSAGE = "the input caused an internal error in the market, and was not applied";

    private static final int MAX_QUARANTINED_COUNT = 4096;

    private final SkippedInputs skippedInputs;
    private final Set<Long> quarantinedFingerprints = new LinkedHashSet<>();
    private BitSet skippedSteps = new BitSet();
    private int step;
    private int droppedCount;

    FailedInputFilter(SkippedInputs skippedInputs, SnapshotHeader header) {
        this.skippedInputs = skippedInputs;
        if (header.getQuarantineRulesVersion() == MarketShard.RULES_VERSION) {
            quarantinedFingerprints.addAll(header.getQuarantinedFingerprintsList());
            droppedCount = header.getDroppedInputCount();
        }
    }

    void startEntry(long index) {
        skippedSteps = skippedInputs.getSteps(index);
        step = -1;
    }

    /** Moves to the entry's next input, and returns whether to apply it. */
    boolean admitNext() {
        boolean isSkipped = skippedSteps.get(++step);
        droppedCount += isSkipped ? 1 : 0;
        return !isSkipped;
    }

    /** Moves to the entry's next input, which a client may send again, and returns whether to apply it. */
    <T> boolean admitNext(T input, ToLongFunction<T> fingerprintFunction) {
        if (admitNext()) {
            return quarantinedFingerprints.isEmpty()
                    || !quarantinedFingerprints.contains(fingerprintFunction.applyAsLong(input));
        }
        quarantinedFingerprints.add(fingerprintFunction.applyAsLong(input));
        if (quarantinedFingerprints.size() > MAX_QUARANTINED_COUNT) {
            quarantinedFingerprints.remove(quarantinedFingerprints.iterator().next());
        }
        return false;
    }

    /** Returns how many inputs have been skipped under the present rules, without refused retries. */
    int getDroppedCount() {
        return droppedCount;
    }

    int getStep() {
        return step;
    }

    SnapshotHeader.Builder addToSnapshotHeader(SnapshotHeader.Builder header) {
        return header.addAllQuarantinedFingerprints(quarantinedFingerprints)
                .setQuarantineRulesVersion(MarketShard.RULES_VERSION)
                .setDroppedInputCount(droppedCount)
                .setSkippedInputs(skippedInputs.toList());
    }
}
