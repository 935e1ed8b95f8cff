package org.gridmarket.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gridmarket.core.config.MemoryPressure;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.handoff.ShardHandoff;
import org.jspecify.annotations.Nullable;

/**
 * Applies a shard's log entries to its markets. It is deterministic, and does no I/O after loading, so live replicas,
 * replay and audit all use it. It is not thread-safe.
 */
public final class EntryApplier {
    public static final String UPGRADE_ADVICE =
            "start the release that wrote it, run 'gridmarket cluster pause', and then upgrade";

    static final int TICKS_PER_CHECKPOINT = 4;

    private static final SnapshotHeader INITIAL_HEADER = SnapshotHeader.newBuilder()
            .setLastSettlementPosition(DeviceEvent.NO_POSITION)
            .build();

    private final OutputCollector output;
    private final FailedInputFilter guard;
    private final ShardObserver observer;
    private final MarketShard markets;
    private final ShardHandoff handoff;

    private final OperationExecutor operationExecutor;
    private final BatchExecutor batchExecutor;
    private long tickCount;
    private int recoveryEpoch;
    private long monotonicMillis;

    private EntryApplier(
            SnapshotHeader header,
            @Nullable Iterable<ByteBuffer> chunks,
            SkippedInputs skippedInputs,
            ShardObserver observer) {
        header.getSkippedInputs().getInputsList().forEach(skippedInputs::add);

        this.observer = observer;
        this.output = new OutputCollector(header, observer);
        this.guard = new FailedInputFilter(skippedInputs, header);
        this.markets = chunks == null ? new MarketShard(output) : MarketShard.restore(chunks, output);

        this.handoff = new ShardHandoff(header.getHandoff(), markets, output);
        this.operationExecutor = new OperationExecutor(markets, handoff, guard, output);
        this.batchExecutor = new BatchExecutor(markets, handoff, guard, output.getRecords(), observer);
        this.tickCount = header.getTickCount();
        this.recoveryEpoch = header.getRecoveryEpoch();
    }

    /** Loads {@code snapshot}, or for null creates the state before the first entry. */
    public static EntryApplier load(
            @Nullable SnapshotSource snapshot, SkippedInputs skippedInputs, ShardObserver observer) throws IOException {
        if (snapshot == null) {
            return new EntryApplier(INITIAL_HEADER, null, skippedInputs, observer);
        }
        return SnapshotFile.read(
                snapshot.getDirectory(), (header, chunks) -> new EntryApplier(header, chunks, skippedInputs, observer));
    }

    /** Refuses an entry of other rules, because executing it would give other fills than its clients received. */
    public static LogEntry parseEntry(long index, ByteBuffer data, int rulesVersion) throws IOException {
        LogEntry entry = LogEntry.parseFrom(data);
        FormatVersions.check("log entry " + index, entry.getFormatVersion(), FormatVersions.LOG_ENTRY);
        if (entry.getRulesVersion() != rulesVersion) {
            throw new IOException("log entry " + index + " has rules version " + entry.getRulesVersion()
                    + ", but this release executes version " + rulesVersion
                    + "; " + UPGRADE_ADVICE);
        }
        return entry;
    }

    /** Applies one entry. After an {@link EngineFailureException} this instance must not be used again. */
    public EntryOutcome apply(long index, long term, LogEntry entry) {
        output.startEntry();
        guard.startEntry(index);
        try {
            if (!guard.admitNext()) {
                // No input may execute on the stamps of an earlier entry.
                return applyInputs(index, LogEntry.getDefaultInstance());
            }
            boolean startsRecovery = RecoveryEpochs.getEpoch(term) > recoveryEpoch;
            if (startsRecovery) {
                // The epoch must also cover the events of the slots that advanceClock closes.
                handoff.setRecoveredRecords(
                        output.appendLostRecords(entry.getRecoveryPlan(), handoff.getRecoveredRecords()));
                if (entry.getRecoveryPlan().getIsPartial()) {
                    return applyInputs(index, LogEntry.getDefaultInstance());
                }
                recoveryEpoch = RecoveryEpochs.getEpoch(term);
                handoff.applyRecoveryPlan(entry.getRecoveryPlan(), recoveryEpoch);
            }

            markets.advanceClock(term, entry.getMarketMillis(), entry.getMonotonicMillis());
            monotonicMillis = entry.getMonotonicMillis();
            if (startsRecovery) {
                markets.beginRecovery(recoveryEpoch);
                observer.onRecovery(markets.getQueries().getMarketMillis());
            }
            return applyInputs(index, entry);
        } catch (RuntimeException exception) {
            throw new EngineFailureException(index, guard.getStep(), exception);
        }
    }

