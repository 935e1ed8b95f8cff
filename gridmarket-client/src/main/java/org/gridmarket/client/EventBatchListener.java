package org.gridmarket.client;

import java.util.List;
import org.gridmarket.protocol.DecodedEvent;

/** Receives the events of a subscription together with the position after them, as a relay needs for an exact cursor. */
@FunctionalInterface
public interface EventBatchListener {

    /** Receives a batch. {@code watermark} is the position before which every selected event has now been delivered */
    void onEvents(int shardId, List<DecodedEvent> events, long watermark);
}
