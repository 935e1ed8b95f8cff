package org.gridmarket.shard;

import io.grpc.Status;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.CommandBatchReader;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.shard.CommandQueue.Submission;
import org.gridmarket.shard.clock.TimeSource;
import org.gridmarket.shard.handoff.ShardHandoff;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a shard's inputs into stamped log entries, for one period of leadership. It is thread-safe.
 *
 * <p>Ticks, messages, operations and commands each have their own queue and their own share of an entry. Commands and
 * operations stop first when entries commit slowly, so they never hold up a tick. An {@code offer} method returns
 * whether the input was admitted.
 */
final class Sequencer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Sequencer.class);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MAX_ENTRIES_IN_FLIGHT = 8;
    static final int MAX_ENTRIES_IN_FLIGHT_WITH_TICKS = 16;
    private static final long QUEUE_BYTES = 16L << 20;
    private static final long ENTRY_MESSAGE_BYTES = 2L << 20;
    private static final long ENTRY_OPERATION_BYTES = 512L << 10;
    private static final long ENTRY_COMMAND_BYTES = 1L << 20;

    private final Environment environment;
    private final TimeSource time;
    private final ScheduledExecutorService scheduler;
    private final BatchingPolicy policy = new BatchingPolicy();
    private final MessageQueue messages = new MessageQueue(QUEUE_BYTES);
    private final ByteBoundedQueue<OperationRequest> operations =
            new ByteBoundedQueue<>(QUEUE_BYTES, request -> request.batch().getSerializedSize());
    private final CommandQueue commands = new CommandQueue();
    private @Nullable StateHash unloggedHash;
    private @Nullable Future<?> wakeUp;
    private long wakeUpNanos = NEVER;
    private long nextEntryNanos;
    /** The scheduled start of the last round that was held or started early. */
    private long movedRoundNanos = Long.MIN_VALUE;

    private long nextTickNanos;
    private long lastBatchNanos;
    private long retryNanos;
    private long firstStampMillis = Long.MAX_VALUE;
    private long startedClockCheckCount;
    private long requiredClockCheckCount;
    private int inFlightEntryCount;
    private int inFlightCommandCount;
    private int inFlightOperationBatchCount;
    private int inFlightMessageBatchCount;
    private int inFlightTickCount;
    private boolean isRoundHeld;
    private boolean tickDeferred;
    private boolean stopped;

    /** The clock and the log. */
    interface Environment {
        OptionalLong findMarketMillis();

        default int getRulesVersion() {
            return MarketShard.RULES_VERSION;
        }

        BatchSchedule getRounds();

        /** Returns whether every input, ticks included, must wait for a follower to execute the earlier entries. */
        default boolean isTooFarAhead() {
            return false;
        }

        /** Returns whether inputs must wait for the next tick's entry, so that ticks do not have to wait for a follower. */
        default boolean isNearBacklogLimit() {
            return false;
        }

        default MemoryState getMemoryState() {
            return MemoryState.MEMORY_OK;
        }

        /** Returns how many orders, which the memory state does not reflect yet, fit the memory. It is positive. */
        default int getMaxInFlightOrderCount() {
            return Integer.MAX_VALUE;
        }

        default List<String> listMemoryFullOwners() {
            return List.of();
        }

        default DiskState getDiskState() {
            return DiskState.DISK_OK;
        }

        default @Nullable RecoveryPlan takeRecoveryPlan() {
            return null;
        }

        /** Returns the time that the monotonic clock is known to have missed. */
        default long getSuspendedMillis() {
            return 0;
        }

        /** Completes once {@link #getSuspendedMillis} includes every suspension between {@code sinceStampMillis} and the call. */
        default CompletableFuture<?> measureSuspensions(long sinceStampMillis) {
            return CompletableFuture.completedFuture(true);
        }

        /** Appends the entry. The proposal is later either completed or failed. */
        void append(Proposal proposal);
    }

    private record OperationRequest(OperationBatch batch, CompletableFuture<ApplyOperationsResponse> result) {}

    /** {@code scheduler} must have one thread, which keeps the entries in the order of their stamps. */
    Sequencer(Environment environment, TimeSource time, ScheduledExecutorService scheduler) {
        this.environment = environment;
        this.time = time;
        this.scheduler = scheduler;
    }

    /** Returns the real time since an entry of this sequencer got {@code stampMillis} as its monotonic stamp. */
    long computeElapsedMillis(long stampMillis) {
        return toStampMillis(time.getMonotonicNanos()) - stampMillis;
    }

    private long toStampMillis(long monotonicNanos) {
        return monotonicNanos / TimeSource.NANOS_PER_MILLI + environment.getSuspendedMillis();
    }

    /** Proposes the term's first entry, which is a tick. */
    synchronized void start() {
        scheduleNextEntry();
    }

    synchronized boolean offerMessages(MessageBatch batch, boolean isDeferrable) {
        return recordOffer(!stopped && messages.offerBatch(batch, isDeferrable));
    }

    synchronized boolean offerOperations(OperationBatch batch, CompletableFuture<ApplyOperationsResponse> result) {
        return recordOffer(!stopped && operations.offer(new OperationRequest(batch, result)));
    }

    synchronized boolean offerCommands(
            String clientName,
            BooleanSupplier tokenValidity,
            ScopedCommandBatch batch,
            int commandCount,
            boolean namesQuote,
            CompletableFuture<BatchOutcome> outcome) {
        lastBatchNanos = time.getMonotonicNanos();
        long clockCheckNumber = namesQuote ? startedClockCheckCount + 1 : 0;
        Submission submission = new Submission(
                clientName, tokenValidity, batch, commandCount, lastBatchNanos, clockCheckNumber, outcome);
        boolean admitted = !stopped && hasDiskSpace(batch) && commands.offer(submission);
        if (admitted && clockCheckNumber > requiredClockCheckCount) {
            if (requiredClockCheckCount == commands.getClockCheckCount()) {
                scheduler.execute(this::startClockCheck);
            }
            requiredClockCheckCount = clockCheckNumber;
        }
        return recordOffer(admitted);
    }

    /** A suspension can stop all clocks of this machine, so only a peer can confirm a quote's age. One check runs at a time. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles a failure.
    private void startClockCheck() {
        long sinceStampMillis;
        synchronized (this) {
            if (stopped) {
                return;
            }
            startedClockCheckCount++;
            long nowMillis = toStampMillis(time.getMonotonicNanos());
            sinceStampMillis =
                    Math.max(Math.min(firstStampMillis, nowMillis), nowMillis - ShardClock.MAX_QUOTE_AGE_MILLIS);
        }
        environment
                .measureSuspensions(sinceStampMillis)
                .whenComplete((result, failure) -> finishClockCheck(failure == null));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task throws nothing.
    private synchronized void finishClockCheck(boolean hasSucceeded) {
        if (hasSucceeded) {
            commands.setClockCheckCount(startedClockCheckCount);
            requiredClockCheckCount = Math.max(requiredClockCheckCount, startedClockCheckCount);
            scheduleNextEntry();
        }
        if (requiredClockCheckCount > commands.getClockCheckCount()) {
            scheduler.schedule(this::startClockCheck, hasSucceeded ? 0 : RETRY_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    /** A refused order is a stored decision too, so the last of the disk is kept for cancels. */
    private boolean hasDiskSpace(ScopedCommandBatch batch) {
        if (environment.getDiskState() != DiskState.DISK_CRITICAL) {
            return true;
        }
        try {
            CommandBatchReader reader = new CommandBatchReader(batch.getCommands());
            return Stream.generate(reader::readNext)
                    .limit(reader.getCount())
                    .allMatch(command -> command.action() == Action.CANCEL);
        } catch (InvalidInputException exception) {
            return false;
        }
    }

    /** Lets a round that is about to start wait for {@link #releaseRound}, for up to a quarter of its interval. */
    synchronized void holdRound() {
        long nowNanos = time.getMonotonicNanos();
        if (!isRoundHeld && isRoundImminent(nowNanos)) {
            isRoundHeld = true;
            movedRoundNanos = nextEntryNanos;
            nextEntryNanos =
                    Math.max(nextEntryNanos, nowNanos) + environment.getRounds().intervalNanos() / 4;
        }
    }

    /** Starts an imminent round now if {@code mayStartEarly}, and otherwise as scheduled. The round then has no second entry. */
    synchronized void releaseRound(boolean mayStartEarly) {
        long nowNanos = time.getMonotonicNanos();
        if (isRoundHeld) {
            isRoundHeld = false;
            nextEntryNanos = movedRoundNanos;
        }
        if (mayStartEarly && nextEntryNanos > nowNanos && isRoundImminent(nowNanos) && commands.hasReadyBatch()) {
            movedRoundNanos = nextEntryNanos;
            nextEntryNanos = nowNanos;
        }
        scheduleNextEntry();
    }

    private boolean isRoundImminent(long nowNanos) {
        return nextEntryNanos - nowNanos <= environment.getRounds().getGatewayLeadNanos();
    }

    /** Returns the mean time from an entry's proposal until its execution starts. */
    synchronized long getMeanWaitNanos() {
        return policy.getMeanWaitNanos();
    }

    /** Puts {@code hash} in the next entry. */
    synchronized void logStateHash(StateHash hash) {
        unloggedHash = hash;
    }

    synchronized long getQueuedCommandCount() {
        return commands.getCommandCount();
    }

    /** Fails the queued inputs with {@code cause}. The log reports on those in flight. */
    void stop(RuntimeException cause) {
        List<OperationRequest> requests;
        List<Submission> submissions;
        synchronized (this) {
            stopped = true;
            requests = operations.take(Integer.MAX_VALUE);
            submissions = commands.takeAll();
        }
        requests.forEach(request -> request.result().completeExceptionally(cause));
        submissions.forEach(submission -> submission.outcome().completeExceptionally(cause));
    }

    synchronized void onApplied(Proposal proposal, EntryOutcome outcome) {
        long latencyNanos = time.getMonotonicNanos()
                - (proposal.entry.getMonotonicMillis() - environment.getSuspendedMillis()) * TimeSource.NANOS_PER_MILLI
                - outcome.commandNanos();
        policy.recordLatency(latencyNanos, latencyNanos - outcome.tickNanos() - outcome.priceRoundNanos());
        policy.recordPriceRoundCost(outcome.priceRoundNanos());
        if (proposal.entry.getTick()) {
            policy.recordTickCost(outcome.tickNanos());
        }
        if (proposal.commandCount > 0) {
            policy.recordCost(proposal.commandCount, outcome.commandNanos());
        }
        countInFlight(proposal, -1);
    }

    synchronized void onFailed(Proposal proposal) {
        retryNanos = time.getMonotonicNanos() + RETRY_NANOS;
        if (proposal.entry.getTick()) {
            nextTickNanos = retryNanos;
        }
        countInFlight(proposal, -1);
    }

    private void countInFlight(Proposal proposal, int sign) {
        inFlightEntryCount += sign;
        inFlightCommandCount += sign * proposal.commandCount;
        inFlightOperationBatchCount += sign * proposal.entry.getOperationBatchesCount();
        inFlightMessageBatchCount += sign * proposal.entry.getMessageBatchesCount();
        inFlightTickCount += proposal.entry.getTick() ? sign : 0;
        if (sign < 0) {
            proposal.submissions.forEach(commands::finishSubmission);
        }
        scheduleNextEntry();
    }

    private boolean recordOffer(boolean admitted) {
        if (admitted) {
            scheduleNextEntry();
        }
        return admitted;
    }

    private int getCommandLimit() {
        return Math.min(
                policy.getEntryCommandLimit(),
                Math.min(policy.getInFlightCommandLimit(), environment.getMaxInFlightOrderCount())
                        - inFlightCommandCount);
    }

    private long getOperationByteLimit() {
        return inFlightOperationBatchCount == 0 ? ENTRY_OPERATION_BYTES : 0;
    }

    private long getMessageByteLimit() {
        return inFlightMessageBatchCount > 0 && policy.isPriceRoundLong() ? 0 : ENTRY_MESSAGE_BYTES;
    }

    private long getTickDueNanos() {
        return inFlightTickCount > 0 && policy.isPriceRoundLong() ? NEVER : nextTickNanos;
    }

    private long computeCommandDueNanos() {
        if (!commands.hasReadyBatch() || getCommandLimit() <= 0) {
            return NEVER;
        }
        boolean isFull = commands.getReadyCommandCount() >= policy.getEntryCommandLimit();
        return isFull ? lastBatchNanos : nextEntryNanos;
    }

    private long computeDueNanos() {
        if (stopped || inFlightEntryCount >= MAX_ENTRIES_IN_FLIGHT_WITH_TICKS) {
            return NEVER;
        }
        boolean hasMessages = messages.needsEntry() && getMessageByteLimit() > 0;
        boolean hasInput = hasMessages || (!operations.isEmpty() && getOperationByteLimit() > 0);
        long dueNanos = Math.max(getTickDueNanos(), nextEntryNanos);
        if (inFlightEntryCount < MAX_ENTRIES_IN_FLIGHT) {
            dueNanos = Math.min(hasInput ? nextEntryNanos : dueNanos, computeCommandDueNanos());
        }
        return Math.max(dueNanos, retryNanos);
    }

    private void scheduleNextEntry() {
        long dueNanos = computeDueNanos();
        if (dueNanos < wakeUpNanos) {
            if (wakeUp != null) {
                wakeUp.cancel(false);
            }
            wakeUpNanos = dueNanos;
            wakeUp = scheduler.schedule(this::proposeIfDue, dueNanos - time.getMonotonicNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void proposeIfDue() {
        Proposal proposal = takeProposal();
        if (proposal == null) {
            return;
        }
        try {
            environment.append(proposal);
        } catch (RuntimeException exception) {
            LOGGER.error("Cannot append an entry of {} bytes", proposal.entry.getSerializedSize(), exception);
            proposal.fail(exception);
        }
    }

    private synchronized @Nullable Proposal takeProposal() {
        wakeUpNanos = NEVER;
        // Both stamps are read under the lock, so they are later than the arrival of every input in the entry.
        long nowNanos = time.getMonotonicNanos();
        OptionalLong marketMillis = environment.findMarketMillis();
        boolean isTickDue = nowNanos >= getTickDueNanos();
        boolean isTickRequired = environment.isNearBacklogLimit();
        if (marketMillis.isEmpty() || environment.isTooFarAhead() || (isTickRequired && !isTickDue)) {
            retryNanos = nowNanos + RETRY_NANOS;
        }
        if (computeDueNanos() > nowNanos) {
            scheduleNextEntry();
            return null;
        }
        // Commands are answered when their entry has been applied, so a long tick follows in an entry of its own.
        tickDeferred = isTickDue && !isTickRequired && !tickDeferred && commands.hasReadyBatch() && policy.isTickLong();
        Proposal proposal = buildProposal(marketMillis.getAsLong(), nowNanos, isTickDue && !tickDeferred);
        isRoundHeld = false;
        BatchSchedule rounds = environment.getRounds();
        // The margin allows for a correction of the rounds' phase since the early start.
        long servedNanos = Math.max(nowNanos, movedRoundNanos + rounds.intervalNanos() / 4);
        nextEntryNanos = tickDeferred ? nowNanos : policy.findNextEntryNanos(rounds, servedNanos);
        countInFlight(proposal, 1);
        return proposal;
    }

    private Proposal buildProposal(long marketMillis, long nowNanos, boolean hasTick) {
        LogEntry.Builder entry = LogEntry.newBuilder()
                .setFormatVersion(FormatVersions.LOG_ENTRY)
                .setRulesVersion(environment.getRulesVersion())
                .setDiskFull(environment.getDiskState() != DiskState.DISK_OK)
                .setMemoryState(environment.getMemoryState())
                .addAllMemoryFullOwners(environment.listMemoryFullOwners())
                .setMarketMillis(marketMillis)
                .setMonotonicMillis(toStampMillis(nowNanos));
        RecoveryPlan recoveryPlan = environment.takeRecoveryPlan();
        if (recoveryPlan != null) {
            entry.setRecoveryPlan(recoveryPlan);
            if (recoveryPlan.getIsPartial()) {
                return new Proposal(this, entry.build(), List.of(), List.of());
            }
        }
        entry.addAllMessageBatches(messages.takeBatches(getMessageByteLimit()));
        firstStampMillis = Math.min(firstStampMillis, entry.getMonotonicMillis());
        if (hasTick) {
            entry.setTick(true);
            nextTickNanos = nowNanos + policy.getTickIntervalNanos();
        }

        if (unloggedHash != null) {
            entry.setStateHash(unloggedHash);
            unloggedHash = null;
        }
        List<OperationRequest> requests = operations.take(getOperationByteLimit());
        for (OperationRequest request : requests) {
            entry.addOperationBatches(request.batch());
            entry.setTick(
                    entry.getTick() || ShardHandoff.needsTick(request.batch().getHandoffStep()));
        }
        commands.setEntryCommandLimit(policy.getEntryCommandLimit(), nowNanos);
        List<Submission> submissions = commands.take(getCommandLimit(), ENTRY_COMMAND_BYTES);
        submissions.removeIf(this::rejectIfTokenIsInvalid);
        submissions.forEach(submission -> entry.addCommandBatches(submission.batch()));
        return new Proposal(
                this,
                entry.build(),
                requests.stream().map(OperationRequest::result).toList(),
                submissions);
    }

    /** A batch can wait for long, as during a pause. The client's next call learns why its token is refused. */
    private boolean rejectIfTokenIsInvalid(Submission submission) {
        if (submission.tokenValidity().getAsBoolean()) {
            return false;
        }
        commands.finishSubmission(submission);
        scheduler.execute(() -> submission
                .outcome()
                .completeExceptionally(Status.UNAVAILABLE
                        .withDescription(
                                "token '" + submission.clientName() + "' ceased to be valid while its commands waited")
                        .asRuntimeException()));
        return true;
    }
}
