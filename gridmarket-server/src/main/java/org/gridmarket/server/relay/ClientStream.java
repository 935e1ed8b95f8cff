package org.gridmarket.server.relay;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.v1.CallMessage;
import org.gridmarket.protocol.v1.RelayRequest;
import org.gridmarket.protocol.v1.RelayResponse;
import org.gridmarket.server.grpc.TradeChannel;
import org.jspecify.annotations.Nullable;

/**
 * One client's stream to the relay, and its calls.
 *
 * <p>A response leaves when every leader that has a request has answered, and otherwise at the next round, so a slow shard delays
 * the others by less than a round. A client that does not read gets at most a window from each leader, and is not read either.
 *
 * <p>While a client's batches wait behind a backlog, short rounds answer them no sooner, and their packets take the CPU time that
 * would clear it. Such a client is asked to send less often, and its late answers share responses.
 */
final class ClientStream {
    private static final int MAX_CALL_COUNT = 16;

    /** A request leaves at the next round, and its answer is due before the one after that. */
    private static final int OVERDUE_ROUND_COUNT = 2;

    private static final int FULL_RESPONSE_BYTES = TradeChannel.READY_THRESHOLD_BYTES / 2;

    /** Events wait this long after a response for the next answer, because a message costs as much as hundreds of events. */
    private static final long MAX_EVENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** A watermark alone waits this long for another message. With the tick interval, that is below a client's 500 ms of silence. */
    private static final long MAX_PROGRESS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(180);

    /** A multiple of every round, so the client's requests keep their phase. */
    private static final int BACKLOG_INTERVAL_MILLIS = 160;

    private final RelayService relay;
    private final RelayHost host;
    private final ServerCallStreamObserver<RelayResponse> observer;
    private final ByteString secretHash;
    private final List<Call> calls = new ArrayList<>();
    private final RelayResponse.Builder response = RelayResponse.newBuilder();
    private long responseByteCount;
    private long nanosSinceResponse;
    /** The time that the oldest unsent message has waited, in whole rounds. */
    private long waitNanos;

    private boolean hasAnswer;
    private boolean hasUpdate;
    private boolean readingPaused;
    private boolean ended;

    ClientStream(
            RelayService relay,
            RelayHost host,
            ServerCallStreamObserver<RelayResponse> observer,
            ByteString secretHash) {
        this.relay = relay;
        this.host = host;
        this.observer = observer;
        this.secretHash = secretHash;
    }

