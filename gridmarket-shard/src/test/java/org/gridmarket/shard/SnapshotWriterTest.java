package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.reflect.Reflection;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.SnapshotSink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotWriterTest {
    @TempDir
    Path directory;

    @Test
    void leaderAppliesEntriesBetweenTheMarketsOfItsSnapshot() throws IOException {
        try (UnreplicatedShard shard = new UnreplicatedShard(directory, ShardObserver.NONE)) {
            applyOperations(shard, TestGrid.listSetupOperations(TestGrid.ROOT_SHARD));
            List<ByteBuffer> expectedChunks = writeStateFile(captureSnapshot(shard));

            SnapshotWriter writer = captureSnapshot(shard);
            long initialCount = writer.getCopyOnWriteCount();
            Device device = new Device("near-new", "near-home-new", "near", DeviceKind.EV, 7000, 0);
            applyOperations(shard, List.of(new Operation.EnrolDevices("near", List.of(device))));
            assertThat(writer.getCopyOnWriteCount()).isEqualTo(initialCount + 1);

            assertThat(writeStateFile(writer)).hasSize(3).containsExactlyInAnyOrderElementsOf(expectedChunks);
            shard.applyEntry(createEntry().setTick(true));
            assertThat(writer.getCopyOnWriteCount()).isEqualTo(initialCount + 1);
        }
    }

    @Test
    void followerAppliesEntriesWhileItsSnapshotWaitsForTheDisk() throws Exception {
        assertThat(appliesEntryDuringBlockedWrite(SnapshotWriter.MAX_BUFFER_BYTES))
                .isTrue();
    }

    @Test
    void followerWaitsForTheDiskOnceItsBufferIsFull() throws Exception {
        assertThat(appliesEntryDuringBlockedWrite(0)).isFalse();
    }

    /** Blocks the write of the first markets, and returns whether a tick ends before the write does. It also checks the file. */
    private boolean appliesEntryDuringBlockedWrite(long maxBufferBytes) throws Exception {
        try (UnreplicatedShard shard = new UnreplicatedShard(directory, ShardObserver.NONE)) {
            applyOperations(shard, TestGrid.listSetupOperations(TestGrid.ROOT_SHARD));
            List<ByteBuffer> expectedChunks = writeStateFile(captureSnapshot(shard));
            SnapshotWriter writer = new SnapshotWriter(
                    shard.getState(),
                    StateHashReport.getDefaultInstance(),
                    maxBufferBytes,
                    Duration.ofDays(1),
                    reason -> {});
            BlockingOutput output = new BlockingOutput(
                    Integer.BYTES + SnapshotFile.read(directory, (header, chunks) -> header.getSerializedSize()));
            FutureTask<List<ByteBuffer>> result = new FutureTask<>(() -> writeStateFile(writer, output::wrap));
            new Thread(result).start();
            output.blocked.join();

            Thread applyThread = new Thread(() -> shard.applyEntry(createEntry().setTick(true)));
            applyThread.start();
            while (applyThread.isAlive() && !isWaitingForLock(applyThread)) {
                applyThread.join(1);
            }
            boolean hasApplied = !applyThread.isAlive();
            output.permission.complete(null);
            applyThread.join();

            assertThat(writer.getCopyOnWriteCount()).isGreaterThan(1);
            assertThat(result.get()).containsExactlyInAnyOrderElementsOf(expectedChunks);
            return hasApplied;
        }
    }

    private static boolean isWaitingForLock(Thread thread) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.getId());
        return info != null && info.getLockOwnerId() >= 0;
    }

    /** Blocks every write beyond {@code headerBytes} until it has permission. */
    private static final class BlockingOutput {
        final CompletableFuture<Void> blocked = new CompletableFuture<>();
        final CompletableFuture<Void> permission = new CompletableFuture<>();
        private final int headerBytes;

        BlockingOutput(int headerBytes) {
            this.headerBytes = headerBytes;
        }

        OutputStream wrap(OutputStream file) {
            return new FilterOutputStream(file) {
                private int byteCount;

                @Override
                public void write(int value) throws IOException {
                    if (++byteCount > headerBytes) {
                        blocked.complete(null);
                        permission.join();
                    }
                    out.write(value);
                }
            };
        }
    }

    private static void applyOperations(UnreplicatedShard shard, List<? extends Operation> operations) {
        OperationBatch.Builder batch = OperationBatch.newBuilder();
        operations.forEach(operation ->
                batch.addOperations(OperationCodec.encode(operation).toByteString()));
        shard.applyEntry(createEntry().addOperationBatches(batch));
    }

    private static LogEntry.Builder createEntry() {
        return LogEntry.newBuilder().setMarketMillis(TestGrid.START_MILLIS);
    }

    private static SnapshotWriter captureSnapshot(UnreplicatedShard shard) {
        return new SnapshotWriter(
                shard.getState(),
                StateHashReport.getDefaultInstance(),
                SnapshotWriter.MAX_BUFFER_BYTES,
                StorageOptions.DEFAULTS.statementRetention(),
                reason -> {});
    }

    /** Returns the chunks of the state file. */
    private List<ByteBuffer> writeStateFile(SnapshotWriter writer) throws IOException {
        return writeStateFile(writer, UnaryOperator.identity());
    }

    private List<ByteBuffer> writeStateFile(SnapshotWriter writer, UnaryOperator<OutputStream> wrapper)
            throws IOException {
        writer.writeTo(Reflection.newProxy(SnapshotSink.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "createFile" -> wrapper.apply(Files.newOutputStream(directory.resolve((String) arguments[0])));
            case "addAppendOnlyFile" -> 0L;
            default -> null;
        }));
        return SnapshotFile.read(directory, (header, chunks) -> ImmutableList.copyOf(chunks));
    }
}
