package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.shard.ShardHost;

/** Opens the trading streams of a node's leaders, whatever their transport, under common limits. */
public final class TradeStreams {
    private static final int MAX_STREAMS_PER_CALLER = 4096;
    private static final long MAX_RETAINED_BYTES_PER_CALLER = 128L << 20;

    private static final long RECENT_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardHost host;
    private final CallerRates rates;
    private final StreamResources resources;
    private volatile long directBatchNanos = System.nanoTime() - RECENT_BATCH_NANOS;

    /** @param eventLoop builds the responses that need no file, and {@code blockingExecutor} the others */
    TradeStreams(
            ShardHost host,
            CallerRates rates,
            Executor eventLoop,
            Executor blockingExecutor,
            Executor catchUpExecutor) {
        this.host = host;
        this.rates = rates;
        this.resources = new StreamResources(
                blockingExecutor,
                catchUpExecutor,
                new EntryDispatcher(eventLoop),
                new CallerCounter(MAX_STREAMS_PER_CALLER),
                new CallerCounter(MAX_RETAINED_BYTES_PER_CALLER));
    }

    public TradeStream openStream(Caller caller, TradeChannel channel) {
        return createReceiver(caller, channel, () -> {});
    }

    /** Returns whether a client without a relay is sending batches. It times them for the scheduled start of a round. */
    public boolean hasRecentDirectBatch() {
        return System.nanoTime() - directBatchNanos < RECENT_BATCH_NANOS;
    }

    private TradeReceiver createReceiver(Caller caller, TradeChannel channel, Runnable batchListener) {
        return new TradeReceiver(
                host,
                caller,
                channel::hasValidToken,
                new TradeSender(channel, caller, resources),
                rates,
                batchListener);
    }

    StreamObserver<TradeRequest> openGrpcStream(Caller caller, ServerCallStreamObserver<ByteString> call) {
        TradeReceiver receiver = createReceiver(
                caller,
                new GrpcChannel(call, TokenInterceptor.VALIDITY_KEY.get()),
                () -> directBatchNanos = System.nanoTime());
        call.disableAutoRequest();
        call.setOnReadyThreshold(TradeChannel.READY_THRESHOLD_BYTES);
        call.setOnReadyHandler(receiver::onReady);
        call.setOnCancelHandler(receiver::release);
        call.setOnCloseHandler(receiver::release);
        call.request(1);
        return receiver;
    }

    private record GrpcChannel(ServerCallStreamObserver<ByteString> call, BooleanSupplier tokenValidity)
            implements TradeChannel {
        @Override
        public boolean hasValidToken() {
            return tokenValidity.getAsBoolean();
        }

        @Override
        public boolean isReady() {
            return call.isReady();
        }

        @Override
        public void requestMessage() {
            call.request(1);
        }

        @Override
        public void sendResponse(ByteString response, ResponseKind kind) {
            call.onNext(response);
        }

        @Override
        public void close(Status status) {
            if (status.isOk()) {
                call.onCompleted();
            } else {
                call.onError(status.asRuntimeException());
            }
        }
    }
}
