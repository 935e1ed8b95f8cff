package org.gridmarket.core.market;

/** An encoded summary or signal between a market and its parent. */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared or modified, and a copy would be wasted.
public record MarketMessage(String senderId, String recipientId, byte[] payload) {}
