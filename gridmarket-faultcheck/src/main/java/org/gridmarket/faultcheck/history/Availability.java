package org.gridmarket.faultcheck.history;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gridmarket.client.CommandResult;
import org.gridmarket.protocol.DecodedEvent;

/** Measures, from one instant on, how long commands wait and what cut-off feeders do. Thread-safe. */
public final class Availability implements Consumer<Observation> {
    /** Above the age that a change of leader alone gives to the parent's last signal. */
    private static final long CUT_OFF_AGE_MILLIS = 3000;

    private final long startNanos = System.nanoTime();
    private final Set<String> decidingFeederIds = new HashSet<>();
    private final Map<String, Long> maxLatencyNanosByFeederId = new HashMap<>();
    private final Set<String> cutOffFeederIds = new HashSet<>();
    private long cutOffFillCount;
    private long cutOffQueuedCount;

    @Override
    public synchronized void accept(Observation observation) {
        if (observation instanceof Observation.QuoteReceived received) {
            if (received.quote().boundaryAgeMillis() > CUT_OFF_AGE_MILLIS) {
                cutOffFeederIds.add(received.quote().marketId());
            } else {
                cutOffFeederIds.remove(received.quote().marketId());
            }
        } else if (observation instanceof Observation.CommandAnswered answer
                && answer.request().intent() == Observation.Intent.NEW
                && answer.result() instanceof CommandResult.Decided decided) {
            addDecision(answer.request(), decided.event(), answer.nanos());
        }
    }

    private void addDecision(Observation.CommandSent request, DecodedEvent event, long nanos) {
        maxLatencyNanosByFeederId.merge(request.feederId(), nanos - request.nanos(), Math::max);
        if (request.nanos() - startNanos > 0) {
            decidingFeederIds.add(request.feederId());
        }
        if (cutOffFeederIds.contains(request.feederId())) {
            cutOffFillCount += QuoteCheck.hasFill(event) ? 1 : 0;
            cutOffQueuedCount += event.getQueuedWh() > 0 ? 1 : 0;
        }
    }

    /** Returns those of {@code feederIds} that have decided no command sent since the start. */
    public synchronized List<String> listSilentFeeders(Collection<String> feederIds) {
        return feederIds.stream().filter(id -> !decidingFeederIds.contains(id)).toList();
    }

    /** Returns the longest time from a command's intended send time to its decision, at any of {@code feederIds}. */
    public synchronized Duration getMaxLatency(Collection<String> feederIds) {
        return Duration.ofNanos(feederIds.stream()
                .mapToLong(id -> maxLatencyNanosByFeederId.getOrDefault(id, 0L))
                .max()
                .orElse(0));
    }

    public synchronized long getCutOffFillCount() {
        return cutOffFillCount;
    }

    public synchronized long getCutOffQueuedCount() {
        return cutOffQueuedCount;
    }
}
