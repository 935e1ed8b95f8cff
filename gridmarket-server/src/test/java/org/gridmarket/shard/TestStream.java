package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/** A trading stream that reads a response only when the test asks for an item. */
public final class TestStream implements AutoCloseable {
    private static final long TIMEOUT_MILLIS = 30_000;

    private final BlockingClientCall<TradeRequest, TradeResponse> call;
    private final Queue<TradeItem> items = new ArrayDeque<>();
    private long batchId;

    public TestStream(Channel channel, OpenStream.Builder open) {
        call = TradingServiceGrpc.newBlockingV2Stub(channel).trade();
        callUnchecked(() -> call.write(TradeRequest.newBuilder().setOpen(open).build()));
    }

    /** Sends a batch. It fails with {@code DEADLINE_EXCEEDED} if the server does not read it in time. */
    public void sendBytes(ByteString commands, long timeoutMillis) {
        SubmitBatch.Builder batch =
                SubmitBatch.newBuilder().setBatchId(++batchId).setCommands(commands);
        callUnchecked(() ->
                call.write(TradeRequest.newBuilder().setBatch(batch).build(), timeoutMillis, TimeUnit.MILLISECONDS));
    }

    public void send(List<Command> commands) {
        sendBytes(CommandBatchWriter.encode(commands), TIMEOUT_MILLIS);
    }

    /** Sends a batch on a stream without subscriptions, and returns its result. */
    public BatchResult submit(List<Command> commands) {
        send(commands);
        TradeItem item = readItem();
        if (!item.hasResult()) {
            throw Status.UNAVAILABLE.withDescription(item.toString()).asRuntimeException();
        }
        return item.getResult();
    }

    public void changeFeeds(ChangeFeeds.Builder change) {
        callUnchecked(
                () -> call.write(TradeRequest.newBuilder().setFeeds(change).build()));
    }

    public TradeItem readItem() {
        while (items.isEmpty()) {
            items.addAll(callUnchecked(() -> call.read(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                    .getItemsList());
        }
        return items.remove();
    }

    @Override
    public void close() {
        call.cancel("the test has ended", null);
    }

    private static <T> T callUnchecked(Callable<T> action) {
        try {
            return action.call();
        } catch (StatusException exception) {
            throw exception.getStatus().asRuntimeException();
        } catch (TimeoutException exception) {
            throw Status.DEADLINE_EXCEEDED.withCause(exception).asRuntimeException();
        } catch (Exception exception) {
            throw new AssertionError(exception);
        }
    }
}
