package org.gridmarket.client;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.gridmarket.core.order.Action;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.Overloaded;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one token's commands and subscription flowing to and from a shard, across changes of leader.
 *
 * <p>Silence alone never moves the stream, because resending to a leader that is merely busy would add to its load. The
 * stream moves when another replica says that it leads. A relay knows that from its own replica, and ends the call.
 *
 * <p>Callers' code runs outside the lock. No new call opens while a response is being delivered, so a subscription
 * resumes exactly where its listener stopped.
 */
final class ShardStream {
    /** After this much silence the stream is reopened even at the same leader, in case only its connection is dead. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A silent leader that has answered a search within this time is busy, not unreachable. */
    private static final long MAX_CLAIM_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final StreamGroup group;
    private final Connections connections;
    private final int shardId;
    private final ShardLeader leader;
    private final CommandQueue queue = new CommandQueue();
    private final HeldCommands held = new HeldCommands();
    private final SharedFeeds feeds;
    private final SendPacer pacer;
    private final RelayFallback fallback = new RelayFallback();
    private @Nullable TradeCall call;

    /** The subscription with which {@link #call} was opened. */
    private @Nullable Subscription subscription;

    private long silentSinceNanos;

    /** Unlike {@link #silentSinceNanos}, a new call does not reset it. */
    private long unansweredSinceNanos = System.nanoTime();

    private boolean flushScheduled;
    private boolean delivering;

    ShardStream(StreamGroup group, Routing routing, int shardId) {
        this.group = group;
        this.connections = routing.getConnections();
        this.shardId = shardId;
        this.feeds = new SharedFeeds(shardId);
        this.leader = routing.getLeader(shardId);
        this.pacer = new SendPacer(connections.getOptions().maxBatchDelay, System.nanoTime());
    }

    /** Enqueues {@code command} and returns true, unless the group no longer routes by {@code tableVersion}. */
    synchronized boolean tryEnqueue(PendingCommand command, long tableVersion) {
        boolean isCurrent = group.getTableVersion() == tableVersion;
        if (isCurrent) {
            enqueue(command);
        }
        return isCurrent;
    }

    /** Removes the unanswered commands of {@code movedFeederIds} and of the feeders with held commands. */
    synchronized List<PendingCommand> removeCommands(Set<String> movedFeederIds) {
        if (movedFeederIds.isEmpty() && held.isEmpty()) {
            return List.of();
        }
        Predicate<PendingCommand> filter =
                command -> movedFeederIds.contains(command.feederId()) || held.containsFeeder(command.feederId());
        if (queue.hasInFlight(filter)) {
            disconnect();
        }
        List<PendingCommand> commands = queue.removeUnsent(filter);
        commands.addAll(held.removeAll());
        return List.copyOf(commands);
    }

    synchronized void enqueue(PendingCommand command) {
        if (held.containsFeeder(command.feederId())) {
            held.add(command);
        } else if (queue.add(command)) {
            if (queue.isNextBatchComplete()) {
                connections.schedule(this::flush, 0);
            } else {
                scheduleFlush(computeWaitNanos(false, System.nanoTime()));
            }
        }
    }

    /** Expires commands and follows the leader. The timer thread calls it every few tens of milliseconds. */
    synchronized void maintain(long nowNanos) {
        List<PendingCommand> expired = queue.expire(nowNanos);
        if (!expired.isEmpty()) {
            PendingCommand.failAll(
                    connections,
                    expired,
                    new ClientException(
                            ClientException.Kind.UNAVAILABLE,
                            "shard " + shardId + " did not decide the command within "
                                    + connections.getOptions().timeout.toMillis() + " ms"));
        }
        if (!held.isEmpty()) {
            group.requestTable(held.isRetryDue(nowNanos));
        }
        if (call != null && !delivering) {
            long silenceNanos = isResponseExpected() ? nowNanos - silentSinceNanos : 0;
            if (silenceNanos > MAX_SILENCE_NANOS
                    || !Objects.equals(subscription, findRequestedSubscription())
                    || (call instanceof DirectCall && isDirectCallOutdated(call, nowNanos))) {
                disconnect();
            } else if (call instanceof DirectCall && silenceNanos > Target.SILENCE_NANOS) {
                fallback.recordDirectSilence(nowNanos);
                searchLeader();
            }
        }
        if (!hasWork()) {
            unansweredSinceNanos = nowNanos;
        }
        detectCutOffRelay(nowNanos);
        updateFeeds();
        flush();
    }

    /** A direct call follows the leader, and returns to the relay at a moment when that repeats no command. */
    private boolean isDirectCallOutdated(TradeCall directCall, long nowNanos) {
        String leaderAddress = leader.findAddress();
        return (leaderAddress != null && !leaderAddress.equals(directCall.getAddress()))
                || (prefersRelay(nowNanos) && !queue.hasBatchInFlight() && group.findCell(shardId) != null);
    }

