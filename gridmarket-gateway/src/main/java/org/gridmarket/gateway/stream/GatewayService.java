package org.gridmarket.gateway.stream;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.GatewayServiceGrpc;

/** Opens the clients' streams, and sends their waiting responses in each round. */
public final class GatewayService extends GatewayServiceGrpc.GatewayServiceImplBase {

    public static final int MAX_PENDING_COMMANDS = 1 << 19;

    private static final int MAX_STREAMS_PER_TOKEN = 64;
    private static final int MAX_STREAMS_PER_ROLE = 2048;
    private static final int MAX_PENDING_COMMANDS_PER_ROLE = MAX_PENDING_COMMANDS / 2;
    private static final long MAX_BUFFERED_BYTES_PER_TOKEN = 16L << 20;
    private static final long MAX_BUFFERED_BYTES_PER_ROLE = 256L << 20;

    private final GatewayHost host;
    private final ScheduledExecutorService executor;
    private final CallerCounter streamCounts = new CallerCounter(MAX_STREAMS_PER_TOKEN, MAX_STREAMS_PER_ROLE);
    private final CallerCounter pendingCommands =
            new CallerCounter(2L * WireLimits.MAX_GATEWAY_COMMANDS_IN_FLIGHT, MAX_PENDING_COMMANDS_PER_ROLE);
    private final CallerCounter bufferedBytes =
            new CallerCounter(MAX_BUFFERED_BYTES_PER_TOKEN, MAX_BUFFERED_BYTES_PER_ROLE);
    private final Set<ResponseSender> senders = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean roundScheduled = new AtomicBoolean();

    public GatewayService(GatewayHost host, ScheduledExecutorService executor) {
        this.host = host;
        this.executor = executor;
    }

    @Override
    public StreamObserver<GatewayRequest> trade(StreamObserver<GatewayResponse> observer) {
        Caller caller = Caller.getCurrent();
        ServerCallStreamObserver<GatewayResponse> call = (ServerCallStreamObserver<GatewayResponse>) observer;
        GridClient client = host.getClient();
        ResponseSender sender = new ResponseSender(call, caller, client, bufferedBytes, executor);
        if (streamCounts.tryAdd(caller, 1)) {
            senders.add(sender);
            call.setOnCancelHandler(() -> releaseStream(caller, sender));
            call.setOnCloseHandler(() -> releaseStream(caller, sender));
            scheduleRound();
        } else {
            sender.fail(Status.RESOURCE_EXHAUSTED.withDescription(
                    "token '" + caller.name() + "' has too many gateway streams on this node"));
        }
        return new RequestReceiver(caller, client, host, pendingCommands, sender);
    }

    private void releaseStream(Caller caller, ResponseSender sender) {
        if (senders.remove(sender)) {
            streamCounts.add(caller, -1);
            sender.release();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A sender handles its own failures.
    private void scheduleRound() {
        if (!senders.isEmpty() && roundScheduled.compareAndSet(false, true)) {
            long nowNanos = System.nanoTime();
            executor.schedule(
                    this::runRound, host.getRounds().findNextStart(nowNanos) - nowNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void runRound() {
        roundScheduled.set(false);
        scheduleRound();
        senders.forEach(ResponseSender::flush);
    }
}
