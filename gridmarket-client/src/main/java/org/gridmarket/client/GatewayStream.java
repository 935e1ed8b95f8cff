package org.gridmarket.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.GatewayServiceGrpc;
import org.gridmarket.protocol.v1.ShardEvents;
import org.gridmarket.protocol.v1.UndecidedOutcome;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one token's commands and events flowing through one gateway, and moves to another when that one fails.
 *
 * <p>Callers' code runs outside the lock. No new call opens while a response is being delivered, so the subscription resumes
 * exactly where its listener stopped.
 */
final class GatewayStream implements CommandPath {

    /** Over two heartbeats. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** A new call may also need a TLS handshake, beside those of all clients of a failed gateway. */
    private static final long MAX_CONNECT_NANOS = 2 * MAX_SILENCE_NANOS;

    /** Longer than an election. */
    private static final int MAX_SHARD_SILENCE_MILLIS = 1300;

    /** Beyond this, the client leaves even a gateway that reports no unreachable shard. */
    private static final int MAX_UNEXPLAINED_SILENCE_MILLIS = 4 * MAX_SHARD_SILENCE_MILLIS;

    private static final int MAX_CONSECUTIVE_FAILURES = 3;
    private static final long STABLE_CALL_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Routing routing;
    private final Connections connections;
    private final String token;
    private final LongAdder overloadRefusals;
    private final GatewayQueue queue = new GatewayQueue();
    private final Deque<String> untriedAddresses = new ArrayDeque<>();
    private final CommandBatchWriter writer = new CommandBatchWriter();
    private final SendPacer pacer;
    private final PartitionDetector partitionDetector;
    private @Nullable Call call;
    private @Nullable String failedAddress;
    private @Nullable EventSubscription subscription;
    private long silenceDeadlineNanos;
    private long nextExpiryNanos = System.nanoTime();

    /** Each failure doubles the timeouts, because in an overload every gateway is slow, and each move adds to the load. */
    private int failureCount;

    private boolean flushScheduled;
    private boolean delivering;
    private boolean closed;

    GatewayStream(Routing routing, String token, LongAdder overloadRefusals) {
        this.routing = routing;
        this.connections = routing.getConnections();
        this.token = token;
        this.overloadRefusals = overloadRefusals;
        this.pacer = new SendPacer(connections.getOptions().maxBatchDelay, System.nanoTime());
        this.partitionDetector = new PartitionDetector(routing, token);
    }

    @Override
    public synchronized void route(PendingCommand command) {
        boolean wasComplete = queue.isNextBatchComplete();
        queue.add(command);
        if (!flushScheduled && queue.canSend()) {
            scheduleFlush(pacer.computeWaitNanos(false, System.nanoTime()));
        } else if (!wasComplete && queue.isNextBatchComplete()) {
            connections.schedule(this::flush, 0);
        }
    }

    @Override
    public synchronized boolean trySubscribe(Subscription newSubscription) {
        if (subscription != null || !(newSubscription instanceof EventSubscription events)) {
            return false;
        }
        events.assignShards(routing.getTable());
        subscription = events;
        if (call != null) {
            call.sendCursor(events);
        }
        return true;
    }

    @Override
    public synchronized void detachSubscription() {
        if (subscription != null) {
            subscription = null;
            disconnect();
        }
    }

    @Override
    public synchronized boolean isDelivering() {
        return delivering;
    }

    @Override
    public synchronized boolean hasCommands() {
        return !queue.isEmpty();
    }

    /** Returns whether a gateway has answered the present call. */
    synchronized boolean isReady() {
        return call != null && call.hasResponded;
    }

    /** Returns whether the stream has given up on gateways. */
    synchronized boolean hasFailed() {
        return failureCount >= MAX_CONSECUTIVE_FAILURES;
    }

    @Override
    public synchronized List<PendingCommand> removeAll() {
        closed = true;
        disconnect();
        return queue.removeAll();
    }