    /** Returns whether this state has produced the same output as the state of {@code snapshot}. */
    boolean hasOutputOf(SnapshotSource snapshot) throws IOException {
        return SnapshotFile.readHeader(snapshot).getRunningHash() == output.getRunningHash();
    }

    HistoryEpochs getEpochs() {
        return output.getEpochs();
    }

    int getRecoveryEpoch() {
        return recoveryEpoch;
    }

    public ShardView getView() {
        return new ShardView(
                markets.getQueries(),
                handoff,
                monotonicMillis,
                tickCount,
                output.getRecords().getEndPosition(),
                getEpochs(),
                output.getLastSettlementPosition(),
                output.getSettledBeforeMillis(),
                guard.getDroppedCount());
    }

    SnapshotHeader startSnapshot(Consumer<ByteBuffer> sink) {
        markets.startSnapshot(sink);
        return guard.addToSnapshotHeader(output.createSnapshotHeader())
                .setFormatVersion(FormatVersions.SNAPSHOT)
                .setTickCount(tickCount)
                .setHandoff(handoff.captureState())
                .setRecoveryEpoch(recoveryEpoch)
                .build();
    }

    boolean continueSnapshot(int marketCount) {
        return markets.continueSnapshot(marketCount);
    }

    private EntryOutcome applyInputs(long index, LogEntry entry) {
        // Messages and ticks depend on it too, and no snapshot holds it.
        markets.setMemoryPressure(
                switch (entry.getMemoryState()) {
                    case MEMORY_OK -> MemoryPressure.NONE;
                    case MEMORY_LOW -> MemoryPressure.HIGH;
                    case MEMORY_CRITICAL, MEMORY_EXHAUSTED, UNRECOGNIZED -> MemoryPressure.CRITICAL;
                });
        long messageStartNanos = System.nanoTime();
        for (MessageBatch batch : entry.getMessageBatchesList()) {
            if (guard.admitNext()) {
                markets.deliver(MessageRouter.decodeMessages(batch));
            }
        }
        long priceRoundNanos = System.nanoTime() - messageStartNanos;
        List<ApplyOperationsResponse> operationResults = new ArrayList<>();
        entry.getOperationBatchesList().forEach(batch -> operationResults.add(operationExecutor.execute(batch)));
        long tickStartNanos = System.nanoTime();
        boolean isTick = entry.getTick() && guard.admitNext();
        if (isTick) {
            markets.tick();
            tickCount++;
        }
        long commandStartNanos = System.nanoTime();
        markets.setDiskFull(entry.getDiskFull());
        markets.setMemoryFullDevices(OwnerMemory.createDeviceFilter(entry.getMemoryFullOwnersList()));
        List<BatchOutcome> batchOutcomes = batchExecutor.execute(entry.getCommandBatchesList());
        long commandNanos = System.nanoTime() - commandStartNanos;
        if (!batchOutcomes.isEmpty() && guard.admitNext()) {
            markets.advancePriceRound();
            priceRoundNanos += System.nanoTime() - commandStartNanos - commandNanos;
        }
        handoff.settleEndedSlots();
        output.finishEntry();
        boolean isCheckpoint = isTick && tickCount % TICKS_PER_CHECKPOINT == 0;
        StateHash stateHash = isCheckpoint ? computeStateHash(index) : null;
        return new EntryOutcome(
                output.getRecords(),
                output.getMessages(),
                operationResults,
                batchOutcomes,
                stateHash,
                commandStartNanos - tickStartNanos,
                commandNanos,
                priceRoundNanos);
    }

    /** Adds one market's state to the hash, each in turn, which finds a divergence that has caused no output yet. */
    private StateHash computeStateHash(long index) {
        List<String> marketIds = markets.getQueries().listMarketIds();
        if (!marketIds.isEmpty() && guard.admitNext()) {
            String marketId = marketIds.get((int) (tickCount / TICKS_PER_CHECKPOINT % marketIds.size()));
            output.addToHash(ByteBuffer.wrap(markets.encodeMarket(marketId)));
        }
        return StateHash.newBuilder()
                .setIndex(index)
                .setHash(output.getRunningHash())
                .build();
    }
}
