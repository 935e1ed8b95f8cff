package org.gridmarket.shard.audit;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.MoneyAudit;
import org.gridmarket.core.audit.ReductionLog;
import org.gridmarket.core.audit.SupplyAudit;
import org.gridmarket.core.audit.TreeAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.replication.LogComparison;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.shard.EntryOutcome;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.ShardView;

/** Replays one shard, makes the checks that need no other shard, and passes its flows on to the {@link FlowMerger}. */
final class ShardAudit implements StoredShard.Visitor {
    private static final int RETAINED_HASH_COUNT = 64;
    private static final int MAX_CHANGES_PER_PREFIX_STEP = 10_000;

    private final StoredShard shard;
    private final Violations violations;
    private final FlowMerger.Input flowInput;
    private final EventAudit events;
    private final MoneyAudit money;
    private final SupplyAudit supply;
    private final TreeAudit tree;
    private final StampAudit stamps;
    private final ReductionLog reductions = new ReductionLog();
    private final List<HistoryComparison> histories;
    private final Set<String> changedMarketIds = new HashSet<>();
    private final NavigableMap<Long, StateHash> hashesByIndex = new TreeMap<>();
    private FlowStep step = new FlowStep();

    /** {@link #hashesByIndex} has every checkpoint after this index. */
    private long hashedAfterIndex;

    private long entryCount;
    private long marketMillis;
    private long quoteVersion;
    private long expectedDecisionCount;
    private boolean isRecovering = true;

    ShardAudit(StoredShard shard, Violations violations, FlowMerger.Input flowInput, SupplyAudit supply, TreeAudit tree)
            throws IOException {
        this.tree = tree;
        this.supply = supply;
        this.shard = shard;
        this.violations = violations;
        this.flowInput = flowInput;
        this.events = new EventAudit(violations);
        this.money = new MoneyAudit(violations);
        this.stamps = new StampAudit(violations);
        this.histories = shard.listCurrentReplicas().stream()
                .map(replica -> new HistoryComparison(replica, violations))
                .toList();
    }

    AuditReport.Totals run() throws IOException {
        LogComparison.listDisagreements(shard.listLogDirectories())
                .forEach(description -> violations.add(Check.REPLICA_LOGS, description));
        if (shard.isBackup()) {
            ReplicaDirectories.listDamagedFiles(shard.listLogDirectories().get(0))
                    .forEach(description -> violations.add(Check.HISTORY, description));
        }

        try {
            ShardView finalView = shard.replay(this);
            List<SettlementRow> openRows = finalView.listOpenSettlement(0, Long.MAX_VALUE);
            money.compare(openRows);
            finalView
                    .handoff()
                    .getSettlementGaps()
                    .describeGap(0, Long.MAX_VALUE)
                    .ifPresent(gap -> violations.add(Check.MONEY, gap));
            openRows.forEach(supply::accept);
            supply.acceptLastState(finalView.queries());
            tree.addShard(
                    shard.shardId(),
                    finalView.queries().listTreeNodes(),
                    finalView.handoff().listCopies().stream()
                            .filter(MarketCopy::getRetained)
                            .map(MarketCopy::getMarketId)
                            .toList());
            histories.forEach(history -> history.checkEnd(finalView.historyPosition()));
        } finally {
            for (HistoryComparison history : histories) {
                history.close();
            }
        }
        return new AuditReport.Totals(
                entryCount,
                events.getDecisionCount(),
                events.getEventCount(),
                shard.loadSkippedInputs().getCount(),
                events.getMaxQuoteAgeMillis());
    }

