package org.gridmarket.shard;

import org.gridmarket.protocol.v1.log.PeerMessage;

/** Sends a one-way message to a node, which may be this one. */
@FunctionalInterface
interface PeerSender {
    /** Returns false if the message was dropped at once. True does not mean that it arrives. */
    boolean send(String nodeId, PeerMessage message);
}
