package org.gridmarket.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/** One {@code Trade} call to one node. It requests the next response only after the last one has been handled. */
final class TradeCall extends ClientCall.Listener<TradeResponse> {
    private final ShardStream stream;
    private final String address;
    private final CommandBatchWriter writer = new CommandBatchWriter();
    private final ClientCall<TradeRequest, TradeResponse> call;

    TradeCall(ShardStream stream, Connections connections, String address, String token, OpenStream open) {
        this.stream = stream;
        this.address = address;
        call = connections.startCall(
                address, Tokens.createHeaders(token), TradingServiceGrpc.getTradeMethod(), CallOptions.DEFAULT, this);
        call.sendMessage(TradeRequest.newBuilder().setOpen(open).build());
        call.request(1);
    }

    String getAddress() {
        return address;
    }

    void sendBatch(CommandQueue.Batch batch, long nowNanos) {
        for (PendingCommand pending : batch.commands) {
            writer.add(pending.command());
        }
        call.sendMessage(TradeRequest.newBuilder()
                .setBatch(SubmitBatch.newBuilder()
                        .setBatchId(batch.id)
                        .setCommands(writer.finish())
                        .setSendNanos(nowNanos))
                .build());
    }

    void sendFeeds(ChangeFeeds change) {
        call.sendMessage(TradeRequest.newBuilder().setFeeds(change).build());
    }

    void cancel() {
        call.cancel("the client left the stream", null);
    }

    @Override
    public void onMessage(TradeResponse response) {
        stream.handleResponse(this, response);
        call.request(1);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        stream.handleClose(this, status);
    }
}
