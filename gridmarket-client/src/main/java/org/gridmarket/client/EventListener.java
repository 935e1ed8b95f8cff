package org.gridmarket.client;

import org.gridmarket.protocol.DecodedEvent;

/** Receives the events of a subscription. */
@FunctionalInterface
public interface EventListener {
    void onEvent(int shardId, DecodedEvent event);
}
