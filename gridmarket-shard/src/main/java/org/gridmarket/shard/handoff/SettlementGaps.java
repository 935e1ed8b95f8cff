package org.gridmarket.shard.handoff;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.SettlementGap;

/** The periods whose settlement lacks trades that a forced recovery lost from this shard, and that their markets still hold. */
public final class SettlementGaps {
    private final List<SettlementGap> gaps;

    SettlementGaps(HandoffState state) {
        gaps = new ArrayList<>(state.getSettlementGapsList());
    }

    /** Describes a gap that overlaps {@code [fromMillis, toMillis)}, if there is one. */
    public Optional<String> describeGap(long fromMillis, long toMillis) {
        return gaps.stream()
                .filter(gap -> gap.getFromMillis() < toMillis && fromMillis < gap.getToMillis())
                .findFirst()
                .map(gap -> "the settlement from " + Instant.ofEpochMilli(gap.getFromMillis()) + " to "
                        + Instant.ofEpochMilli(gap.getToMillis())
                        + " is incomplete, because a forced recovery lost postings of market '"
                        + gap.getMarketId() + "'");
    }

    /** Returns the first time from {@code fromMillis} on that is in a gap, or {@link Long#MAX_VALUE}. */
    public long findNextGapMillis(long fromMillis) {
        return gaps.stream()
                .filter(gap -> fromMillis < gap.getToMillis())
                .mapToLong(gap -> Math.max(fromMillis, gap.getFromMillis()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void addGap(String marketId, long fromMillis, long toMillis) {
        gaps.add(SettlementGap.newBuilder()
                .setMarketId(marketId)
                .setFromMillis(fromMillis)
                .setToMillis(toMillis)
                .build());
    }

    List<SettlementGap> listGaps() {
        return List.copyOf(gaps);
    }
}
