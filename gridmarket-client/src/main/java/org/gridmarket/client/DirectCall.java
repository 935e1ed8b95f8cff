package org.gridmarket.client;

import io.grpc.ClientCall;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/** A call on a gRPC stream of its own, to the leader's node. */
final class DirectCall extends TradeCall {
    private final String address;
    private final ClientCall<TradeRequest, TradeResponse> call;

    DirectCall(ShardStream stream, Connections connections, String address, String token) {
        this.address = address;
        call = connections.startStream(
                address,
                token,
                TradingServiceGrpc.getTradeMethod(),
                response -> stream.handleResponse(this, response),
                status -> stream.handleClose(this, status));
    }

    @Override
    String getAddress() {
        return address;
    }

    @Override
    void sendRequest(TradeRequest request) {
        call.sendMessage(request);
    }

    @Override
    void cancel() {
        call.cancel("the client left the stream", null);
    }
}
