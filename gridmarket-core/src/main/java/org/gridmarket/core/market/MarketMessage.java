package org.gridmarket.core.market;

/**
 * An encoded summary or signal between a market and its parent.
 *
 * @param isDeferrable whether it takes effect no sooner if it is delivered before the recipient's next tick or command
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared or modified, and a copy would be wasted.
public record MarketMessage(String senderId, String recipientId, byte[] payload, boolean isDeferrable) {
    public MarketMessage(String senderId, String recipientId, byte[] payload) {
        this(senderId, recipientId, payload, /* isDeferrable= */ false);
    }
}
