package org.gridmarket.scenario;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.Operation.PublishSupply;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.pricing.SlotSupply;

/** Prepares a scenario's supply and limit rows for a cluster, which may receive them late or more than once. */
public final class ScheduledOperations {
    /** Keeps an operation below the message size limit when every slot has the maximum number of tranches. */
    private static final int MAX_SLOTS_PER_PUBLICATION = 288;

    private ScheduledOperations() {}

    /** Returns a hash of the rows of events.csv. */
    public static long hashLimitRows(Scenario scenario) {
        long hash = 0;
        for (TimedOperation entry : scenario.getTimedOperations()) {
            if (entry.operation() instanceof SetLimit limit) {
                hash = LongStream.of(
                                limit.startMillis(),
                                limit.endMillis(),
                                limit.importLimitWatts(),
                                limit.exportLimitWatts())
                        .reduce(addRowStart(hash, entry), Hashing::combine);
            }
        }
        return hash;
    }

    /** Returns a hash of the rows of supply.csv. */
    public static long hashSupplyRows(Scenario scenario) {
        long hash = 0;
        for (TimedOperation entry : scenario.getTimedOperations()) {
            if (entry.operation() instanceof PublishSupply supply) {
                hash = supply.slots().stream()
                        .flatMapToLong(slot -> slot.tranches().stream()
                                .flatMapToLong(tranche ->
                                        LongStream.of(slot.startMillis(), tranche.price(), tranche.quantityWatts())))
                        .reduce(addRowStart(hash, entry), Hashing::combine);
            }
        }
        return hash;
    }

    private static long addRowStart(long hash, TimedOperation row) {
        return Hashing.combine(
                Hashing.combine(hash, row.timeMillis()),
                Hashing.hashText(row.operation().marketId()));
    }

    /**
     * Returns the rows of {@code scenario} in order of time: supply with its issue time, and limits with their file and number.
     *
     * @param isSupplyReplaced whether the cluster has received another supply.csv since this one, which then wins at equal times
     */
    public static List<TimedOperation> listRows(Scenario scenario, boolean isSupplyReplaced) {
        long fileHash = hashLimitRows(scenario);
        List<TimedOperation> rows = new ArrayList<>();
        int limitCount = 0;
        for (TimedOperation entry : scenario.getTimedOperations()) {
            rows.add(new TimedOperation(
                    entry.timeMillis(),
                    entry.operation() instanceof SetLimit limit
                            ? limit.withRow(new FileRow(Long.hashCode(fileHash), ++limitCount))
                            : ((PublishSupply) entry.operation())
                                    .withIssueTime(Math.max(0, entry.timeMillis() - (isSupplyReplaced ? 1 : 0)))));
        }
        return rows;
    }

    /**
     * Returns the operations of {@code rows} that still have an effect from {@code slotStartMillis} on, limits first. A market
     * that received an overdue row alone would trade, or curtail, on it until the row that replaces it.
     */
    public static List<Operation.OnMarket> coalesceRows(List<TimedOperation> rows, long slotStartMillis) {
        Map<String, RangeMap<Long, SetLimit>> limitsByNodeId = new LinkedHashMap<>();
        Map<String, NavigableMap<Long, IssuedSlot>> supplyByRootId = new LinkedHashMap<>();
        for (TimedOperation row : rows) {
            if (row.operation() instanceof PublishSupply supply) {
                Map<Long, IssuedSlot> slots = supplyByRootId.computeIfAbsent(supply.marketId(), id -> new TreeMap<>());
                supply.slots()
                        .forEach(slot -> slots.put(slot.startMillis(), new IssuedSlot(supply.issuedMillis(), slot)));
            } else if (row.operation() instanceof SetLimit limit) {
                limitsByNodeId
                        .computeIfAbsent(limit.marketId(), id -> TreeRangeMap.create())
                        .put(Range.closedOpen(limit.startMillis(), limit.endMillis()), limit);
            }
        }
        List<Operation.OnMarket> operations = new ArrayList<>();
        limitsByNodeId
                .values()
                .forEach(limits -> limits.subRangeMap(Range.atLeast(slotStartMillis)).asMapOfRanges().values().stream()
                        .distinct()
                        .sorted(Comparator.comparingInt(limit -> limit.row().number()))
                        .forEach(operations::add));
        supplyByRootId.forEach((rootId, slots) -> slots.tailMap(slotStartMillis).values().stream()
                .collect(Collectors.groupingBy(
                        IssuedSlot::issuedMillis,
                        TreeMap::new,
                        Collectors.mapping(IssuedSlot::slot, Collectors.toList())))
                .forEach((issuedMillis, issued) -> Lists.partition(issued, MAX_SLOTS_PER_PUBLICATION)
                        .forEach(part -> operations.add(new PublishSupply(rootId, part, issuedMillis)))));
        return operations;
    }

    private record IssuedSlot(long issuedMillis, SlotSupply slot) {}

    /** Returns the warning for base load or supply that a later issue has kept from being applied. */
    public static String describeOutdated(Operation.Publication publication) {
        List<Long> startsMillis = publication.listStartsMillis();
        Instant first = Instant.ofEpochMilli(Collections.min(startsMillis));
        String periods = startsMillis.size() == 1
                ? first.toString()
                : startsMillis.size() + " periods that start from " + first + " to "
                        + Instant.ofEpochMilli(Collections.max(startsMillis));
        return "market '" + publication.marketId() + "': the "
                + (publication instanceof PublishSupply ? "supply" : "base load") + " of " + periods
                + " is not applied, because the market has values with a later issue time";
    }
}
