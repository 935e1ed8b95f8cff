package org.gridmarket.server.grpc;

import org.gridmarket.protocol.v1.TradeRequest;

/** The leader's side of one trading stream, as its {@link TradeChannel} sees it. */
public interface TradeStream {
    /** Returns whether the stream is open afterwards. Otherwise it will close its channel. */
    boolean handleRequest(TradeRequest request);

    /** Reports that the channel has become ready again. */
    void onReady();

    /** Frees the stream's resources, once the channel no longer holds any of its data. */
    void release();
}
