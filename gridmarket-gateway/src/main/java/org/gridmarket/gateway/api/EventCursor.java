package org.gridmarket.gateway.api;

import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.Queries;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.HttpException;

/**
 * The last event that a client has of a device. A recovery issues sequences again, and {@code epochId} distinguishes the
 * new event from the lost one. It is 0 if the client gave a sequence alone.
 */
record EventCursor(long sequence, long epochId) {
    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})@([0-9]{1,18})");

    /** Reads {@code SEQUENCE} or {@code SEQUENCE@EPOCH_ID}. An absent field selects the oldest retained event. */
    static EventCursor read(Field field) {
        if (!hasEpochId(field)) {
            return new EventCursor(field.asLongOrElse(0, Long.MAX_VALUE, EventPage.OLDEST_RETAINED), 0);
        }
        Matcher matcher = FORMAT.matcher(field.asText());
        if (!matcher.matches()) {
            throw field.reject("expected an event sequence, or the cursor of a page");
        }
        return new EventCursor(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }

    static boolean hasEpochId(Field field) {
        return field.isPresent() && field.asText().contains("@");
    }

    CompletableFuture<EventPage> readPage(Queries queries, String deviceId, int limit) {
        return queries.listDeviceEvents(deviceId, sequence, epochId, limit).thenApply(page -> {
            if (sequence > page.lastSequence()) {
                throw HttpException.expired("device '" + deviceId + "' has no event " + sequence
                        + "; a restore or a forced recovery may have lost it");
            }
            return new EventPage(
                    new ChangeBudget().takeEvents(page.events(), DeviceEvent::getChangeCount),
                    page.lastSequence(),
                    page.expiredBeforeMillis(),
                    page.epochId());
        });
    }

    /** Returns the cursor after {@code page}, which was read from this one. */
    EventCursor advancePast(EventPage page) {
        return new EventCursor(
                page.events().isEmpty()
                        ? page.lastSequence()
                        : page.events().get(page.events().size() - 1).getSequence(),
                page.epochId());
    }

    @Override
    public String toString() {
        return sequence + "@" + epochId;
    }
}
