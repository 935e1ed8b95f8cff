package org.gridmarket.shard;

import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.shard.handoff.ImportedMarketIndex;
import org.gridmarket.shard.handoff.ShardHandoff;
import org.gridmarket.shard.history.DecisionIndex;
import org.gridmarket.shard.history.DeviceHistory;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.SegmentCompressor;
import org.gridmarket.shard.history.StatementReader;
import org.jspecify.annotations.Nullable;

/** A live replica's markets and history, from one restore to the next. It is thread-safe. */
public final class ShardState {
    /** Taken once per entry or query. It is fair, so neither a backlog of entries nor of queries starves the other. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final History history;
    private final DeviceHistory deviceHistory;
    private final DecisionIndex decisionIndex;
    private final SegmentCompressor compressor;
    private final ShardHandoff handoff;
    private final MemoryEstimate memory;
    private final OwnerMemory ownerMemory = new OwnerMemory();
    private @Nullable EntryApplier applier;
    private volatile MarketParameters parameters;
    private volatile HistoryEpochs epochs;
    private volatile int recoveryEpoch;
    private volatile boolean hasForeignHistory;

    ShardState(EntryApplier applier, History history, DecisionIndex decisionIndex) {
        this.applier = applier;
        this.handoff = applier.getView().handoff();
        this.parameters = applier.getView().queries().getParameters();
        this.epochs = applier.getEpochs();
        this.recoveryEpoch = applier.getRecoveryEpoch();
        this.history = history;
        this.compressor = new SegmentCompressor(history);
        this.decisionIndex = decisionIndex;
        this.deviceHistory = new DeviceHistory(history, this::getEpochs, decisionIndex);
        ShardView view = applier.getView();
        this.memory = new MemoryEstimate(measureMemory(view), view.queries().getAdmittedBytes(), System.nanoTime());
    }

    /** Records that the history has a diverged replica's events. This state then only votes, and stores no further event. */
    void markHistoryForeign() {
        hasForeignHistory = true;
    }

    /** Returns the markets' estimated memory, as of the last entry. It takes no lock. */
    long getMemoryBytes() {
        return memory.getBytes();
    }

    OwnerMemory getOwnerMemory() {
        return ownerMemory;
    }

    private static long measureMemory(ShardView view) {
        return view.queries().estimateMemoryBytes() + view.handoff().countRetainedBytes();
    }

    public HandoffProgress getHandoffProgress() {
        return handoff.getProgress();
    }

    public boolean hasMovingMarkets() {
        return handoff.hasMovingMarkets();
    }

    public long getMinRoutingVersion() {
        return handoff.getMinRoutingVersion();
    }

    /** Returns the parameters as of the last applied entry. It takes no lock. */
    public MarketParameters getParameters() {
        return parameters;
    }

    public HistoryEpochs getEpochs() {
        return epochs;
    }

    int getRecoveryEpoch() {
        return recoveryEpoch;
    }

    public History getHistory() {
        return history;
    }

    /** Returns a market time before which every expired event was emitted, here or on a move's source, or 0 if none has expired. */
    public long readExpiredBeforeMillis() throws IOException {
        return Math.max(history.readExpiredBeforeMillis(), handoff.getExpiredBeforeMillis());
    }

    DecisionIndex getDecisionIndex() {
        return decisionIndex;
    }

    SegmentCompressor getCompressor() {
        return compressor;
    }

    public ImportedMarketIndex getImportedMarkets() {
        return handoff.getImportedMarkets();
    }

    /** Returns the statement of {@code device}, which must be on this shard. It reads the disk. */
    public DeviceStatement readStatement(DeviceDetail device, long fromMillis, long toMillis, DeviceScope scope)
            throws IOException {
        return new StatementReader(history, device, fromMillis, toMillis, scope)
                .readStatement(
                        getImportedMarkets().getArrival(device.device().feederId()),
                        getImportedMarkets().getMissingBeforeMillis());
    }

    public DeviceHistory getDeviceHistory() {
        return deviceHistory;
    }

    /** Runs {@code query} between two entries. It delays the shard, so it must be short and must not read the disk. */
    public <T> T query(Function<ShardView, T> query) {
        return callLocked(current -> query.apply(current.getView()));
    }

    <T> T callLocked(Function<EntryApplier, T> action) {
        lock.lock();
        try {
            return action.apply(requireApplier());
        } finally {
            lock.unlock();
        }
    }

    /** Applies an entry and stores its events. If that fails, the state is discarded before anyone can read it. */
    EntryOutcome apply(long index, long term, LogEntry entry) throws IOException {
        lock.lock();
        try {
            EntryApplier current = requireApplier();
            applier = null;
            long oldHistoryPosition = current.getView().historyPosition();
            EntryOutcome outcome = current.apply(index, term, entry);
            epochs = current.getEpochs();
            recoveryEpoch = current.getRecoveryEpoch();
            if (!hasForeignHistory) {
                history.append(outcome.records());
                decisionIndex.addRecords(outcome.records());
            }
            if (entry.getOperationBatchesCount() > 0) {
                parameters = current.getView().queries().getParameters();
            }
            ShardView view = current.getView();
            memory.recordEntry(
                    entry,
                    view.historyPosition() - oldHistoryPosition,
                    view.queries().getAdmittedBytes(),
                    System.nanoTime(),
                    () -> measureMemory(view));
            ownerMemory.recordEntry(entry, outcome.getCommandCount(), System.nanoTime(), view.queries());
            applier = current;
            return outcome;
        } finally {
            lock.unlock();
        }
    }

    void close() throws IOException {
        lock.lock();
        try {
            applier = null;
            history.close();
        } finally {
            lock.unlock();
        }
    }

    private EntryApplier requireApplier() {
        if (applier == null) {
            throw new ReplicationException(
                    ReplicationException.Reason.UNAVAILABLE, "the replica is reloading its state");
        }
        return applier;
    }
}