    /** Expires and retries commands, and replaces a silent gateway. */
    synchronized void maintain(long nowNanos) {
        if (nowNanos - nextExpiryNanos >= 0) {
            nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            List<PendingCommand> expired = queue.expire(nowNanos);
            if (!expired.isEmpty()) {
                PendingCommand.failAll(
                        connections,
                        expired,
                        new ClientException(
                                ClientException.Kind.UNAVAILABLE,
                                "no shard decided the command within "
                                        + connections.getOptions().timeout.toMillis() + " ms"));
            }
        }
        queue.unblock(nowNanos);
        if (call != null && !delivering && nowNanos - silenceDeadlineNanos > 0) {
            connections.abandonConnection(call.address);
            abandonGateway();
        }
        partitionDetector.probeLeaders(nowNanos);
        if (call == null) {
            connect();
        }
        flush();
    }

    private void connect() {
        if (delivering || closed || hasFailed()) {
            return;
        }
        useCall(callNextGateway());
    }

    private Call callNextGateway() {
        if (untriedAddresses.isEmpty()) {
            List<String> addresses = new ArrayList<>(routing.getTable().listGatewayAddresses());
            Collections.shuffle(addresses);
            addresses.sort(Comparator.comparing(address -> address.equals(failedAddress)));
            untriedAddresses.addAll(addresses);
        }
        return new Call(untriedAddresses.remove());
    }

    private void useCall(Call newCall) {
        silenceDeadlineNanos = System.nanoTime() + (MAX_CONNECT_NANOS << failureCount);
        call = newCall;
        if (subscription != null) {
            call.sendCursor(subscription);
        }
    }

    private void abandonGateway() {
        failureCount++;
        failedAddress = Objects.requireNonNull(call).address;
        disconnect();
    }

    private void disconnect() {
        if (call != null) {
            call.grpcCall.cancel("the client left the gateway", null);
            call = null;
            queue.rewind();
        }
    }

    private synchronized void flush() {
        while (call != null && queue.canSend()) {
            long nowNanos = System.nanoTime();
            long waitNanos = pacer.computeWaitNanos(queue.isNextBatchComplete(), nowNanos);
            if (waitNanos > 0) {
                scheduleFlush(waitNanos);
                return;
            }
            List<PendingCommand> batch = queue.takeBatch();
            pacer.recordBatch(batch.size(), queue.canSend(), nowNanos);
            call.sendBatch(batch, nowNanos);
        }
    }

    private void scheduleFlush(long waitNanos) {
        if (!flushScheduled) {
            flushScheduled = true;
            connections.schedule(this::runScheduledFlush, waitNanos);
        }
    }

    private synchronized void runScheduledFlush() {
        flushScheduled = false;
        flush();
    }

    private record Answer(PendingCommand command, CommandResult result) {}

    private void handleResponse(Call source, GatewayResponse response) {
        List<Answer> answers = new ArrayList<>();
        EventSubscription receiver;
        synchronized (this) {
            if (source != call) {
                return;
            }
            takeAnswers(response, answers);
            receiver = subscription;
            delivering = true;
        }
        try {
            answers.forEach(answer -> answer.command().callback().accept(answer.result()));
            for (ShardEvents events : response.getEventsList()) {
                Objects.requireNonNull(receiver).deliverBatch(events.getShardId(), events.getBatch());
            }
        } finally {
            finishDelivery(source, response);
        }
    }

    private void takeAnswers(GatewayResponse response, List<Answer> answers) {
        List<DecodedEvent> decisions = DecodedEvent.decodeBatch(response.getDecisions());
        long number = 0;
        for (int index = 0; index < decisions.size(); index++) {
            number += response.getCommandNumberDeltas(index);
            takeAnswer(number, new CommandResult.Decided(decisions.get(index), false), answers);
        }
        for (UndecidedOutcome outcome : response.getUndecidedList()) {
            takeAnswer(outcome.getCommandNumber(), CommandOutcomes.decode(outcome), answers);
        }
        if (response.getUndecidedCount() > 0) {
            // A device's repeated decision precedes its next new one.
            answers.sort(Comparator.comparing(Answer::command, PendingCommand.compareBySubmission(System.nanoTime())));
        }
    }

