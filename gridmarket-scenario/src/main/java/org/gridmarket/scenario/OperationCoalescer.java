package org.gridmarket.scenario;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.Operation.PublishSupply;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.pricing.SlotSupply;

/**
 * Reduces supply publications and limit events to their net effect. Overdue operations must not be sent one by one: a
 * market that already has the later one would trade, or curtail, on the superseded one in between.
 */
public final class OperationCoalescer {
    /** Keeps an operation below the message size limit when every slot has the maximum number of tranches. */
    private static final int MAX_SLOTS_PER_PUBLICATION = 288;

    private final Map<String, NavigableMap<Long, SlotSupply>> supplyByRootId = new LinkedHashMap<>();
    private final Map<String, RangeMap<Long, SetLimit>> limitsByNodeId = new LinkedHashMap<>();

    /** Adds an operation, which supersedes the earlier ones where they overlap. */
    public void addOperation(Operation operation) {
        if (operation instanceof PublishSupply publication) {
            Map<Long, SlotSupply> slots = supplyByRootId.computeIfAbsent(publication.marketId(), id -> new TreeMap<>());
            publication.slots().forEach(slot -> slots.put(slot.startMillis(), slot));
        } else if (operation instanceof SetLimit limit) {
            limitsByNodeId
                    .computeIfAbsent(limit.marketId(), id -> TreeRangeMap.create())
                    .put(Range.closedOpen(limit.startMillis(), limit.endMillis()), limit);
        }
    }

    /** Returns operations that do not overlap, limits first, without those that end by {@code slotStartMillis}. */
    public List<Operation.OnMarket> listOperations(long slotStartMillis) {
        List<Operation.OnMarket> operations = new ArrayList<>();
        limitsByNodeId.forEach((nodeId, limits) -> limits.asMapOfRanges().forEach((range, limit) -> {
            if (range.upperEndpoint() > slotStartMillis) {
                operations.add(new SetLimit(
                        nodeId,
                        range.lowerEndpoint(),
                        range.upperEndpoint(),
                        limit.importLimitWatts(),
                        limit.exportLimitWatts(),
                        /* replace= */ true));
            }
        }));
        supplyByRootId.forEach((rootId, slots) -> {
            List<SlotSupply> remainingSlots =
                    List.copyOf(slots.tailMap(slotStartMillis).values());
            Lists.partition(remainingSlots, MAX_SLOTS_PER_PUBLICATION)
                    .forEach(part -> operations.add(new PublishSupply(rootId, part)));
        });
        return operations;
    }
}
