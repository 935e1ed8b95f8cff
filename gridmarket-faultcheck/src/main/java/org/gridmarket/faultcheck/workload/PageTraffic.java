package org.gridmarket.faultcheck.workload;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.GridClient;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.protocol.WireLimits;
import org.jspecify.annotations.Nullable;

/** Reads pages of devices' events, and records each claim that events have expired. */
record PageTraffic(GridClient client, Recorder recorder, Map<String, Long> epochIdsByDeviceId) {
    private static final int PAGE_LENGTH = 20;

    PageTraffic(GridClient client, Recorder recorder) {
        this(client, recorder, new ConcurrentHashMap<>());
    }

    void readPage(String deviceId, long afterSequence) throws InterruptedException, ExecutionException {
        Observation.PageRequested request = new Observation.PageRequested(deviceId, afterSequence);
        recorder.addObservation(request);
        EventPage page = findPage(deviceId, afterSequence, PAGE_LENGTH);
        if (page != null) {
            recorder.addObservation(new Observation.PageReceived(request, page));
        }
    }

    /** Reads all retained events, and starts again if more expire meanwhile. */
    void rereadEvents(String deviceId) throws InterruptedException, ExecutionException {
        long sequence = EventPage.OLDEST_RETAINED;
        long lastSequence = Long.MAX_VALUE;
        while (sequence < lastSequence) {
            EventPage page = findPage(deviceId, sequence, WireLimits.MAX_PAGE_EVENTS);
            if (page == null) {
                sequence = EventPage.OLDEST_RETAINED;
                continue;
            }
            lastSequence = page.lastSequence();
            if (sequence == EventPage.OLDEST_RETAINED) {
                sequence = page.events().isEmpty()
                        ? lastSequence
                        : page.events().get(0).getSequence() - 1;
                recordExpiry(deviceId, sequence);
            }
            page.events().forEach(event -> recorder.addObservation(new Observation.EventRedelivered(event)));
            sequence += page.events().size();
        }
    }

    /** Returns null if the page's first event has expired. */
    private @Nullable EventPage findPage(String deviceId, long afterSequence, int limit)
            throws InterruptedException, ExecutionException {
        long epochId = epochIdsByDeviceId.getOrDefault(deviceId, 0L);
        try {
            return client.getQueries()
                    .listDeviceEvents(deviceId, afterSequence, epochId, limit)
                    .get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ClientException cause && cause.getKind() == ClientException.Kind.EXPIRED) {
                long newEpochId = client.getQueries()
                        .listDeviceEvents(deviceId, EventPage.OLDEST_RETAINED, 1)
                        .get()
                        .epochId();
                if (newEpochId != epochId) {
                    // The recoveries during the workload lose no event, so the sequence is still valid.
                    epochIdsByDeviceId.put(deviceId, newEpochId);
                    return findPage(deviceId, afterSequence, limit);
                }
                recordExpiry(deviceId, afterSequence + 1);
                return null;
            }
            throw e;
        }
    }

    private void recordExpiry(String deviceId, long lastSequence) {
        if (lastSequence > 0) {
            recorder.addObservation(new Observation.EventsExpired(deviceId, lastSequence, System.nanoTime()));
        }
    }
}