    private void takeAnswer(long number, CommandResult result, List<Answer> answers) {
        PendingCommand command = queue.removeInFlight(number);
        if (command != null && !tryRetry(command, result)) {
            answers.add(new Answer(command, result));
        }
    }

    private boolean tryRetry(PendingCommand command, CommandResult result) {
        if (!(result instanceof CommandResult.Failed failed)) {
            return result instanceof CommandResult.Gap && queue.tryRetryGap(command);
        }
        ClientException exception = failed.exception();
        boolean isOverload = exception.getKind() == ClientException.Kind.OVERLOADED;
        if (isOverload) {
            overloadRefusals.increment();
        }
        boolean retries = isOverload
                ? connections.getOptions().retriesOverload
                : exception.getKind() == ClientException.Kind.UNAVAILABLE;
        if (retries && isOverload) {
            queue.recordOverload(
                    command, System.nanoTime() + SendPacer.drawPauseNanos(exception.getRetryAfterMillis()));
        } else if (retries) {
            queue.block(command, System.nanoTime());
        }
        return retries;
    }

    private synchronized void finishDelivery(Call source, GatewayResponse response) {
        long nowNanos = System.nanoTime();
        delivering = false;
        silenceDeadlineNanos = nowNanos + (MAX_SILENCE_NANOS << failureCount);
        pacer.adoptRounds(response.getBatchIntervalMillis(), response.getIdealSendNanos());
        int silenceMillis = response.getShardSilenceMillis();
        queue.setSilentShard(silenceMillis > MAX_SHARD_SILENCE_MILLIS);
        if (partitionDetector.recordUnreachableShards(response.getUnreachableShardIdsList(), nowNanos)
                || silenceMillis > MAX_UNEXPLAINED_SILENCE_MILLIS) {
            // Another gateway may be cut off too, and cannot tell until it has commands.
            failureCount = MAX_CONSECUTIVE_FAILURES;
        } else if (silenceMillis <= MAX_SHARD_SILENCE_MILLIS) {
            source.hasResponded = true;
            if (nowNanos - source.startNanos > STABLE_CALL_NANOS && !hasFailed()) {
                failureCount = 0;
            }
        }
        flush();
    }

    /** A failure that no other gateway would avoid ends the stream, and the direct path then reports it to the callers. */
    private synchronized void handleClose(Call source, Status status) {
        if (source == call) {
            abandonGateway();
            if (!ClientException.isUnavailable(status) && status.getCode() != Status.Code.RESOURCE_EXHAUSTED) {
                failureCount = MAX_CONSECUTIVE_FAILURES;
            }
            connect();
            flush();
        }
    }

    /** One call to one gateway. It requests the next response only after the last one has been handled. */
    private final class Call extends ClientCall.Listener<GatewayResponse> {

        final String address;
        final long startNanos = System.nanoTime();
        final ClientCall<GatewayRequest, GatewayResponse> grpcCall;
        boolean hasResponded;

        Call(String address) {
            this.address = address;
            grpcCall = connections.startCall(
                    address,
                    Tokens.createHeaders(token),
                    GatewayServiceGrpc.getTradeMethod(),
                    CallOptions.DEFAULT,
                    this);
            grpcCall.request(1);
        }

        void sendCursor(EventSubscription events) {
            grpcCall.sendMessage(GatewayRequest.newBuilder()
                    .setEventCursor(events.formatGatewayCursor())
                    .build());
        }

        void sendBatch(List<PendingCommand> batch, long nowNanos) {
            GatewayRequest.Builder request = GatewayRequest.newBuilder().setSendNanos(nowNanos);
            for (PendingCommand pending : batch) {
                writer.add(pending.command());
                request.addFeederIds(pending.feederId());
            }
            grpcCall.sendMessage(request.setCommands(writer.finish()).build());
        }

        @Override
        public void onMessage(GatewayResponse response) {
            handleResponse(this, response);
            grpcCall.request(1);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            handleClose(this, status);
        }
    }
}
