package org.gridmarket.shard.handoff;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Optional;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.ViewProto;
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

    /** Selects the stays that can close the gaps of one recovery, if there are any. */
    public Optional<StaySelection> selectMissingStays() {
        return gaps.stream()
                .filter(SettlementGap::hasSelection)
                .findFirst()
                .map(first -> first.getSelection().toBuilder()
                        .addAllStays(gaps.stream()
                                .filter(gap ->
                                        gap.hasSelection() && gap.getSelection().equals(first.getSelection()))
                                .map(SettlementGaps::createKey)
                                .toList())
                        .build());
    }

    void addGap(SettlementGap gap) {
        gaps.add(gap);
    }

    /** Removes the gaps whose rows {@code stays} have, and returns the postings that they lacked. */
    List<ViewProto.SettlementRow> closeGaps(List<LostStay> stays) {
        Map<LostStay, LostStay> staysByKey = new HashMap<>();
        stays.forEach(
                stay -> staysByKey.put(MarketHistories.createKey(stay.getMarketId(), stay.getDepartureMoveId()), stay));
        List<ViewProto.SettlementRow> rows = new ArrayList<>();
        for (ListIterator<SettlementGap> iterator = gaps.listIterator(); iterator.hasNext(); ) {
            SettlementGap gap = iterator.next();
            LostStay stay = staysByKey.get(createKey(gap));
            if (stay == null || stay.getOmitsRows() || !gap.hasSelection()) {
                continue;
            }
            if (gap.hasKnownRows() ? stay.hasDepartureRows() : stay.hasPostingRows()) {
                rows.addAll(SettlementAdjustments.computeDifference(
                        MarketHistories.parseRows(gap.hasKnownRows() ? stay.getDepartureRows() : stay.getPostingRows()),
                        MarketHistories.parseRows(gap.getKnownRows())));
                iterator.remove();
            } else {
                iterator.set(gap.toBuilder().clearSelection().clearKnownRows().build());
            }
        }
        return rows;
    }

    private static LostStay createKey(SettlementGap gap) {
        return MarketHistories.createKey(gap.getMarketId(), gap.getDepartureMoveId());
    }

    List<SettlementGap> listGaps() {
        return List.copyOf(gaps);
    }
}
