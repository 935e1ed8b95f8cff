package org.gridmarket.faultcheck.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The end of each market's latest move. Thread-safe. */
public final class MovePeriods implements Consumer<Observation> {
    private final Set<String> movingIds = new HashSet<>();
    private final Map<String, Long> endNanosByMarketId = new HashMap<>();

    @Override
    public synchronized void accept(Observation observation) {
        if (observation instanceof Observation.MoveRequested request) {
            movingIds.add(request.marketId());
        } else if (observation instanceof Observation.MoveEnded end) {
            movingIds.remove(end.marketId());
            endNanosByMarketId.put(end.marketId(), System.nanoTime());
        }
    }

    /** Returns those of {@code marketIds} that have been in no move since {@code nanos}. */
    public synchronized List<String> listUnmovedMarkets(List<String> marketIds, long nanos) {
        return marketIds.stream()
                .filter(id -> !movingIds.contains(id) && endNanosByMarketId.getOrDefault(id, nanos) - nanos <= 0)
                .toList();
    }
}
