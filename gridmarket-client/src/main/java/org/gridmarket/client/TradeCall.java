package org.gridmarket.client;

import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.TradeRequest;

/** One {@code Trade} call to a shard's leader. It reports its responses and its end to a {@link ShardStream}. */
abstract class TradeCall {
    private final CommandBatchWriter writer = new CommandBatchWriter();

    /** Returns the address of the node that the client talks to. */
    abstract String getAddress();

    abstract void sendRequest(TradeRequest request);

    abstract void cancel();

    final void sendBatch(CommandQueue.Batch batch, long nowNanos) {
        for (PendingCommand pending : batch.commands) {
            writer.add(pending.command());
        }
        sendRequest(TradeRequest.newBuilder()
                .setBatch(SubmitBatch.newBuilder()
                        .setBatchId(batch.id)
                        .setCommands(writer.finish())
                        .setSendNanos(nowNanos))
                .build());
    }

    final void sendFeeds(ChangeFeeds change) {
        sendRequest(TradeRequest.newBuilder().setFeeds(change).build());
    }
}
