package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.NotLeader;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.server.grpc.TradeChannel.ResponseKind;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.gridmarket.shard.rpc.Statuses;
import org.jspecify.annotations.Nullable;

/**
 * The outbound half of a trading stream, and its flow control. It is thread-safe.
 *
 * <p>Other threads only record work and schedule a pass. Passes never overlap, and each sends at most one response, so
 * streams share the threads fairly. A response is built only when the transport can take it. A slow reader therefore
 * costs a cursor and its unsent replies, and once those pass a limit the stream reads no more requests.
 */
final class TradeSender implements ShardLeader.Listener {
    private final TradeChannel channel;
    private final Caller caller;
    private final StreamResources resources;
    private final StreamAccount account;
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unansweredCount = new AtomicInteger();
    private final AtomicInteger requestedPassCount = new AtomicInteger();
    private final AtomicBoolean readingPaused = new AtomicBoolean();
    private final AtomicBoolean tickPending = new AtomicBoolean();
    private volatile @Nullable ResponseComposer composer;
    private volatile @Nullable ShardReplica redirectingReplica;
    private volatile @Nullable Throwable failure;
    private volatile boolean halfClosed;
    private volatile boolean ended;

    /** How many more replies the present pass may take. */
    private int remainingReplyCount;

    /** The kind of the last reply in the present response. */
    private @Nullable ResponseKind answerKind;

    TradeSender(TradeChannel channel, Caller caller, StreamResources resources) {
        this.channel = channel;
        this.caller = caller;
        this.resources = resources;
        this.account = new StreamAccount(caller, resources);
    }

    void open(ShardLeader leader, OpenStream request) {
        ResponseComposer newComposer = new ResponseComposer(leader, caller, request);
        account.open(newComposer.estimateBytes());
        composer = newComposer;
        tickPending.set(true);
        resources.dispatcher().addListener(leader, this);
        schedulePass();
    }

    void changeFeeds(ChangeFeeds change) {
        ResponseComposer currentComposer = Objects.requireNonNull(composer);
        currentComposer.getFeeds().applyChange(change);
        account.setSubscriptionBytes(currentComposer.estimateBytes());
        tickPending.set(true);
        schedulePass();
    }

    /** Ends the stream with the leader hint of {@code replica}. */
    void redirect(ShardReplica replica) {
        redirectingReplica = replica;
        schedulePass();
    }

    void fail(Throwable cause) {
        failure = cause;
        schedulePass();
    }

    void completeWhenAnswered() {
        halfClosed = true;
        schedulePass();
    }

    boolean isMemoryExhausted() {
        return resources.retainedBytes().isExhausted(caller);
    }

    void expectReply() {
        unansweredCount.incrementAndGet();
    }

    /** Queues a reply. One with an outcome is sent when its entry has been published. */
    void addReply(Reply reply) {
        account.addReplyBytes(reply.estimateBytes());
        replies.add(reply);
        if (reply.outcome() == null) {
            schedulePass();
        }
    }

    void requestNextMessage() {
        if (account.hasTooManyReplies()) {
            readingPaused.set(true);
        } else {
            channel.requestMessage();
        }
    }

    /** Frees the stream's resources, once the transport no longer holds any of its data. */
    void release() {
        ended = true;
        account.close();
        ResponseComposer currentComposer = composer;
        if (currentComposer != null) {
            resources.dispatcher().removeListener(currentComposer.getLeader(), this);
        }
    }

    @Override
    public void onEntryApplied(boolean isTick) {
        if (isTick) {
            tickPending.set(true);
        }
        if (isTick || !replies.isEmpty() || Objects.requireNonNull(composer).hasUnsentEvents()) {
            runOrSchedulePass(Objects.requireNonNull(composer));
        }
    }

    @Override
    public void onLeaderStop() {
        redirect(Objects.requireNonNull(composer).getLeader().getReplica());
    }

