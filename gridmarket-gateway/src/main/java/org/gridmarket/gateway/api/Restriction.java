package org.gridmarket.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.gridmarket.core.network.Direction;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;
import org.gridmarket.protocol.v1.ViewProto.ScheduledLimit;

/**
 * A period in which an operator's change has lowered one market's capacity in one direction.
 *
 * @param watts the limit, rating or margin that the change has set
 * @param reductionWatts by how much that lowered the capacity when it was set
 */
record Restriction(ChangeRecord change, long startMillis, long endMillis, long watts, long reductionWatts) {
    /** Lists the limits of {@code changes}, which are in the order of time, until their end or removal. A raise is no restriction. */
    static List<Restriction> listLimits(List<ChangeRecord> changes, Direction direction) {
        List<Restriction> limits = new ArrayList<>();
        for (ChangeRecord change : changes) {
            List<ChangeRecord> additions = new ArrayList<>();
            for (int index = 0; index < limits.size(); index++) {
                Restriction limit = limits.get(index);
                if (limit.endMillis > change.getTimeMillis()
                        && !listParts(change.getOldValue(), limit.change.getSubject(), direction)
                                .isEmpty()) {
                    limits.set(index, limit.withEnd(change.getTimeMillis()));
                    additions.add(limit.change);
                }
            }
            if (change.getAction() == ChangeRecord.Action.ADD_LIMIT) {
                additions.removeIf(addition -> addition.getSubject().equals(change.getSubject()));
                additions.add(change);
            }
            // The new value has what remains of each limit that the change has shortened.
            additions.stream().distinct().forEach(addition -> addParts(limits, addition, change, direction));
        }
        return limits;
    }

    private static void addParts(
            List<Restriction> limits, ChangeRecord addition, ChangeRecord change, Direction direction) {
        long oldWatts = getLimitWatts(addition.getOldValue(), direction);
        if (getLimitWatts(addition.getNewValue(), direction) <= oldWatts) {
            for (ScheduledLimit part : listParts(change.getNewValue(), addition.getSubject(), direction)) {
                limits.add(new Restriction(
                        addition,
                        Math.max(part.getStartMillis(), change.getTimeMillis()),
                        part.getEndMillis(),
                        part.getWatts(),
                        Math.max(0, oldWatts - part.getWatts())));
            }
        }
    }

    static List<Restriction> listRatings(List<ChangeRecord> changes, Direction direction) {
        return listSettings(changes, ChangeRecord.Action.SET_RATING, value -> getLimitWatts(value, direction), -1);
    }

    static List<Restriction> listMargins(List<ChangeRecord> changes) {
        return listSettings(changes, ChangeRecord.Action.SET_MARGIN, ChangeValue::getMarginWatts, 1);
    }

    /**
     * A setting restricts until a later change sets a stricter value or undoes all of it.
     *
     * @param sign 1 if a higher value lowers the capacity, and otherwise -1
     */
    private static List<Restriction> listSettings(
            List<ChangeRecord> changes, ChangeRecord.Action action, ToLongFunction<ChangeValue> getWatts, int sign) {
        List<Restriction> settings = new ArrayList<>();
        ChangeRecord cause = null;
        for (ChangeRecord change :
                changes.stream().filter(other -> other.getAction() == action).toList()) {
            if (cause != null) {
                settings.add(settings.remove(settings.size() - 1).withEnd(change.getTimeMillis()));
            }
            long watts = getWatts.applyAsLong(change.getNewValue());
            cause = sign * (watts - getWatts.applyAsLong(change.getOldValue())) > 0 ? change : cause;
            long reductionWatts = cause == null ? 0 : sign * (watts - getWatts.applyAsLong(cause.getOldValue()));
            if (cause != null && reductionWatts > 0) {
                settings.add(new Restriction(cause, change.getTimeMillis(), Long.MAX_VALUE, watts, reductionWatts));
            } else {
                cause = null;
            }
        }
        return settings;
    }

    private static long getLimitWatts(ChangeValue value, Direction direction) {
        return direction == Direction.IMPORT ? value.getImportLimitWatts() : value.getExportLimitWatts();
    }

    private static List<ScheduledLimit> listParts(ChangeValue value, String limitId, Direction direction) {
        return value.getLimitsList().stream()
                .filter(part ->
                        part.getLimitId().equals(limitId) && part.getIsExport() == (direction == Direction.EXPORT))
                .toList();
    }

    private Restriction withEnd(long newEndMillis) {
        return new Restriction(change, startMillis, newEndMillis, watts, reductionWatts);
    }

    long computeOverlapMillis(long fromMillis, long toMillis) {
        return Math.max(0, Math.min(endMillis, toMillis) - Math.max(startMillis, fromMillis));
    }
}
