package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;

/**
 * Checks sequences, decisions, quote ages and the form of schedule changes. It must receive each device's events from
 * the first, unless {@link #acceptExpiry} was called. It is not thread-safe.
 */
public final class EventAudit {
    public static final int MAX_QUOTE_AGE_MILLIS = 1000;

    private static final long MILLIS_PER_HOUR = 3_600_000;
    private static final long UNKNOWN_SEQUENCE = -1;

    private final Violations violations;
    private final Map<String, Sequences> sequencesByDeviceId = new HashMap<>();
    private final Map<String, Sequences> copiesByDeviceId = new HashMap<>();
    private final Set<String> feederIdsWithoutCopies = new HashSet<>();
    private boolean hasExpiredEvents;
    private long eventCount;
    private long decisionCount;
    private int maxQuoteAgeMillis;

    private static final class Sequences {
        long lastEvent;
        long lastCommand;
        long feederHash;
        long digest;

        void advance(DeviceEvent event) {
            if (lastEvent == 0) {
                feederHash = Hashing.hashText(event.getFeederId());
                digest = Hashing.hashText(event.getDeviceId());
            }
            Command command = event.getCommand();
            lastEvent = event.getSequence();
            lastCommand = command == null ? lastCommand : command.sequence();
            digest = Hashing.combine(Hashing.combine(digest, lastEvent), lastCommand);
            digest = Hashing.combine(Hashing.combine(digest, event.getTimeMillis()), event.getFilledWh());
            for (int index = 0; index < event.getChangeCount(); index++) {
                digest = Hashing.combine(digest, event.getChangeAmount(index));
            }
        }
    }

    public EventAudit(Violations violations) {
        this.violations = violations;
    }

    public void accept(DeviceEvent event) {
        eventCount++;
        Sequences sequences = sequencesByDeviceId.computeIfAbsent(event.getDeviceId(), id -> new Sequences());
        if (sequences.lastEvent == 0
                && event.getSequence() > 1
                && (hasExpiredEvents || feederIdsWithoutCopies.contains(event.getFeederId()))) {
            sequences.lastCommand = UNKNOWN_SEQUENCE;
        } else if (event.getSequence() != sequences.lastEvent + 1) {
            report(Check.EVENT_SEQUENCE, event, "follows event " + sequences.lastEvent);
        }
        checkDecision(event, sequences);
        sequences.advance(event);
        for (int index = 0; index < event.getChangeCount(); index++) {
            checkChange(event, index);
        }
    }

    /** Declares that old events are missing. A device's sequences then start at its first event here, or after a move. */
    public void acceptExpiry() {
        hasExpiredEvents = true;
    }

    /** As {@link #acceptExpiry}, for feeders whose copied events a forced recovery has lost, until they next arrive. */
    public void acceptLostCopies(List<String> feederIds) {
        sequencesByDeviceId.values().removeIf(createFeederFilter(feederIds));
        feederIdsWithoutCopies.addAll(feederIds);
    }

    public boolean hasExpiredEvents() {
        return hasExpiredEvents;
    }

    /** Receives a copy of an event from another shard. A device's first event discards its earlier copies. */
    public void acceptCopy(DeviceEvent event) {
        if (event.getSequence() == 1) {
            copiesByDeviceId.remove(event.getDeviceId());
        }
        copiesByDeviceId
                .computeIfAbsent(event.getDeviceId(), id -> new Sequences())
                .advance(event);
    }

    /** Continues the devices of {@code feederIds}, which have moved here, from their copied events. */
    public void adoptCopies(List<String> feederIds) {
        Predicate<Sequences> filter = createFeederFilter(feederIds);
        feederIds.forEach(feederIdsWithoutCopies::remove);
        sequencesByDeviceId.values().removeIf(filter);
        copiesByDeviceId.values().removeIf(filter.negate());
        if (!hasExpiredEvents) {
            sequencesByDeviceId.putAll(copiesByDeviceId);
        }
        copiesByDeviceId.clear();
    }

    /** Returns a hash of the sequences, times, energies and amounts of all events of {@code feederIds}. */
    public long computeDigest(List<String> feederIds) {
        return sequencesByDeviceId.values().stream()
                .filter(createFeederFilter(feederIds))
                .mapToLong(sequences -> sequences.digest)
                .sum();
    }

    private static Predicate<Sequences> createFeederFilter(List<String> feederIds) {
        LongSet hashes = LongOpenHashSet.toSet(feederIds.stream().mapToLong(Hashing::hashText));
        return sequences -> hashes.contains(sequences.feederHash);
    }

    public long getEventCount() {
        return eventCount;
    }

    public long getDecisionCount() {
        return decisionCount;
    }

    /** Returns the age of the oldest quote on which a fill executed. */
    public int getMaxQuoteAgeMillis() {
        return maxQuoteAgeMillis;
    }

    private void checkDecision(DeviceEvent event, Sequences sequences) {
        Command command = event.getCommand();
        boolean isDecision = switch (event.getType()) {
            case ACCEPTED, AMENDED, CANCELLED, REFUSED -> true;
            default -> false;
        };
        if (isDecision != (command != null)) {
            report(Check.ONE_DECISION, event, "has type " + event.getType() + " and command " + command);
        }
        if (command == null) {
            return;
        }
        decisionCount++;
        if (sequences.lastCommand != UNKNOWN_SEQUENCE && command.sequence() != sequences.lastCommand + 1) {
            report(
                    Check.ONE_DECISION,
                    event,
                    "decides command " + command.sequence() + " after command " + sequences.lastCommand);
        }
    }

    private void checkChange(DeviceEvent event, int index) {
        long startMillis = event.getChangeStartMillis(index);
        long durationMillis = event.getChangeEndMillis(index) - startMillis;
        if (startMillis < event.getTimeMillis() || durationMillis <= 0) {
            report(
                    Check.SCHEDULE,
                    event,
                    "changes " + durationMillis + " ms from " + Instant.ofEpochMilli(startMillis));
        }
        if (index > 0
                && event.getChangeKind(index - 1) == event.getChangeKind(index)
                && event.getChangeStartMillis(index - 1) == startMillis
                && event.getChangeEndMillis(index - 1) == event.getChangeEndMillis(index)) {
            report(Check.SCHEDULE, event, "changes the interval from " + Instant.ofEpochMilli(startMillis) + " twice");
        }
        long powerWatts = event.getChangePowerWatts(index);
        long energyWh = event.getChangeEnergyWh(index);
        if (Math.abs(powerWatts * durationMillis - energyWh * MILLIS_PER_HOUR) > MILLIS_PER_HOUR) {
            report(
                    Check.SCHEDULE,
                    event,
                    "has " + energyWh + " Wh for " + powerWatts + " W over " + durationMillis + " ms");
        }
        if (event.getChangeKind(index) == FillKind.FILL) {
            int ageMillis = event.getQuoteAgeMillis();
            maxQuoteAgeMillis = Math.max(maxQuoteAgeMillis, ageMillis);
            if (ageMillis < 0 || ageMillis > MAX_QUOTE_AGE_MILLIS) {
                report(Check.QUOTE_AGE, event, "filled on a quote that was " + ageMillis + " ms old");
            }
        }
    }

    private void report(Check check, DeviceEvent event, String problem) {
        violations.add(check, describeEvent(event) + " " + problem);
    }

    /** Returns the words that identify {@code event} in the description of a violation. */
    public static String describeEvent(DeviceEvent event) {
        return "event " + event.getSequence() + " of device '" + event.getDeviceId() + "' at "
                + Instant.ofEpochMilli(event.getTimeMillis());
    }
}
