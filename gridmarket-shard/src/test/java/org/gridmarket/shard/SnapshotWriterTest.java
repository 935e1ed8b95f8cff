package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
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
            List<ByteBuffer> expectedChunks = writeStateFile(captureSnapshot(shard, /* isLeader= */ false));

            SnapshotWriter writer = captureSnapshot(shard, /* isLeader= */ true);
            long initialCount = writer.getCopyOnWriteCount();
            Device device = new Device("near-new", "near-home-new", "near", DeviceKind.EV, 7000, 0);
            applyOperations(shard, List.of(new Operation.EnrolDevices("near", List.of(device))));
            assertThat(writer.getCopyOnWriteCount()).isEqualTo(initialCount + 1);

            writer.prepareState();
            shard.applyEntry(createEntry().setTick(true));
            assertThat(writer.getCopyOnWriteCount()).isEqualTo(initialCount + 1);

            assertThat(writeStateFile(writer)).hasSize(3).containsExactlyInAnyOrderElementsOf(expectedChunks);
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

    private static SnapshotWriter captureSnapshot(UnreplicatedShard shard, boolean isLeader) {
        return new SnapshotWriter(
                shard.getState(), isLeader, StorageOptions.DEFAULTS.statementRetention(), reason -> {});
    }

    /** Returns the chunks of the state file. */
    private List<ByteBuffer> writeStateFile(SnapshotWriter writer) throws IOException {
        writer.writeTo(Reflection.newProxy(SnapshotSink.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "createFile" -> Files.newOutputStream(directory.resolve((String) arguments[0]));
            case "addAppendOnlyFile" -> 0L;
            default -> null;
        }));
        return SnapshotFile.read(directory, (header, chunks) -> ImmutableList.copyOf(chunks));
    }
}
