package org.gridmarket.shard;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.history.RecentRecords;
import org.gridmarket.shard.history.SettlementIndex;
import org.jspecify.annotations.Nullable;

/** One period in which a replica leads its shard: the entry point for inputs and subscriptions. It is thread-safe. */
public final class ShardLeader {
    private final ShardReplica replica;
    private final NodeContext node;
    private final ShardState state;
    private final long term;
    private final Sequencer sequencer;
    private final LongAdder refusedCommandCount;
    private final Set<Listener> listeners = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> firstTick = new CompletableFuture<>();
    private final SettlementIndex settlementIndex = new SettlementIndex();
    private final RecentRecords recentRecords = new RecentRecords();
    private final SharedQuotes sharedQuotes = new SharedQuotes(this::readQuotes, System::nanoTime);
    private final UnissuedPositions unissuedPositions = new UnissuedPositions(this);
    private volatile long publishedPosition;
    private volatile boolean stopped;

    /** The routing version whose markets the shard was last found to have. */
    private volatile long verifiedRoutingVersion;

    private volatile @Nullable RecoveryPlan recoveryPlan;
    private volatile boolean hasUnconfirmedDeparture;
    private volatile boolean mayBeOldSurvivor;

    /** Follows a leader's progress. It is called on the apply thread, and must not block. */
    public interface Listener {
        void onEntryApplied(boolean isTick);

        /** May be called more than once. */
        void onLeaderStop();
    }

    ShardLeader(ShardReplica replica, NodeContext node, ShardState state, long term, LongAdder refusedCommandCount) {
        this.replica = replica;
        this.node = node;
        this.state = state;
        this.term = term;
        this.mayBeOldSurvivor = RecoveryEpochs.getEpoch(term) > 0;
        this.refusedCommandCount = refusedCommandCount;
        this.publishedPosition = state.getHistory().getEndPosition();
        this.hasUnconfirmedDeparture =
                state.query(view -> view.handoff().listCopies()).stream().anyMatch(MarketCopy::getRetained);
        this.sequencer = new Sequencer(new SequencerEnvironment(), node.time(), node.eventLoop());
    }

    public ShardReplica getReplica() {
        return replica;
    }

    public ShardState getState() {
        return state;
    }

    public SettlementIndex getSettlementIndex() {
        return settlementIndex;
    }

    public UnissuedPositions getUnissuedPositions() {
        return unissuedPositions;
    }

    public RecentRecords getRecentRecords() {
        return recentRecords;
    }

    public SharedQuotes getSharedQuotes() {
        return sharedQuotes;
    }

    public long getTerm() {
        return term;
    }

    /** Returns whether the shard has lost entries and applied none since. It proposes none without a {@link RecoveryPlan}. */
    public boolean isRecoveryPending() {
        return RecoveryEpochs.getEpoch(term) > state.getRecoveryEpoch();
    }

    public void setRecoveryPlan(RecoveryPlan plan) {
        recoveryPlan = plan;
    }

    /**
     * Sets whether a market has left that no replica of its destination is known to have. A forced recovery may then route it back
     * here, and clients can learn that before this node does.
     */
    public void setHasUnconfirmedDeparture(boolean isUnconfirmed) {
        state.query(view -> {
            hasUnconfirmedDeparture = isUnconfirmed;
            if (isUnconfirmed) {
                verifiedRoutingVersion = 0;
            }
            return isUnconfirmed;
        });
    }

    /** A recovered shard may have lost the move by which an older routing table assigns a market to it. */
    public long getMinRoutingVersion() {
        return Math.max(
                state.getMinRoutingVersion(),
                RecoveryEpochs.getEpoch(term) > 0 ? node.routing().getVersion() : 0);
    }

    /** Runs before each entry and query, so that the devices of a market that a lost move has displaced are not reported as unknown. */
    public void detectMissingMarkets() {
        if (node.routing().getVersion() != verifiedRoutingVersion) {
            state.query(view -> {
                long version = node.routing().getVersion();
                boolean lacksMarket = isRecoveryPending()
                        || hasUnconfirmedDeparture
                        || view.handoff().lacksMovedMarket(node.routing().listMarkets(replica.getShardId()));
                view.handoff().setLacksRoutedMarket(lacksMarket);
                verifiedRoutingVersion = lacksMarket ? 0 : version;
                return lacksMarket;
            });
        }
    }

    /** Returns the end of the history as of the last entry whose outcomes have all been passed to their submitters. */
    public long getPublishedPosition() {
        return publishedPosition;
    }

    /**
     * Queues a batch, or returns false under overload. {@code outcome} completes on the apply thread, in the order of a
     * client's submissions, or fails if it is not known whether the batch will commit. It also fails
     * if {@code tokenValidity} is false when the batch leaves the queue.
     *
     * @param namesQuote whether the batch must wait until a peer's clock has shown that this machine was not suspended
     */
    public boolean offerCommands(
            String clientName,
            BooleanSupplier tokenValidity,
            ScopedCommandBatch batch,
            int commandCount,
            boolean namesQuote,
            CompletableFuture<BatchOutcome> outcome) {
        if (mayBeOldSurvivor && isUnconfirmedSurvivor()) {
            return false;
        }
        return sequencer.offerCommands(clientName, tokenValidity, batch, commandCount, namesQuote, outcome)
                || failIfStopped(outcome);
    }