    private void detectCutOffRelay(long nowNanos) {
        if (call instanceof CellStream.Call relayedCall && !relayedCall.hasRelayResponded()) {
            fallback.recordRefusal(nowNanos);
        }
        if (prefersRelay(nowNanos) && !canSend() && fallback.isSearchDue(unansweredSinceNanos)) {
            searchLeader();
            if (fallback.recordSearch(leader.hasClaimAfter(unansweredSinceNanos), nowNanos)) {
                disconnect();
                Optional.ofNullable(group.findCell(shardId)).ifPresent(cell -> cell.reportCutOff(nowNanos));
            }
        }
    }

    private boolean prefersRelay(long nowNanos) {
        return group.usesRelays() && !fallback.isActive(nowNanos);
    }

    private boolean canSend() {
        return call instanceof CellStream.Call relayedCall ? relayedCall.isAccepted() : call != null;
    }

    private boolean hasWork() {
        return !queue.isEmpty() || findRequestedSubscription() != null || hasRequestedFeeds();
    }

    /** Returns how long commands or shared feeds have waited to hear from the shard's leader. */
    synchronized long getSilenceNanos(long nowNanos) {
        return nowNanos - unansweredSinceNanos;
    }

    /** Returns whether the shard is silent, and no leader answers the search either. */
    synchronized boolean isLeaderUnreachable(long nowNanos) {
        long silenceNanos = getSilenceNanos(nowNanos);
        boolean isSearching =
                call == null || (isResponseExpected() && nowNanos - silentSinceNanos > Target.SILENCE_NANOS);
        return isSearching
                && silenceNanos > Target.SILENCE_NANOS
                && !leader.hasClaimAfter(nowNanos - Math.min(silenceNanos, MAX_CLAIM_AGE_NANOS));
    }

    synchronized void updateFeeds() {
        if (call != null && !(feeds.isEmpty() && group.getSharedFeeds().isEmpty())) {
            ChangeFeeds change = feeds.update(group.getSharedFeeds());
            if (change != null) {
                call.sendFeeds(change);
            }
        }
    }

    private boolean hasRequestedFeeds() {
        return !feeds.isEmpty() || group.getSharedFeeds().keySet().stream().anyMatch(feed -> feed.coversShard(shardId));
    }

    /** Ends the present call. Unanswered commands are sent again on the next one. */
    synchronized void disconnect() {
        if (call != null) {
            call.cancel();
            call = null;
            queue.rewind();
            feeds.clear();
        }
    }

    private List<PendingCommand> removeAll() {
        disconnect();
        List<PendingCommand> commands = queue.removeAll();
        commands.addAll(held.removeAll());
        return commands;
    }

    /** Fails every unanswered command, and the group's subscription. */
    synchronized void fail(ClientException exception) {
        PendingCommand.failAll(connections, removeAll(), exception);
        Subscription failed = group.getSubscription();
        if (failed != null) {
            connections.runCallback(() -> failed.fail(exception));
        }
    }

    void handleResponse(TradeCall source, TradeResponse response) {
        Subscription receiver;
        synchronized (this) {
            if (!isCurrent(source)) {
                return;
            }
            receiver = subscription;
            delivering = true;
            fallback.recordResponse();
        }
        try {
            for (int index = 0; index < response.getItemsCount() && isCurrent(source); index++) {
                handleItem(source, response.getItems(index), receiver);
            }
        } catch (RuntimeException exception) {
            fail(new ClientException(
                    ClientException.Kind.INTERNAL, "invalid response from " + source.getAddress() + ": " + exception));
        } finally {
            synchronized (this) {
                delivering = false;
                silentSinceNanos = System.nanoTime();
                unansweredSinceNanos = isCurrent(source) ? silentSinceNanos : unansweredSinceNanos;
                flush();
            }
        }
    }

    synchronized void handleClose(TradeCall source, Status status) {
        if (!isCurrent(source)) {
            return;
        }
        boolean overloaded = status.getCode() == Status.Code.RESOURCE_EXHAUSTED;
        if (ClientException.isUnavailable(status) || (overloaded && connections.getOptions().retriesOverload)) {
            if (source instanceof DirectCall) {
                leader.reportFailure(source.getAddress());
            } else {
                fallback.recordRefusal(System.nanoTime());
            }
            disconnect();
            flush();
        } else if (status.getCode() == Status.Code.PERMISSION_DENIED && hasCommands()) {
            // A read-only token may still subscribe.
            PendingCommand.failAll(connections, removeAll(), ClientException.of(status));
        } else if (subscription != null && !overloaded && status.getCode() != Status.Code.UNAUTHENTICATED) {
            // The commands go on in the next call. If they caused the status, that call gets it too.
            Subscription refused = subscription;
            connections.runCallback(() -> refused.fail(ClientException.toException(status)));
            disconnect();
        } else {
            fail(ClientException.of(status));
        }
    }

