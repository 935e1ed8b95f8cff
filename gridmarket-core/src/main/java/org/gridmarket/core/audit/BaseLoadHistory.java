package org.gridmarket.core.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.gridmarket.core.network.BaseLoad;

/** The forecasts that one market received, from which it derives the base load that counts toward the energy price. */
final class BaseLoadHistory {
    /** The time of a change that precedes the opening of its tree. */
    static final long SETUP_MILLIS = Long.MIN_VALUE;

    private static final long RETENTION_MILLIS = 7 * 48 * BaseLoad.PERIOD_MILLIS;

    /** Receives the changes of a half hour's base load in the order of their time. */
    interface ChangeConsumer {
        void accept(long periodMillis, long changeMillis, long deltaWatts);
    }

    private record Update(List<BaseLoad> loads, long marketMillis, boolean precedesOpening) {}

    private final List<Update> updates = new ArrayList<>();

    /** Whether the market joined a tree that was already trading. */
    private boolean joined;

    /** @param marketMillis 0 if the update precedes the retained log */
    void addUpdate(List<BaseLoad> loads, long marketMillis, boolean precedesOpening) {
        if (!loads.isEmpty()) {
            updates.add(new Update(loads, marketMillis, precedesOpening));
        }
    }

    /** Sets the base load to 0 W for all time. It is the market's last update, and the only one without loads. */
    void addRetirement(long marketMillis) {
        updates.add(new Update(List.of(), marketMillis, false));
    }

    void markJoined() {
        joined = true;
    }

    void addAll(BaseLoadHistory other) {
        updates.addAll(other.updates);
        updates.sort(Comparator.comparingLong(update -> update.precedesOpening ? SETUP_MILLIS : update.marketMillis));
        joined |= other.joined;
    }

    /** Passes on each change of the half hours in {@code periodsMillis}. One without a forecast has the highest retained load. */
    void forEachChange(NavigableSet<Long> periodsMillis, ChangeConsumer consumer) {
        NavigableMap<Long, Long> wattsByPeriod = new TreeMap<>();
        long gapWatts = 0;
        for (Update update : updates) {
            long changeMillis = update.precedesOpening && !joined ? SETUP_MILLIS : update.marketMillis;
            List<BaseLoad> loads = update.loads.isEmpty()
                    ? wattsByPeriod.keySet().stream()
                            .map(millis -> new BaseLoad(millis, 0))
                            .toList()
                    : update.loads;
            for (BaseLoad load : loads) {
                Long oldWatts = wattsByPeriod.put(load.startMillis(), (long) load.watts());
                long deltaWatts = load.watts() - (oldWatts == null ? gapWatts : oldWatts);
                if (deltaWatts != 0 && periodsMillis.contains(load.startMillis())) {
                    consumer.accept(load.startMillis(), changeMillis, deltaWatts);
                }
            }
            long deltaWatts = (update.loads.isEmpty() ? 0 : computeGapWatts(wattsByPeriod, update)) - gapWatts;
            gapWatts += deltaWatts;
            if (deltaWatts != 0) {
                periodsMillis.tailSet(update.marketMillis - 2 * BaseLoad.PERIOD_MILLIS).stream()
                        .filter(periodMillis -> !wattsByPeriod.containsKey(periodMillis))
                        .forEach(periodMillis -> consumer.accept(periodMillis, changeMillis, deltaWatts));
            }
        }
    }

    /** Returns whether an update after the setup published the half hour from {@code periodMillis}, or left it as a gap. */
    boolean mayHaveChanged(long periodMillis) {
        boolean published = false;
        for (Update update : updates) {
            boolean publishes = update.loads.isEmpty()
                    || update.loads.stream().anyMatch(load -> load.startMillis() == periodMillis);
            if ((publishes || !published) && (joined || !update.precedesOpening)) {
                return true;
            }
            published |= publishes;
        }
        return false;
    }

    private static long computeGapWatts(NavigableMap<Long, Long> wattsByPeriod, Update update) {
        long nowMillis = update.marketMillis > 0
                ? update.marketMillis - update.marketMillis % BaseLoad.PERIOD_MILLIS
                : update.loads.get(0).startMillis();
        long endMillis = wattsByPeriod.lastKey() + BaseLoad.PERIOD_MILLIS;
        return wattsByPeriod.tailMap(Math.min(nowMillis, endMillis) - RETENTION_MILLIS).values().stream()
                .reduce(0L, Math::max);
    }
}
