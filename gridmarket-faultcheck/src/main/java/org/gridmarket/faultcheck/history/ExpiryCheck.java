package org.gridmarket.faultcheck.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.DecodedEvent;

/** Checks that nothing expires within the retention, and that a run of several retention periods sees an expiry. */
final class ExpiryCheck implements Consumer<Observation> {
    /** Events expire within two periods of uptime, and outages add to that. */
    private static final int PERIODS_UNTIL_EXPIRY = 5;

    private final Findings findings;
    private final Duration retention;
    private final long startNanos = System.nanoTime();
    private final Map<String, DeviceRecord> devices = new HashMap<>();
    private boolean hasExpiry;

    /** The lists are indexed by sequence minus 1. */
    private static final class DeviceRecord {
        final LongList commandSendNanos = new LongArrayList();
        /** The send time of the last command that was decided at or before each event. */
        final LongList earliestEventNanos = new LongArrayList();
    }

    ExpiryCheck(Findings findings, Duration retention) {
        this.findings = findings;
        this.retention = retention;
    }

    static boolean isExpired(CommandResult result) {
        return result instanceof CommandResult.Failed failed
                && failed.exception().getKind() == ClientException.Kind.EXPIRED;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.CommandSent sent && sent.intent() == Observation.Intent.NEW) {
            getDevice(sent.command().deviceId()).commandSendNanos.add(sent.nanos());
        } else if (observation instanceof Observation.EventDelivered delivered) {
            addEvent(delivered.event());
        } else if (observation instanceof Observation.CommandAnswered answer && isExpired(answer.result())) {
            Command command = answer.request().command();
            checkAge(
                    answer,
                    answer.nanos() - getLowerBound(getDevice(command.deviceId()).commandSendNanos, command.sequence()));
        } else if (observation instanceof Observation.EventsExpired expired) {
            checkAge(
                    expired,
                    expired.nanos()
                            - getLowerBound(getDevice(expired.deviceId()).earliestEventNanos, expired.lastSequence()));
        } else if (observation instanceof Observation.RunEnded
                && System.nanoTime() - startNanos > PERIODS_UNTIL_EXPIRY * retention.toNanos()) {
            findings.checkThat(
                    Promise.RETENTION,
                    hasExpiry,
                    () -> "nothing expired in " + PERIODS_UNTIL_EXPIRY + " retention periods");
        }
    }

    private void addEvent(DecodedEvent event) {
        DeviceRecord device = getDevice(event.getDeviceId());
        Command command = event.getCommand();
        device.earliestEventNanos.add(
                command == null
                        ? getLowerBound(device.earliestEventNanos, event.getSequence())
                        : getLowerBound(device.commandSendNanos, command.sequence()));
    }

    /** Returns the time of {@code sequence}, or of the last one known before it. */
    private long getLowerBound(LongList nanos, long sequence) {
        return nanos.isEmpty() ? startNanos : nanos.getLong((int) Math.min(sequence, nanos.size()) - 1);
    }

    private void checkAge(Observation expiry, long maxAgeNanos) {
        hasExpiry = true;
        findings.checkThat(
                Promise.RETENTION,
                maxAgeNanos >= retention.toNanos(),
                () -> expiry + " after at most " + Duration.ofNanos(maxAgeNanos).toMillis() + " ms");
    }

    private DeviceRecord getDevice(String deviceId) {
        return devices.computeIfAbsent(deviceId, id -> new DeviceRecord());
    }
}