    void handleRequest(RelayRequest request) {
        if (ended) {
            return;
        }
        BatchSchedule rounds = host.getRounds();
        if (request.getSendNanos() != 0) {
            response.setBatchIntervalMillis(hasBacklog() ? BACKLOG_INTERVAL_MILLIS : rounds.getIntervalMillis())
                    .setIdealSendNanos(rounds.getGatewayArrivals().computeIdealSendNanos(request.getSendNanos()));
        }
        try {
            request.getMessagesList().forEach(this::handleMessage);
            relay.forwardIfDue(rounds);
            requestNextMessage();
        } catch (InvalidInputException exception) {
            close(Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
        }
    }

    void runRound(long intervalNanos) {
        nanosSinceResponse += intervalNanos;
        for (int index = calls.size() - 1; index >= 0 && index < calls.size(); index--) {
            calls.get(index).runRound(intervalNanos);
        }
        waitNanos += response.getMessagesCount() > 0 ? intervalNanos : 0;
        // An answer that is due in this round will carry the other messages.
        long extensionNanos = awaitsAnswer() ? intervalNanos : 0;
        boolean hasBacklog = hasBacklog();
        long updateDelayNanos =
                hasBacklog ? TimeUnit.MILLISECONDS.toNanos(BACKLOG_INTERVAL_MILLIS) : MAX_EVENT_DELAY_NANOS;
        boolean isDue = hasUpdate
                ? nanosSinceResponse >= updateDelayNanos + extensionNanos
                : waitNanos + intervalNanos > MAX_PROGRESS_DELAY_NANOS + extensionNanos
                        || nanosSinceResponse >= Link.HEARTBEAT_NANOS;
        if ((hasAnswer && !hasBacklog) || readingPaused || isDue) {
            flush();
        }
    }

    /** Sends what is waiting, or a heartbeat that is due, if the transport can take it. */
    void flush() {
        if (ended || !observer.isReady()) {
            return;
        }
        if (response.getMessagesCount() > 0 || nanosSinceResponse >= Link.HEARTBEAT_NANOS) {
            observer.onNext(response.build());
            response.clear();
            responseByteCount = 0;
            hasAnswer = false;
            hasUpdate = false;
            waitNanos = 0;
            nanosSinceResponse = 0;
            calls.forEach(Call::recordResponse);
        }
        if (readingPaused) {
            requestNextMessage();
        }
    }

    void close(Status status) {
        if (!ended) {
            release();
            observer.onError(status.asRuntimeException());
        }
    }

    void release() {
        ended = true;
        List.copyOf(calls).forEach(Call::cancel);
    }

    private void handleMessage(CallMessage message) {
        Call call = findCall(message.getCallId());
        if (message.hasStartShardId() && call == null) {
            InputBounds.checkRange("call count of a stream", calls.size() + 1L, 1, MAX_CALL_COUNT);
            calls.add(new Call(message.getCallId(), message.getStartShardId()));
        } else if (!message.hasPayload() && !message.hasEnd()) {
            throw new InvalidInputException("a message of call " + message.getCallId() + " has the kind "
                    + message.getKindCase() + "; expected one start_shard_id, and then payload or end");
        } else if (call != null && message.hasEnd()) {
            call.cancel();
        } else if (call != null) {
            call.forward(message.getPayload());
        }
    }

    private @Nullable Call findCall(long callId) {
        for (Call call : calls) {
            if (call.id == callId) {
                return call;
            }
        }
        return null;
    }

    private void requestNextMessage() {
        readingPaused = !observer.isReady();
        for (Call call : calls) {
            readingPaused |= call.link != null && call.link.isCongested();
        }
        if (!readingPaused) {
            observer.request(1);
        }
    }

    private boolean hasBacklog() {
        for (Call call : calls) {
            if (call.hasBacklog()) {
                return true;
            }
        }
        return false;
    }

    private boolean awaitsAnswer() {
        for (Call call : calls) {
            if (call.awaitsAnswer) {
                return true;
            }
        }
        return false;
    }

    /** A call stays with the leader of its start. Without a leader it waits for one, so that the client need not poll. */
    private final class Call implements RelayLink.Listener {
        final long id;
        final @Nullable RelayLink link;
        private final int shardId;
        private final @Nullable String leaderId;
        private final long linkCallId;
        private final BacklogDetector backlog = new BacklogDetector();
        private long unreportedByteCount;
        private long ageNanos;
        private int roundsSinceRequest;
        boolean awaitsAnswer;

        Call(long id, int shardId) {
            this.id = id;
            this.shardId = shardId;
            leaderId = host.findLeaderId(shardId);
            link = leaderId == null ? null : relay.getLink(leaderId);
            linkCallId = link == null ? 0 : link.startCall(secretHash, this);
        }

        boolean hasBacklog() {
            return backlog.hasBacklog(ageNanos);
        }

        void forward(ByteString payload) {
            if (link != null) {
                awaitsAnswer = !hasBacklog();
                roundsSinceRequest = 0;
                link.sendPayload(linkCallId, payload);
            }
        }

        void runRound(long intervalNanos) {
            roundsSinceRequest = Math.min(OVERDUE_ROUND_COUNT, roundsSinceRequest + 1);
            ageNanos += intervalNanos;
            if (!Objects.equals(leaderId, relay.findLeaderIdOfRound(shardId))
                    || (link == null && ageNanos >= Link.HEARTBEAT_NANOS)) {
                cancel();
                handleMessage(Link.createEnd(
                        id, Status.UNAVAILABLE.withDescription("the leader of shard " + shardId + " has changed")));
            }
        }

        void recordResponse() {
            awaitsAnswer &= roundsSinceRequest < OVERDUE_ROUND_COUNT;
            if (link != null && unreportedByteCount >= FULL_RESPONSE_BYTES) {
                link.reportRead(linkCallId, unreportedByteCount);
                unreportedByteCount = 0;
            }
        }

        void cancel() {
            calls.remove(this);
            if (link != null) {
                link.cancelCall(linkCallId);
            }
        }

        @Override
        public void handleMessage(CallMessage message) {
            response.addMessages(message.toBuilder()
                    .setCallId(id)
                    .clearIsAnswer()
                    .clearIsProgress()
                    .clearIsLate());
            responseByteCount += message.getPayload().size();
            unreportedByteCount += message.getPayload().size();
            if (message.getIsAnswer()) {
                backlog.recordAnswer(message.getIsLate(), ageNanos);
                awaitsAnswer = false;
            }
            hasAnswer |= message.getIsAnswer();
            hasUpdate |= !message.getIsProgress();
            if (message.hasEnd()) {
                calls.remove(this);
            }
            if (message.hasEnd()
                    || responseByteCount >= FULL_RESPONSE_BYTES
                    || (message.getIsAnswer() && !hasBacklog() && !awaitsAnswer())) {
                flush();
            }
        }
    }
}