    private void handleItem(TradeCall source, TradeItem item, @Nullable Subscription receiver) {
        if (item.getFeedId() != 0) {
            handleFeedItem(source, item);
        } else if (item.hasResult()) {
            EventBatch batch = item.getResult().getDecisions();
            List<DecodedEvent> decisions = DecodedEvent.decodeBatch(batch);
            completeBatch(source, item.getResult(), CommandOutcomes.decode(item.getResult(), decisions));
            if (batch.hasWatermark() && receiver instanceof EventSubscription events) {
                events.deliver(shardId, decisions, batch.getWatermark());
            }
        } else if (item.hasEvents() && receiver instanceof EventSubscription events) {
            if (!events.deliverBatch(shardId, item.getEvents())) {
                disconnect();
            }
        } else if (item.hasQuotes() && receiver instanceof QuoteSubscription quotes) {
            quotes.deliver(shardId, item.getQuotes());
            if (item.getQuotes().getHasAbsentMarket()) {
                group.requestTable(false);
            }
        } else if (item.hasOverloaded()) {
            handleOverload(source, item.getOverloaded());
        } else if (item.hasNotLeader()) {
            handleRedirect(source);
        }
    }

    /** A relay that has reached a replica is not cut off, although that replica does not serve yet. */
    private synchronized void handleRedirect(TradeCall source) {
        if (source instanceof DirectCall) {
            handleClose(source, Status.UNAVAILABLE);
        } else if (isCurrent(source)) {
            disconnect();
        }
    }

    private void handleFeedItem(TradeCall source, TradeItem item) {
        EventSubscription feed;
        synchronized (this) {
            feed = feeds.find(item.getFeedId());
        }
        if (feed == null || (item.hasEvents() && feed.deliverBatch(shardId, item.getEvents()))) {
            return;
        }
        Status status = Status.fromCodeValue(item.getFeedFailure().getCode())
                .withDescription(item.getFeedFailure().getDescription());
        if (!ClientException.isUnavailable(status)) {
            feed.fail(ClientException.toException(status));
        }
        synchronized (this) {
            if (isCurrent(source)) {
                source.sendFeeds(feeds.close(item.getFeedId()));
            }
        }
    }

    private void completeBatch(TradeCall source, BatchResult result, List<CommandResult> results) {
        @Nullable PendingCommand[] commands = takeAnsweredCommands(source, result, results);
        for (int index = 0; index < commands.length; index++) {
            PendingCommand command = commands[index];
            if (command != null && results.get(index) instanceof CommandResult.UnknownDevice) {
                group.reroute(command, shardId);
            } else if (command != null) {
                command.callback().accept(results.get(index));
            }
        }
    }

    /** Returns the command for each result, or null where the command has timed out or will be sent again. */
    private synchronized @Nullable PendingCommand[] takeAnsweredCommands(
            TradeCall source, BatchResult result, List<CommandResult> results) {
        @Nullable PendingCommand[] answered = new PendingCommand[results.size()];
        if (!isCurrent(source)) {
            return answered;
        }
        CommandQueue.Batch batch = queue.getInFlight(result.getBatchId());
        if (results.size() != batch.commands.size()) {
            throw new IllegalStateException(results.size() + " outcomes for " + batch.commands.size() + " commands");
        }
        if (source instanceof DirectCall) {
            pacer.adoptRounds(result.getBatchIntervalMillis(), result.getIdealSendNanos());
        }
        boolean gapsExpected = queue.followsRejection(batch);
        List<PendingCommand> retries = new ArrayList<>();
        for (int index = batch.expiredCount; index < answered.length; index++) {
            if (gapsExpected && results.get(index) instanceof CommandResult.Gap) {
                retries.add(batch.commands.get(index));
            } else if (results.get(index) instanceof CommandResult.Gap
                    && held.containsFeeder(batch.commands.get(index).feederId())) {
                held.add(batch.commands.get(index));
            } else if (isCausedByMove(results.get(index), result.getMinRoutingVersion())) {
                connections.raiseMinRoutingVersion(result.getMinRoutingVersion());
                held.add(batch.commands.get(index));
            } else {
                answered[index] = batch.commands.get(index);
            }
        }
        queue.finish(batch, retries);
        return answered;
    }

    private boolean isCausedByMove(CommandResult result, long minRoutingVersion) {
        if (result instanceof CommandResult.UnknownDevice) {
            return group.getTableVersion() < minRoutingVersion;
        }
        return CommandOutcomes.MOVING.equals(result);
    }

