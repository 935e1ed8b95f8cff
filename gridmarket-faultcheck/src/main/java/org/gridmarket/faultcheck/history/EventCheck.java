package org.gridmarket.faultcheck.history;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventPage;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventEncoder;

/** Checks that decisions, subscriptions and pages all show the same gapless sequence of events for each device. */
final class EventCheck implements Consumer<Observation> {
    private static final long UNSEEN = 0;

    private final Findings findings;
    private final EventEncoder encoder = new EventEncoder();
    private final Map<String, DeviceRecord> devices = new HashMap<>();

    private List<String> feedPrefixes = List.of();
    private boolean hasStream;
    private boolean isRereading;

    private static final class DeviceRecord {
        /** The hash of each event, by sequence minus 1, up to the newest one seen by any means. */
        final LongList eventHashes = new LongArrayList();

        long deliveredCount;
        long relayedCount;
        long streamedCount;
        long redeliveredCount;
        long countAtPageRequest;
        long countAtSettlement;
    }

    EventCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.CommandAnswered answer
                && answer.result() instanceof CommandResult.Decided decided) {
            checkContent(decided.event());
        } else if (observation instanceof Observation.EventDelivered delivered) {
            DeviceRecord device = getDevice(delivered.event().getDeviceId());
            device.deliveredCount = checkSuccessor(delivered.event(), device.deliveredCount);
        } else if (observation instanceof Observation.FeedOpened feed) {
            feedPrefixes = feed.deviceIdPrefixes();
        } else if (observation instanceof Observation.EventRelayed relayed) {
            DeviceRecord device = getDevice(relayed.event().getDeviceId());
            device.relayedCount = checkFeedEvent(relayed.event(), device.relayedCount);
        } else if (observation instanceof Observation.StreamOpened) {
            hasStream = true;
        } else if (observation instanceof Observation.EventStreamed streamed) {
            DeviceRecord device = getDevice(streamed.event().getDeviceId());
            device.streamedCount = checkFeedEvent(streamed.event(), device.streamedCount);
        } else if (observation instanceof Observation.EventRedelivered redelivered) {
            DeviceRecord device = getDevice(redelivered.event().getDeviceId());
            device.redeliveredCount = checkSuccessor(redelivered.event(), device.redeliveredCount);
        } else if (observation instanceof Observation.PageRequested request) {
            DeviceRecord device = getDevice(request.deviceId());
            device.countAtPageRequest = device.eventHashes.size();
        } else if (observation instanceof Observation.PageReceived received) {
            checkPage(received.request(), received.page());
        } else if (observation instanceof Observation.EventsExpired expired && isRereading) {
            getDevice(expired.deviceId()).redeliveredCount = expired.lastSequence();
        } else if (observation instanceof Observation.SettlementRequested) {
            isRereading = true;
            devices.values().forEach(device -> device.countAtSettlement = device.eventHashes.size());
        } else if (observation instanceof Observation.RunEnded) {
            devices.forEach(this::checkCompleteness);
        }
    }

    private long checkFeedEvent(DecodedEvent event, long previousSequence) {
        findings.checkThat(
                Promise.TOKEN_SCOPE,
                isInFeed(event.getDeviceId()),
                () -> "the aggregator received " + EventAudit.describeEvent(event));
        return checkSuccessor(event, previousSequence);
    }

    private boolean isInFeed(String deviceId) {
        return feedPrefixes.stream().anyMatch(deviceId::startsWith);
    }

    /** Returns the sequence of {@code event}. */
    private long checkSuccessor(DecodedEvent event, long previousSequence) {
        findings.checkThat(
                Promise.EVENT_ORDER,
                event.getSequence() == previousSequence + 1,
                () -> EventAudit.describeEvent(event) + " follows event " + previousSequence);
        checkContent(event);
        return event.getSequence();
    }

    private void checkContent(DecodedEvent event) {
        int length = encoder.encode(event);
        long hash = Hashing.farmHashFingerprint64()
                .hashBytes(encoder.getBytes(), 0, length)
                .asLong();
        LongList hashes = getDevice(event.getDeviceId()).eventHashes;
        while (hashes.size() < event.getSequence()) {
            hashes.add(UNSEEN);
        }
        long previousHash = hashes.set((int) event.getSequence() - 1, hash);
        if (previousHash != UNSEEN) {
            findings.checkThat(
                    Promise.DURABILITY,
                    previousHash == hash,
                    () -> EventAudit.describeEvent(event) + " differs from the event that had this sequence before");
        }
    }

    private void checkPage(Observation.PageRequested request, EventPage page) {
        long expectedCount = getDevice(request.deviceId()).countAtPageRequest;
        boolean omitsEvents = page.events().isEmpty() && request.afterSequence() < expectedCount;
        findings.checkThat(
                Promise.LINEARIZABLE_READS,
                page.lastSequence() >= expectedCount && !omitsEvents,
                () -> request + " returned " + page.events().size() + " events and last sequence " + page.lastSequence()
                        + ", after event " + expectedCount + " had arrived");
        long sequence = request.afterSequence();
        for (DecodedEvent event : page.events()) {
            sequence = checkSuccessor(event, sequence);
        }
    }

    private void checkCompleteness(String deviceId, DeviceRecord device) {
        findings.checkThat(
                Promise.DURABILITY,
                Math.min(device.deliveredCount, device.redeliveredCount) >= device.countAtSettlement,
                () -> "device '" + deviceId + "' saw event " + device.countAtSettlement
                        + ", but its subscriptions end at " + device.deliveredCount + " and "
                        + device.redeliveredCount);
        if (isInFeed(deviceId)) {
            long feedCount = hasStream ? Math.min(device.relayedCount, device.streamedCount) : device.relayedCount;
            findings.checkThat(
                    Promise.EVENT_ORDER,
                    feedCount >= device.countAtSettlement,
                    () -> "device '" + deviceId + "' saw event " + device.countAtSettlement
                            + ", but the aggregator's feed ends at " + feedCount);
        }
    }

    private DeviceRecord getDevice(String deviceId) {
        return devices.computeIfAbsent(deviceId, id -> new DeviceRecord());
    }
}
