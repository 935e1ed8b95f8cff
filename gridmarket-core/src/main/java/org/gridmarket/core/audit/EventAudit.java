package org.gridmarket.core.audit;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;

/**
 * Checks sequences, decisions, quote ages and the form of schedule changes. It must receive each device's events from
 * the first, and is not thread-safe.
 */
public final class EventAudit {
    public static final int MAX_QUOTE_AGE_MILLIS = 1000;

    private static final long MILLIS_PER_HOUR = 3_600_000;

    private final Violations violations;
    private final Map<String, Sequences> sequencesByDeviceId = new HashMap<>();
    private long eventCount;
    private long decisionCount;
    private int maxQuoteAgeMillis;

    private static final class Sequences {
        long lastEvent;
        long lastCommand;
    }

    public EventAudit(Violations violations) {
        this.violations = violations;
    }

    public void accept(DeviceEvent event) {
        eventCount++;
        Sequences sequences = sequencesByDeviceId.computeIfAbsent(event.getDeviceId(), id -> new Sequences());
        if (event.getSequence() != sequences.lastEvent + 1) {
            report(Check.EVENT_SEQUENCE, event, "follows event " + sequences.lastEvent);
        }
        sequences.lastEvent = event.getSequence();
        checkDecision(event, sequences);
        for (int index = 0; index < event.getChangeCount(); index++) {
            checkChange(event, index);
        }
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
        if (command.sequence() != sequences.lastCommand + 1) {
            report(
                    Check.ONE_DECISION,
                    event,
                    "decides command " + command.sequence() + " after command " + sequences.lastCommand);
        }
        sequences.lastCommand = command.sequence();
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