    @Override
    public void onStart(long index, ShardView view, HistoryPrefix prefix) throws IOException {
        hashedAfterIndex = index;
        for (long skippedIndex : shard.loadSkippedInputs().listIndexesAfter(index)) {
            violations.add(
                    Check.DROPPED_INPUTS,
                    "an input in entry " + skippedIndex + " of shard " + shard.shardId()
                            + " made the engine throw; the node's log has the exception");
        }
        long startMillis = view.queries().getMarketMillis();
        long expiredBeforeMillis = prefix.readExpiredBeforeMillis();
        if (expiredBeforeMillis > 0) {
            events.acceptExpiry();
            // An expired event may have changed any slot that was open at its time.
            MarketParameters parameters = view.queries().getParameters();
            long leadMillis =
                    TimeUnit.HOURS.toMillis(parameters.get(Parameter.HORIZON_HOURS)) + parameters.getSlotMillis();
            startMillis = Math.max(startMillis, expiredBeforeMillis + leadMillis);
        }
        flowInput.setBackup(shard.isBackup());
        flowInput.setLogStartMillis(startMillis);
        flowInput.setRecoveryMillis(shard.findLastRecoveryMillis());
        // An arrival in the prefix waits for entries of its source, which may hold messages from before the retained
        // log.
        finishStep(index, 0);
        prefix.read(new PrefixObserver(index));
        expectedDecisionCount = events.getDecisionCount();
        view.listOpenSettlement(0, Long.MAX_VALUE).forEach(money::addOpeningBalance);
        quoteVersion = view.queries().getQuoteVersion();
        finishStep(index, 0);
    }

    @Override
    public void onStamp(long term, LogEntry entry) {
        marketMillis = entry.getMarketMillis();
        stamps.acceptEntry(term, entry, quoteVersion);
    }

    @Override
    public void onOperation(Operation operation) {
        money.apply(operation);
        supply.apply(operation, marketMillis);
        if (!(operation instanceof Operation.EnrolDevices)) {
            step.operations.add(operation);
        }
        if (operation instanceof Operation.LimitChange
                || operation instanceof Operation.NetworkChange
                || operation instanceof Operation.SetMargin
                || operation instanceof Operation.SetBaseLoad
                || operation instanceof Operation.OpenMarket) {
            changedMarketIds.add(((Operation.OnMarket) operation).marketId());
        }
    }

    @Override
    public void onCommand(Command command, CommandOutcome outcome) {
        long decisionCount = events.getDecisionCount() - expectedDecisionCount;
        if (decisionCount != (outcome instanceof CommandOutcome.Decided ? 1 : 0)) {
            violations.add(
                    Check.ONE_DECISION, command + " has outcome " + outcome + " and " + decisionCount + " decisions");
        }
        expectedDecisionCount = events.getDecisionCount();
    }

    @Override
    public void onEvent(DeviceEvent event) {
        stamps.acceptEvent(event);
        money.accept(event);
        acceptSchedule(event);
    }

    @Override
    public void onRecoveredEvent(DeviceEvent event) {
        acceptSchedule(event);
        expectedDecisionCount = events.getDecisionCount();
    }

    /** Makes the checks that need neither the entry nor the postings of {@code event}. */
    private void acceptSchedule(DeviceEvent event) {
        events.accept(event);
        supply.accept(event);
        step.addChanges(event);
    }

    @Override
    public void onCopiedEvent(byte[] bytes, int offset, int length) {
        events.acceptCopy(DecodedEvent.decode(bytes, offset, length));
    }

    @Override
    public void onRecovery(long versionCount) {
        stamps.acceptRecovery(versionCount);
        isRecovering = true;
    }

    @Override
    public void onMove(MoveRecord record) {
        MarketMove move = record.getMove();
        if (move.getIsRepair() && (move.getSourceShardId() != shard.shardId() || move.getId() == 0)) {
            // The market has arrived or was created, and has left again. Only its recovered events follow.
            if (move.getId() != 0) {
                events.acceptLostCopies(move.getMarketIdsList());
            }
            record.getPathsList().forEach(path -> step.arrivalPaths.add(path.getMarketIdsList()));
            record.getPathsList().forEach(path -> supply.acceptMove(path.getMarketIdsList()));
            return;
        }
        if (record.getHasExpiredEvents()) {
            events.acceptExpiry();
        }
        if (move.getSourceShardId() != shard.shardId()) {
            events.adoptCopies(move.getMarketIdsList());
            step.arrivingMoveIds.add(move.getId());
        }
        if (move.getDestinationShardId() == shard.shardId()) {
            stamps.acceptImport(record.getQuoteVersion());
            record.getPathsList().forEach(path -> {
                step.arrivalPaths.add(path.getMarketIdsList());
                money.addPath(path.getMarketIdsList());
                supply.acceptMove(path.getMarketIdsList());
            });
            changedMarketIds.addAll(move.getMarketIdsList());
        }
        step.moves.add(new MoveAudit.Step(
                move,
                events.hasExpiredEvents() ? MoveAudit.UNKNOWN_DIGEST : events.computeDigest(move.getMarketIdsList())));
    }