    /**
     * Returns whether this replica is alone after a forced recovery that no operator has confirmed. Its disk may then be an image from before
     * its first start, and its peers may have a later log, which would replace the commands that it acknowledged.
     */
    private boolean isUnconfirmedSurvivor() {
        mayBeOldSurvivor = replica.getLog().getStatus().members().size() == 1
                && (isRecoveryPending()
                        || !state.query(view -> view.queries().getUnconfirmedEpochs())
                                .isEmpty());
        return mayBeOldSurvivor;
    }

    public BatchSchedule getRounds() {
        return node.roundClock().getSystemRounds(node.time());
    }

    /** Counts a batch that was answered with a retry-after. */
    public void countRefusal(int commandCount) {
        refusedCommandCount.add(commandCount);
    }

    /** Queues operations, or returns false under overload. */
    public boolean offerOperations(OperationBatch batch, CompletableFuture<ApplyOperationsResponse> result) {
        return sequencer.offerOperations(batch, result) || failIfStopped(result);
    }

    /** Completes when this leader has issued a quote. Before that, the last stamp is from another node's clock. */
    public CompletableFuture<?> awaitFirstTick() {
        return firstTick;
    }

    /** Returns a market's quote with its present age. Call it only after the first tick. */
    public @Nullable Quote findQuote(ShardView view, String marketId) {
        if (stopped) {
            throw replica.createNotLeaderException();
        }
        Quote quote = view.queries().findQuote(marketId);
        if (quote == null) {
            return null;
        }
        long elapsedMillis = sequencer.computeElapsedMillis(view.monotonicMillis());
        return new Quote(
                marketId, quote.version(), quote.ageMillis() + elapsedMillis, quote.boundaryAgeMillis(), quote.slots());
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
        if (stopped) {
            listener.onLeaderStop();
        }
    }

    public void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    Sequencer getSequencer() {
        return sequencer;
    }

    /** Releases the output of a committed entry. */
    void publish(long index, LogEntry entry, EntryOutcome outcome) {
        node.router().sendMessages(replica.getShardId(), index, entry.getMarketMillis(), outcome.messages());
        StateHash stateHash = outcome.stateHash();
        if (stateHash != null) {
            sequencer.logStateHash(stateHash);
        }
        recentRecords.add(outcome.records());
        publishedPosition = outcome.records().getEndPosition();
        if (entry.getTick()) {
            sharedQuotes.countTick();
            firstTick.complete(true);
        }
        listeners.forEach(listener -> listener.onEntryApplied(entry.getTick()));
    }

    void stop() {
        stopped = true;
        listeners.forEach(Listener::onLeaderStop);
        sequencer.stop(replica.createNotLeaderException());
        firstTick.completeExceptionally(replica.createNotLeaderException());
    }

    private void readQuotes(List<String> marketIds, Consumer<Quote> consumer) {
        state.query(view -> {
            for (String marketId : marketIds) {
                Quote quote = findQuote(view, marketId);
                if (quote != null) {
                    consumer.accept(quote);
                }
            }
            return marketIds;
        });
    }

    private boolean failIfStopped(CompletableFuture<?> future) {
        return stopped && future.completeExceptionally(replica.createNotLeaderException());
    }

    private final class SequencerEnvironment implements Sequencer.Environment {
        @Override
        public int getRulesVersion() {
            return node.rulesVersion();
        }

        @Override
        public boolean isTooFarAhead() {
            return replica.getLog().isTooFarAhead();
        }

        @Override
        public boolean isNearBacklogLimit() {
            return replica.getLog().isNearBacklogLimit();
        }

        @Override
        public MemoryState getMemoryState() {
            return replica.getResources().getMemoryState();
        }

        @Override
        public int getMaxInFlightOrderCount() {
            return replica.getResources().computeMaxInFlightOrderCount(state.getParameters());
        }

        @Override
        public List<String> listMemoryFullOwners() {
            return state.getOwnerMemory().listFullOwners(node.memory().get());
        }

        @Override
        public DiskState getDiskState() {
            return replica.getResources().getDiskState();
        }

        @Override
        public @Nullable RecoveryPlan takeRecoveryPlan() {
            RecoveryPlan plan = isRecoveryPending() ? recoveryPlan : null;
            if (plan != null && plan.getIsPartial()) {
                recoveryPlan = null;
            }
            return plan;
        }

        @Override
        public BatchSchedule getRounds() {
            return node.roundClock().getRounds();
        }

        @Override
        public OptionalLong findMarketMillis() {
            if (replica.isPaused()
                    || replica.isDisputed()
                    || node.routing().isUpgradePending()
                    || (isRecoveryPending() && recoveryPlan == null)) {
                return OptionalLong.empty();
            }
            if (node.routing().isClockStarted() && node.clock().resume()) {
                node.clockExchange().pollPeers();
            }
            return node.clock().findMarketMillis();
        }

        @Override
        public long getSuspendedMillis() {
            return node.clockExchange().getSuspendedMillis();
        }

        @Override
        public CompletableFuture<?> measureSuspensions(long sinceStampMillis) {
            List<String> memberIds = replica.getResources().getMemberIds();
            return node.clockExchange()
                    .measureSuspensions(
                            memberIds.isEmpty() ? node.routing().getReplicaNodeIds(replica.getShardId()) : memberIds,
                            sinceStampMillis);
        }

        @Override
        public void append(Proposal proposal) {
            replica.getLog().append(ByteBuffer.wrap(proposal.entry.toByteArray()), term, proposal);
        }
    }
}
