package org.gridmarket.shard;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.SnapshotSink;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.shard.history.History;
import org.jspecify.annotations.Nullable;

/** A shard's real state, history and snapshots without a log or a thread: each entry commits at once. */
public final class UnreplicatedShard implements AutoCloseable {
    private static final long SEGMENT_BYTES = 1024;

    private final Path directory;
    private final ShardObserver observer;
    private final long segmentBytes;
    private final List<MarketMessage> sentMessages = new ArrayList<>();
    private ShardState state;
    private long index;
    private long term = 1;

    public UnreplicatedShard(Path directory, ShardObserver observer) throws IOException {
        this(directory, observer, SEGMENT_BYTES);
    }

    public UnreplicatedShard(Path directory, ShardObserver observer, long segmentBytes) throws IOException {
        this.segmentBytes = segmentBytes;
        this.directory = Files.createDirectories(directory);
        this.observer = observer;
        state = loadState(null);
    }

    public ShardState getState() {
        return state;
    }

    public EntryOutcome applyEntry(LogEntry.Builder entry) {
        try {
            index++;
            EntryOutcome outcome = state.apply(
                    index,
                    term,
                    entry.setMonotonicMillis(Math.max(index, entry.getMonotonicMillis()))
                            .build());
            sentMessages.addAll(outcome.messages());
            return outcome;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Makes the next entry the first after a forced recovery. */
    public void forceRecovery() {
        term += 1L << Integer.SIZE;
    }

    public MessageBatch takeMessages() {
        MessageBatch.Builder batch = MessageBatch.newBuilder();
        sentMessages.forEach(message -> batch.addMessagesBuilder()
                .setSenderId(message.senderId())
                .setRecipientId(message.recipientId())
                .setPayload(ByteString.copyFrom(message.payload())));
        sentMessages.clear();
        return batch.build();
    }

    /** Writes a snapshot with the events of the last {@code retainedSegmentCount} segments, and restarts from it. */
    public void restartFromSnapshot(int retainedSegmentCount) throws IOException {
        List<History.Segment> segments = state.getHistory().listSegments();
        History.Segment firstRetained = segments.get(Math.max(0, segments.size() - retainedSegmentCount));
        state.getHistory().expireEvents(firstRetained.startPosition(), directory);
        new SnapshotWriter(
                        state,
                        StateHashReport.getDefaultInstance(),
                        SnapshotWriter.MAX_BUFFER_BYTES,
                        StorageOptions.DEFAULTS.statementRetention(),
                        reason -> {})
                .writeTo(Reflection.newProxy(
                        SnapshotSink.class, (proxy, method, arguments) -> switch (method.getName()) {
                            case "getDirectory" -> directory;
                            case "createFile" -> Files.newOutputStream(directory.resolve((String) arguments[0]));
                            case "addAppendOnlyFile" -> 0L;
                            case "addImmutableFile" -> true;
                            default -> null;
                        }));
        state.close();
        state = loadState(Reflection.newProxy(SnapshotSource.class, (proxy, method, arguments) -> directory));
    }

    @Override
    public void close() throws IOException {
        state.close();
    }

    private ShardState loadState(@Nullable SnapshotSource snapshot) throws IOException {
        return new ShardState(
                EntryApplier.load(snapshot, new SkippedInputs(), observer),
                new History(directory.resolve("history"), segmentBytes),
                SnapshotFile.readDecisionIndex(snapshot));
    }
}