    @Override
    public void onSettled(SettlementRow row) {
        money.accept(row);
        supply.accept(row);
    }

    @Override
    public void onRecoveredPostings(SettlementRow row) {
        money.addOpeningBalance(row);
    }

    @Override
    public boolean acceptsPostings() {
        return true;
    }

    @Override
    public void onPosting(Posting posting) {
        money.accept(posting);
        supply.accept(posting);
    }

    @Override
    public void onEntry(long index, LogEntry entry, EntryOutcome outcome, ShardView view) throws IOException {
        entryCount++;
        quoteVersion = view.queries().getQuoteVersion();
        for (HistoryComparison history : histories) {
            history.compare(outcome.records());
        }
        compareStateHash(entry, outcome);
        entry.getMessageBatchesList()
                .forEach(batch ->
                        step.sourceIndexesByShardId.merge(batch.getSourceShardId(), batch.getSourceIndex(), Math::max));
        step.reductions.addAll(reductions.pollChanges(view.queries()));
        step.reductions.forEach(supply::acceptReduction);
        if (entry.getTick()) {
            supply.acceptTick(view.queries());
        }
        if (entry.getTick() && view.tickCount() % PendingAudit.TICKS_PER_SAMPLE == 0) {
            step.pendingSample = PendingAudit.Sample.take(view.queries());
        }
        if (entry.getTick() && !changedMarketIds.isEmpty()) {
            for (MarketOverview market : view.queries().listMarkets()) {
                if (!market.changeStatus().isPending()
                        && changedMarketIds.remove(market.node().id())) {
                    step.effectiveMarketIds.add(market.node().id());
                }
            }
        }
        isRecovering = isRecovering && view.queries().countRecoveringMarkets() > 0;
        finishStep(index, view.queries().getMarketMillis());
    }

    private void compareStateHash(LogEntry entry, EntryOutcome outcome) {
        StateHash loggedHash = entry.getStateHash();
        if (loggedHash.getIndex() > hashedAfterIndex
                && !Objects.equals(loggedHash, hashesByIndex.get(loggedHash.getIndex()))) {
            violations.add(
                    Check.REPLICA_LOGS,
                    "after entry " + loggedHash.getIndex() + ", the leader of shard " + shard.shardId()
                            + " had another state than the replay");
        }
        StateHash newHash = outcome.stateHash();
        if (newHash != null) {
            hashesByIndex.put(newHash.getIndex(), newHash);
        }
        if (hashesByIndex.size() > RETAINED_HASH_COUNT) {
            hashedAfterIndex = hashesByIndex.pollFirstEntry().getKey();
        }
    }

    private void finishStep(long index, long stepMillis) {
        step.index = index;
        step.marketMillis = stepMillis;
        step.isRecovering = isRecovering;
        flowInput.add(step);
        step = new FlowStep();
    }

    /** Takes the network, the sequences and the schedules from before the retained log. */
    private final class PrefixObserver implements ShardObserver {
        private final long index;

        PrefixObserver(long index) {
            this.index = index;
        }

        @Override
        public void onOperation(Operation operation) {
            ShardAudit.this.onOperation(operation);
        }

        @Override
        public void onCopiedEvent(byte[] bytes, int offset, int length) {
            ShardAudit.this.onCopiedEvent(bytes, offset, length);
        }

        @Override
        public void onMove(MoveRecord record) {
            ShardAudit.this.onMove(record);
            finishStep(index, 0);
        }

        @Override
        public void onEvent(DeviceEvent event) {
            acceptSchedule(event);
            if (step.getChangeCount() >= MAX_CHANGES_PER_PREFIX_STEP) {
                finishStep(index, 0);
            }
        }
    }
}