    /** Runs a pass on the calling thread, which must not block, if that needs nothing but memory. */
    private void runOrSchedulePass(ResponseComposer currentComposer) {
        if (requestedPassCount.getAndIncrement() != 0) {
            return;
        }
        int replyCount = 0;
        boolean isInMemory = currentComposer.isInMemory();
        for (Reply reply : replies) {
            isInMemory = isInMemory && currentComposer.isInMemory(reply);
            replyCount++;
        }
        if (isInMemory) {
            runPass(replyCount);
        } else {
            submitPass();
        }
    }

    void schedulePass() {
        if (requestedPassCount.getAndIncrement() == 0) {
            submitPass();
        }
    }

    private void submitPass() {
        ResponseComposer currentComposer = composer;
        boolean isFarBehind = currentComposer != null && currentComposer.isFarBehind();
        (isFarBehind ? resources.catchUpExecutor() : resources.executor()).execute(this::runPass);
    }

    private void runPass() {
        runPass(Integer.MAX_VALUE);
    }

    private void runPass(int maxReplyCount) {
        remainingReplyCount = maxReplyCount;
        int servedCount = requestedPassCount.get();
        try {
            if (!ended) {
                sendResponse();
                endIfDue();
            }
        } catch (RuntimeException exception) {
            endWithError(exception);
        }
        if (requestedPassCount.addAndGet(-servedCount) > 0) {
            submitPass();
        }
    }

    private void sendResponse() {
        ResponseComposer currentComposer = composer;
        if (currentComposer == null || !channel.isReady()) {
            return;
        }
        account.setTransportBytes(0);
        answerKind = currentComposer.hasUnfinishedReply() ? answerKind : null;
        ByteString response = composeResponse(currentComposer);
        if (!response.isEmpty() || currentComposer.hasUnfinishedReply()) {
            ResponseKind unrequestedKind =
                    currentComposer.isProgressOnly() ? ResponseKind.PROGRESS : ResponseKind.UPDATE;
            channel.sendResponse(response, Objects.requireNonNullElse(answerKind, unrequestedKind));
            if (!channel.isReady()) {
                account.setTransportBytes(TradeChannel.READY_THRESHOLD_BYTES + (long) response.size());
            }
        }
        if (readingPaused.getAndSet(false)) {
            requestNextMessage();
        }
        if (!replies.isEmpty()
                || currentComposer.hasUnfinishedReply()
                || (currentComposer.hasUnsentEvents() && !isMemoryExhausted())) {
            schedulePass();
        }
    }

    private ByteString composeResponse(ResponseComposer currentComposer) {
        try {
            return currentComposer.compose(this::takeReply, tickPending.getAndSet(false), isMemoryExhausted());
        } catch (IOException exception) {
            throw Statuses.handleHistoryFailure(currentComposer.getLeader(), exception);
        }
    }

    private @Nullable Reply takeReply() {
        Reply reply = remainingReplyCount-- > 0 ? replies.poll() : null;
        if (reply != null) {
            answerKind = reply.getKind();
            account.addReplyBytes(-reply.estimateBytes());
            unansweredCount.decrementAndGet();
        }
        return reply;
    }

    private void endIfDue() {
        ResponseComposer currentComposer = composer;
        boolean isAnswered = halfClosed
                && unansweredCount.get() == 0
                && (currentComposer == null || !currentComposer.hasUnfinishedReply());
        ShardReplica replica = redirectingReplica;
        Throwable cause = failure;
        if (replica != null) {
            NotLeader.Builder notLeader = NotLeader.newBuilder()
                    .setLeaderNodeId(Objects.toString(replica.getLog().getLeaderHint(), ""));
            channel.sendResponse(
                    TradeResponse.newBuilder()
                            .addItems(TradeItem.newBuilder().setNotLeader(notLeader))
                            .build()
                            .toByteString(),
                    ResponseKind.UPDATE);
            endNormally();
        } else if (cause != null) {
            endWithError(cause);
        } else if (isAnswered) {
            endNormally();
        }
    }

    private void endNormally() {
        ended = true;
        channel.close(Status.OK);
    }

    private void endWithError(Throwable cause) {
        if (!ended) {
            ended = true;
            channel.close(Statuses.toStatusException(cause).getStatus());
        }
    }
}
