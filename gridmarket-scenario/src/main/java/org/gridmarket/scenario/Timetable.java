package org.gridmarket.scenario;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.Operation.PublishSupply;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;

/** The net effect of a scenario's due supply and limit rows, with the time of the row from which each value comes. */
public final class Timetable {
    private final OperationCoalescer coalescer = new OperationCoalescer();
    private final Map<Slot, Long> supplyTimesMillis = new HashMap<>();
    private final Map<String, RangeMap<Long, Long>> limitTimesMillisByNodeId = new HashMap<>();

    private record Slot(String rootId, long startMillis) {}

    /** @param entries in order of time */
    public Timetable(List<TimedOperation> entries) {
        for (TimedOperation entry : entries) {
            coalescer.addOperation(entry.operation());
            if (entry.operation() instanceof PublishSupply supply) {
                supply.slots()
                        .forEach(slot -> supplyTimesMillis.put(
                                new Slot(supply.marketId(), slot.startMillis()), entry.timeMillis()));
            } else if (entry.operation() instanceof SetLimit limit) {
                getLimitTimes(limit).put(Range.closedOpen(limit.startMillis(), limit.endMillis()), entry.timeMillis());
            }
        }
    }

    /** See {@link OperationCoalescer#listOperations}. */
    public List<Operation.OnMarket> listOperations(long slotStartMillis) {
        return coalescer.listOperations(slotStartMillis);
    }

    /** Returns the time of the earliest row in a listed operation or in a part of one, and 0 for an operation without rows. */
    public long findTimeMillis(Operation.OnMarket operation) {
        if (operation instanceof PublishSupply supply) {
            return supply.slots().stream()
                    .mapToLong(
                            slot -> supplyTimesMillis.getOrDefault(new Slot(supply.marketId(), slot.startMillis()), 0L))
                    .min()
                    .orElse(0);
        }
        return operation instanceof SetLimit limit
                ? Objects.requireNonNullElse(getLimitTimes(limit).get(limit.startMillis()), 0L)
                : 0;
    }

    /** Returns the warning for supply, base load, one direction of a limit or a margin that a later change has kept from being applied. */
    public static String describeOmission(Operation.OnMarket operation) {
        String value = "the margin";
        if (operation instanceof PublishSupply supply) {
            value = "the supply of "
                    + describeStarts(
                            supply.slots().stream().map(SlotSupply::startMillis).toList());
        } else if (operation instanceof Operation.SetBaseLoad forecast) {
            value = "the base load of "
                    + describeStarts(
                            forecast.loads().stream().map(BaseLoad::startMillis).toList());
        } else if (operation instanceof SetLimit limit) {
            String direction = limit.importLimitWatts() == ScheduledLimit.UNCHANGED ? "export" : "import";
            value = "the " + direction + " limit from " + Instant.ofEpochMilli(limit.startMillis()) + " to "
                    + Instant.ofEpochMilli(limit.endMillis());
        }
        return "market '" + operation.marketId() + "': " + value
                + " is not applied, because it has been changed since the row's time, or may have been before an upgrade";
    }

    private static String describeStarts(List<Long> startsMillis) {
        Instant first = Instant.ofEpochMilli(Collections.min(startsMillis));
        return startsMillis.size() == 1
                ? first.toString()
                : startsMillis.size() + " periods that start from " + first + " to "
                        + Instant.ofEpochMilli(Collections.max(startsMillis));
    }

    private RangeMap<Long, Long> getLimitTimes(SetLimit limit) {
        return limitTimesMillisByNodeId.computeIfAbsent(limit.marketId(), id -> TreeRangeMap.create());
    }
}
