package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.log.Checkpoint;
import org.gridmarket.protocol.v1.log.CheckpointPiece;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.shard.handoff.Arrivals;
import org.gridmarket.shard.handoff.ShardHandoff;
import org.gridmarket.shard.history.DecisionIndex;
import org.gridmarket.shard.history.DeviceHistory;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.RecordBuffer;
import org.gridmarket.shard.history.SegmentCompressor;
import org.gridmarket.shard.history.StatementReader;
import org.jspecify.annotations.Nullable;

/** A live replica's markets and history, from one restore to the next. It is thread-safe. */
public final class ShardState {
    /** Raft shares the connection, and waits for at most one piece of a checkpoint. */
    static final int PIECE_BYTES = 512 << 10;

    /** Taken once per entry or query. It is fair, so neither a backlog of entries nor of queries starves the other. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final History history;
    private final DeviceHistory deviceHistory;
    private final DecisionIndex decisionIndex;
    private final SegmentCompressor compressor;
    private final StateImage image = new StateImage();
    private volatile ShardHandoff handoff;
    private volatile MemoryEstimate memory;
    private @Nullable EntryApplier applier;
    /** Not null while the image has the state. The markets are then older, and serve only queries. */
    private @Nullable SnapshotHeader imageHeader;

    private volatile MarketParameters parameters;
    private volatile HistoryEpochs epochs;
    private volatile int recoveryEpoch;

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
        this.memory = createMemoryEstimate(applier.getView());
    }

    private static MemoryEstimate createMemoryEstimate(ShardView view) {
        return new MemoryEstimate(measureMemory(view), view.queries().getAdmittedBytes(), System.nanoTime());
    }

    /** Returns the markets' estimated memory, as of the last entry. It takes no lock. */
    long getMemoryBytes() {
        return memory.getBytes();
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

    public Arrivals getArrivals() {
        return handoff.getArrivals();
    }

    /** Returns the statement of {@code device}, which must be on this shard. It reads the disk. */
    public DeviceStatement readStatement(DeviceDetail device, long fromMillis, long toMillis, long afterSequence)
            throws IOException {
        return new StatementReader(history, device, fromMillis, toMillis, afterSequence)
                .readStatement(
                        getArrivals().getArrival(device.device().feederId()),
                        getArrivals().getMissingBeforeMillis());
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
            EntryOutcome outcome = current.apply(index, term, entry);
            epochs = current.getEpochs();
            recoveryEpoch = current.getRecoveryEpoch();
            history.append(outcome.records());
            decisionIndex.addRecords(outcome.records());
            if (entry.getOperationBatchesCount() > 0) {
                parameters = current.getView().queries().getParameters();
            }
            ShardView view = current.getView();
            memory.recordEntry(
                    entry,
                    outcome.getCommandCount(),
                    view.queries().getAdmittedBytes(),
                    System.nanoTime(),
                    () -> measureMemory(view));
            applier = current;
            return outcome;
        } finally {
            lock.unlock();
        }
    }

    SnapshotHeader startSnapshot(Consumer<ByteBuffer> sink) {
        return callLocked(current -> {
            if (imageHeader == null) {
                return current.startSnapshot(sink);
            }
            image.startSnapshot(sink);
            return imageHeader;
        });
    }

    /** Writes one more chunk, and returns whether the snapshot is complete. */
    boolean continueSnapshot() {
        return callLocked(current -> image.continueSnapshot(1) && current.continueSnapshot(1));
    }

    /** Encodes the markets into the image, and returns its checksum. */
    int captureImage() {
        return callLocked(current -> {
            image.truncate(current.encodeChunks((index, chunk, ends) -> updateChunk(index, chunk, ends, null)));
            return image.computeChecksum();
        });
    }

    /** Encodes the markets into the image, passes its changes to {@code deltaSink}, and completes {@code checkpoint}. */
    void updateImage(Checkpoint.Builder checkpoint, Consumer<ByteString> deltaSink) {
        ByteString.Output deltas = ByteString.newOutput(2 * PIECE_BYTES);
        CodedOutputStream output = CodedOutputStream.newInstance(deltas);
        callLocked(current -> {
            int chunkCount = current.encodeChunks((index, chunk, ends) -> {
                updateChunk(index, chunk, ends, output);
                if (deltas.size() >= PIECE_BYTES) {
                    deltaSink.accept(deltas.toByteString());
                    deltas.reset();
                }
            });
            deltaSink.accept(deltas.toByteString());
            image.truncate(chunkCount);
            return checkpoint.setChunkCount(chunkCount).setHeader(current.createSnapshotHeader());
        });
    }

    private void updateChunk(int index, ByteBuffer chunk, IntList sectionEnds, @Nullable CodedOutputStream delta) {
        try {
            image.updateChunk(index, chunk, sectionEnds, delta);
            if (delta != null) {
                delta.flush();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Advances the image and the history by the leader's results. If that fails, the state is discarded. */
    void storeCheckpoint(List<CheckpointPiece> pieces) throws IOException {
        lock.lock();
        try {
            EntryApplier current = requireApplier();
            applier = null;
            for (CheckpointPiece piece : pieces) {
                for (ByteString bytes : piece.getEntryRecordsList()) {
                    RecordBuffer records = RecordBuffer.copyOf(history.getEndPosition(), bytes);
                    history.append(records);
                    decisionIndex.addRecords(records);
                }
                image.applyDeltas(piece.getDeltas());
            }
            Checkpoint checkpoint = pieces.get(pieces.size() - 1).getCheckpoint();
            if (checkpoint.getHeader().getHistoryPosition() != history.getEndPosition()) {
                throw new IOException("checkpoint " + checkpoint.getIndex() + " does not continue the history");
            }
            image.truncate(checkpoint.getChunkCount());
            imageHeader = checkpoint.getHeader();
            applier = current;
        } finally {
            lock.unlock();
        }
    }

    /** Replaces the markets by the image, if that is newer. Returns whether it did. */
    boolean loadImage(SkippedInputs skippedInputs, ShardObserver observer) {
        lock.lock();
        try {
            SnapshotHeader header = imageHeader;
            if (header == null) {
                return false;
            }
            requireApplier().continueSnapshot(Integer.MAX_VALUE);
            applier = null;
            EntryApplier loaded = new EntryApplier(header, image.getChunks(), skippedInputs, observer);
            handoff = loaded.getView().handoff();
            parameters = loaded.getView().queries().getParameters();
            epochs = loaded.getEpochs();
            recoveryEpoch = loaded.getRecoveryEpoch();
            memory = createMemoryEstimate(loaded.getView());
            imageHeader = null;
            applier = loaded;
            return true;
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
