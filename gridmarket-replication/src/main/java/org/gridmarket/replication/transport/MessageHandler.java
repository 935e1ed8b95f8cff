package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;

/** Receives one-way messages on the event loop. It must not block, and may retain the payload. */
@FunctionalInterface
public interface MessageHandler {
    void handleMessage(String senderId, ByteString payload);
}
