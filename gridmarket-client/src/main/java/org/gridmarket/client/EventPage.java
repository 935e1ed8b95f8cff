package org.gridmarket.client;

import java.util.List;
import org.gridmarket.protocol.DecodedEvent;

/**
 * Consecutive events of one device.
 *
 * @param lastSequence the sequence of the device's newest event, which may lie beyond this page
 * @param expiredBeforeMillis 0, unless the page was requested with {@link #OLDEST_RETAINED} and the device has expired
 * events; then a market time before which they were emitted
 * @param epochId identifies the last recovery that may have issued the sequences again, or is 0. The request for the next page needs it
 */
public record EventPage(List<DecodedEvent> events, long lastSequence, long expiredBeforeMillis, long epochId) {
    /** The {@code afterSequence} that requests a page from the device's oldest retained event. */
    public static final long OLDEST_RETAINED = -1;
}
