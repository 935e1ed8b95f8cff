package org.gridmarket.server.grpc;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.CommandBatchReader;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CommandRights;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.shard.BatchOutcome;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.jspecify.annotations.Nullable;

/** The inbound half of a trading stream. It checks each batch's framing and offers the bytes to the shard. */
final class TradeReceiver implements StreamObserver<TradeRequest>, TradeStream {
    private final ShardHost host;
    private final Caller caller;
    private final BooleanSupplier tokenValidity;
    private final TradeSender sender;
    private final CallerRates.BatchMeter meter;
    private final Runnable batchListener;
    private @Nullable ShardLeader leader;

    /** The caller's rights without commands, once it has been found to be a trader. */
    private @Nullable ScopedCommandBatch emptyBatch;

    private boolean discardsRequests;

    TradeReceiver(
            ShardHost host,
            Caller caller,
            BooleanSupplier tokenValidity,
            TradeSender sender,
            CallerRates rates,
            Runnable batchListener) {
        this.host = host;
        this.caller = caller;
        this.tokenValidity = tokenValidity;
        this.sender = sender;
        this.meter = rates.createBatchMeter(caller);
        this.batchListener = batchListener;
    }

    @Override
    public void onNext(TradeRequest request) {
        if (discardsRequests) {
            return;
        }
        try {
            if (leader == null && request.hasOpen()) {
                open(request);
            } else if (leader != null && request.hasBatch()) {
                submitBatch(leader, request.getBatch());
            } else if (leader != null && request.hasFeeds()) {
                sender.changeFeeds(request.getFeeds());
            } else {
                throw new InvalidInputException(
                        "a stream takes one 'open' request, and then only 'batch' and 'feeds' requests");
            }
            sender.requestNextMessage();
        } catch (RuntimeException exception) {
            discardsRequests = true;
            sender.fail(exception);
        }
    }

    @Override
    public boolean handleRequest(TradeRequest request) {
        onNext(request);
        return !discardsRequests;
    }

    @Override
    public void onReady() {
        sender.schedulePass();
    }

    @Override
    public void release() {
        sender.release();
    }

    @Override
    public void onError(Throwable failure) {
        sender.release();
    }

    @Override
    public void onCompleted() {
        sender.completeWhenAnswered();
    }

    private void open(TradeRequest request) {
        ShardReplica replica = host.requireReplica(request.getOpen().getShardId());
        leader = replica.findLeader();
        if (leader == null) {
            discardsRequests = true;
            sender.redirect(replica);
        } else {
            sender.open(leader, request.getOpen());
        }
    }

    private ScopedCommandBatch getEmptyBatch() {
        if (emptyBatch == null) {
            caller.requireTrader();
            CommandRights rights = caller.getCommandRights();
            emptyBatch = ScopedCommandBatch.newBuilder()
                    .addAllDeviceIdPrefixes(rights.scope().prefixes())
                    .setAggregatorId(rights.scope().aggregatorId())
                    .setForbiddenLevels(rights.forbiddenLevels())
                    .build();
        }
        return emptyBatch;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only queues a reply.
    private void submitBatch(ShardLeader shardLeader, SubmitBatch batch) {
        ScopedCommandBatch.Builder scopedBatch = getEmptyBatch().toBuilder().setCommands(batch.getCommands());
        batchListener.run();
        CommandBatchReader reader = new CommandBatchReader(batch.getCommands());
        int commandCount = reader.getCount();
        long batchId = batch.getBatchId();
        long idealSendNanos = shardLeader.getRounds().getLeaderArrivals().computeIdealSendNanos(batch.getSendNanos());
        long arrivalNanos = System.nanoTime();
        // The callback is attached before the offer, so it runs on the apply thread, in the order of the log.
        CompletableFuture<BatchOutcome> future = new CompletableFuture<>();
        future.whenComplete((outcome, failure) -> {
            if (failure == null) {
                long waitNanos = System.nanoTime() - arrivalNanos;
                meter.recordDecisions(commandCount, waitNanos);
                sender.addReply(new Reply(batchId, idealSendNanos, outcome, waitNanos));
            } else {
                sender.fail(failure);
            }
        });
        sender.expectReply();
        if (!meter.admitBatch(commandCount)
                || sender.isMemoryExhausted()
                || !shardLeader.offerCommands(
                        caller.name(),
                        tokenValidity,
                        scopedBatch.build(),
                        commandCount,
                        reader.hasQuoteVersion(),
                        future)) {
            shardLeader.countRefusal(commandCount);
            meter.recordRefusals(commandCount);
            sender.addReply(new Reply(batchId, idealSendNanos, null, /* waitNanos= */ 0));
        }
    }
}
