package org.gridmarket.simulation.bench;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;

/** Turns the answers and events of the timed load into latencies and counts. It is not thread-safe. */
final class ArrivalRecorder {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A tenth of the latency target. */
    private static final long LATE_SEND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LoadProfile profile;
    private final List<Period> seconds;
    private final long[] values = new long[Total.values().length];
    private final long startNanos;
    private final long startMillis;

    /** Takes the start of the warm-up as a {@link System#nanoTime} and as a market time. */
    ArrivalRecorder(LoadProfile profile, long startNanos, long startMillis) {
        this.profile = profile;
        this.seconds = Period.createSeconds(profile);
        this.startNanos = startNanos;
        this.startMillis = startMillis;
        raiseMaximum(Total.MAX_START_MILLIS, startMillis + TimeUnit.SECONDS.toMillis(profile.warmUpSeconds()));
    }

    void recordAnswer(Answer answer) {
        int second = (int) (answer.dueNanos() / SECOND_NANOS);
        Period due = seconds.get(second);
        due.recordLatency(answer.receivedNanos() - answer.dueNanos());
        due.lateCommands += answer.sendLagNanos() > LATE_SEND_NANOS ? 1 : 0;
        if (second >= profile.warmUpSeconds()) {
            Total total = switch (answer.command().action()) {
                case PLACE -> Total.PLACES;
                case AMEND -> Total.AMENDMENTS;
                case CANCEL -> Total.CANCELS;
            };
            addCount(total, 1);
            raiseMaximum(Total.MAX_SEND_LAG_MICROS, TimeUnit.NANOSECONDS.toMicros(answer.sendLagNanos()));
        }
        if (answer.result() instanceof CommandResult.Decided decided) {
            recordDecision(decided.event(), second, answer.receivedNanos());
        } else {
            due.failures++;
        }
    }

    /** Counts an event if it was committed in the measured period. */
    void recordDelivery(ClientChecker.Delivery delivery) {
        DeviceEvent event = delivery.event();
        long commitMillis = event.getTimeMillis() - startMillis;
        long second = Math.floorDiv(commitMillis, 1000);
        if (second >= profile.warmUpSeconds() && second < seconds.size()) {
            addCount(Total.EVENTS, 1);
            addCount(Total.SCHEDULE_CHANGES, event.getChangeCount());
            raiseMaximum(
                    Total.MAX_EVENT_LAG_MILLIS,
                    TimeUnit.NANOSECONDS.toMillis(delivery.receivedNanos() - startNanos) - commitMillis);
        }
        addCount(Total.CURTAILMENTS, event.getType() == EventType.CURTAILED ? 1 : 0);
    }

    Measurements getMeasurements() {
        Map<Total, Long> totals = new EnumMap<>(Total.class);
        Arrays.stream(Total.values())
                .filter(total -> values[total.ordinal()] != 0)
                .forEach(total -> totals.put(total, values[total.ordinal()]));
        return new Measurements(seconds, totals, List.of());
    }

    private void recordDecision(DeviceEvent decision, int dueSecond, long receivedNanos) {
        addCount(Total.MARKET_REFUSALS, decision.getType() == EventType.REFUSED ? 1 : 0);
        raiseMaximum(Total.MAX_DECISION_TIME_MICROS, TimeUnit.NANOSECONDS.toMicros(receivedNanos));
        if (receivedNanos / SECOND_NANOS < seconds.size()) {
            seconds.get((int) (receivedNanos / SECOND_NANOS)).decisionsReceived++;
        }
        if (profile.isHerd(dueSecond) && decision.getChangeCount() > 0) {
            int fillCount = 0;
            for (int index = 0; index < decision.getChangeCount(); index++) {
                fillCount += decision.getChangeKind(index) == FillKind.FILL ? 1 : 0;
            }
            addCount(Total.HERD_CHANGES, 1);
            addCount(Total.HERD_MOVES, fillCount > 0 && fillCount < decision.getChangeCount() ? 1 : 0);
        }
    }

    private void addCount(Total total, long count) {
        values[total.ordinal()] += count;
    }

    private void raiseMaximum(Total total, long value) {
        values[total.ordinal()] = Math.max(values[total.ordinal()], value);
    }
}
