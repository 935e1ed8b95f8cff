package org.gridmarket.gateway.openadr;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.Caller;

/**
 * Derives object ids. OpenADR allows 128 URL-safe characters, and a market or device id may be any 128 bytes, so an
 * object id consists of hashes. A resource's id starts with its feeder's, so only one shard is needed to resolve it.
 */
final class ObjectIds {
    static final String PROGRAM_ID = "gridmarket";

    private static final int HASH_LENGTH = 24;
    private static final String FEEDER_PREFIX = "feeder-";
    private static final String EVENT_PREFIX = "event-";

    private ObjectIds() {}

    static String formatVenId(Caller caller) {
        return "ven-" + hashId(caller.name());
    }

    static String formatFeederTarget(String feederId) {
        return FEEDER_PREFIX + hashId(feederId);
    }

    /** Returns the resource's id, which is also the target of its event. */
    static String formatResourceId(Device device) {
        return formatFeederTarget(device.feederId()) + "-device-" + hashId(device.id());
    }

    static String formatEventId(String target) {
        return EVENT_PREFIX + target;
    }

    /** Returns the target of an event, or an empty string, which no object has, if {@code eventId} is malformed. */
    static String extractTarget(String eventId) {
        return eventId.startsWith(EVENT_PREFIX) ? eventId.substring(EVENT_PREFIX.length()) : "";
    }

    /** Returns the part of a feeder's or resource's {@code target} that names the feeder. */
    static String extractFeederTarget(String target) {
        return target.substring(0, Math.min(target.length(), FEEDER_PREFIX.length() + HASH_LENGTH));
    }

    private static String hashId(String id) {
        return Hashing.sha256()
                .hashString(id, StandardCharsets.UTF_8)
                .toString()
                .substring(0, HASH_LENGTH);
    }
}