    private synchronized void handleOverload(TradeCall source, Overloaded overloaded) {
        if (!isCurrent(source)) {
            return;
        }
        CommandQueue.Batch batch = queue.getInFlight(overloaded.getBatchId());
        group.countOverloadRefusals(batch.commands.size());
        if (connections.getOptions().retriesOverload) {
            pacer.recordOverload(overloaded.getRetryAfterMillis(), System.nanoTime());
            queue.finishRefused(batch);
        } else {
            List<PendingCommand> refused = new ArrayList<>(batch.getUnexpired());
            List<PendingCommand> cancels = new ArrayList<>();
            if (refused.stream().anyMatch(pending -> pending.command().action() != Action.CANCEL)) {
                refused.removeIf(PendingCommand.createLeadingCancelFilter().and(cancels::add));
            }
            queue.finish(batch, cancels);
            PendingCommand.failAll(
                    connections,
                    refused,
                    new ClientException(
                            ClientException.Kind.OVERLOADED,
                            "shard " + shardId + " is overloaded",
                            overloaded.getRetryAfterMillis()));
        }
    }

    /** Sends the next batch without waiting for its time, because another shard's batch leaves now. */
    void flushNow() {
        flush(/* isDue= */ true);
    }

    private void flush() {
        flush(/* isDue= */ false);
    }

    /** Connects if need be, sends the batches that are due, and schedules itself for the next one. */
    private synchronized void flush(boolean isDue) {
        if (call == null && !delivering) {
            connect();
        }
        while (call != null && canSend() && queue.canSend()) {
            long nowNanos = System.nanoTime();
            long waitNanos = computeWaitNanos(isDue || queue.isNextBatchComplete(), nowNanos);
            if (waitNanos > 0) {
                scheduleFlush(waitNanos);
                return;
            }
            if (!isResponseExpected()) {
                silentSinceNanos = nowNanos;
            }
            CommandQueue.Batch batch = queue.takeNext();
            pacer.recordBatch(batch.commands.size(), queue.canSend(), nowNanos);
            call.sendBatch(batch, nowNanos);
        }
    }

    private long computeWaitNanos(boolean isBatchComplete, long nowNanos) {
        if (call instanceof CellStream.Call relayedCall) {
            relayedCall.copyRoundsTo(pacer);
        }
        return pacer.computeWaitNanos(isBatchComplete, nowNanos);
    }

    private void scheduleFlush(long waitNanos) {
        if (call instanceof CellStream.Call relayedCall) {
            relayedCall.scheduleFlush(waitNanos);
        } else if (!flushScheduled) {
            flushScheduled = true;
            connections.schedule(this::runScheduledFlush, waitNanos);
        }
    }

    private synchronized void runScheduledFlush() {
        flushScheduled = false;
        flush();
    }

    private @Nullable Subscription findRequestedSubscription() {
        Subscription requested = group.getSubscription();
        return requested != null && requested.coversShard(shardId) ? requested : null;
    }

    private void connect() {
        subscription = findRequestedSubscription();
        if (subscription == null && queue.isEmpty() && !hasRequestedFeeds()) {
            return;
        }
        long nowNanos = System.nanoTime();
        CellStream cell = prefersRelay(nowNanos) ? group.findCell(shardId) : null;
        String address = leader.findAddress();
        if (connections.isClosed()) {
            fail(ClientException.createClosed());
        } else if (cell != null) {
            if (fallback.tryStartAttempt(getSilenceNanos(nowNanos), nowNanos)) {
                openCall(cell.startCall(this, shardId));
            }
        } else if (address != null) {
            openCall(new DirectCall(this, connections, address, group.getToken()));
        } else {
            searchLeader();
        }
    }

    private void openCall(TradeCall newCall) {
        OpenStream.Builder open = OpenStream.newBuilder().setShardId(shardId);
        if (subscription != null) {
            subscription.addRequest(open);
        }
        silentSinceNanos = System.nanoTime();
        call = newCall;
        newCall.sendRequest(TradeRequest.newBuilder().setOpen(open).build());
        updateFeeds();
    }

    private void searchLeader() {
        leader.search(group.getToken(), status -> fail(ClientException.of(status)));
    }

    private boolean isResponseExpected() {
        return subscription != null || !feeds.isEmpty() || queue.hasBatchInFlight();
    }

    private synchronized boolean isCurrent(TradeCall source) {
        return source == call;
    }

    synchronized boolean isRelayed() {
        return call instanceof CellStream.Call && canSend();
    }

    private boolean hasCommands() {
        return !queue.isEmpty() || !held.isEmpty();
    }
}
