package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.PlanChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesResponse;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.TestCommands;
import org.gridmarket.shard.TestScenario;
import org.gridmarket.shard.UnreplicatedShard;
import org.gridmarket.shard.history.ChargeReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two replicas have cut one history into different segments, and a reader changes from one to the other at each possible step. */
class SegmentBoundaryTest {
    private static final List<String> FEEDER_IDS = List.of("north-1", "south-1");

    @TempDir
    Path directory;

    private final List<UnreplicatedShard> replicas = new ArrayList<>();
    private final Set<String> expectedEvents = new TreeSet<>();

    @BeforeEach
    void tradeAndExpireEvents() throws IOException {
        ShardObserver observer = new ShardObserver() {
            @Override
            public void onEvent(DeviceEvent event) {
                addEvent(event, expectedEvents);
            }
        };
        replicas.add(new UnreplicatedShard(directory.resolve("a"), observer, 2500));
        replicas.add(new UnreplicatedShard(directory.resolve("b"), ShardObserver.NONE, 4000));
        TestScenario.SCENARIO.forEachSetupOperation(this::applyOperation);
        TestScenario.SCENARIO.getTimedOperations().forEach(entry -> applyOperation(entry.operation()));
        List<Device> devices = new ArrayList<>();
        TestScenario.SCENARIO.forEachDevice(devices::add);
        for (int sequence = 1; sequence <= 30; sequence++) {
            for (Device device : devices) {
                CommandBatchWriter writer = new CommandBatchWriter();
                writer.add(TestCommands.createCommand(device.id(), sequence));
                applyEntry(LogEntry.newBuilder()
                        .setTick(true)
                        .addCommandBatches(ScopedCommandBatch.newBuilder()
                                .setCommands(writer.finish())
                                .addDeviceIdPrefixes("")));
            }
        }
        for (UnreplicatedShard replica : replicas) {
            replica.restartFromSnapshot(1);
            assertThat(replica.getState().getHistory().listStatementFiles()).hasSizeGreaterThan(1);
        }
        assertThat(expectedEvents).hasSizeGreaterThan(16);
    }

    @AfterEach
    void closeReplicas() throws IOException {
        for (UnreplicatedShard replica : replicas) {
            replica.close();
        }
    }

    @Test
    void moveCopiesEveryChargeAcrossAChangeOfLeader() throws IOException {
        checkEachFailover(this::copyHistory);
    }

    @Test
    void invoiceReadsEveryChargeAcrossAChangeOfLeader() throws IOException {
        checkEachFailover(this::readCharges);
    }

    private interface HistoryPass {
        /** Adds the events that it reads to {@code events}, and returns the number of steps. */
        int readEvents(IntFunction<ShardState> leadersByStep, Set<String> events) throws IOException;
    }

    private void checkEachFailover(HistoryPass pass) throws IOException {
        for (int firstIndex = 0; firstIndex < replicas.size(); firstIndex++) {
            ShardState first = replicas.get(firstIndex).getState();
            ShardState second = replicas.get(1 - firstIndex).getState();
            int stepCount = pass.readEvents(step -> first, new TreeSet<>());
            for (int index = 0; index <= stepCount; index++) {
                int failoverStep = index;
                Set<String> events = new TreeSet<>();
                pass.readEvents(step -> step < failoverStep ? first : second, events);
                assertThat(events).as("failover at step %d", failoverStep).isEqualTo(expectedEvents);
            }
        }
    }

    private int copyHistory(IntFunction<ShardState> leadersByStep, Set<String> events) throws IOException {
        long endPosition = leadersByStep.apply(0).getHistory().getEndPosition();
        try (UnreplicatedShard destination =
                new UnreplicatedShard(Files.createTempDirectory(directory, "destination"), ShardObserver.NONE)) {
            int step = 0;
            for (HandoffProgress progress = HandoffProgress.getDefaultInstance();
                    progress.getCopiedPosition() < endPosition;
                    progress = destination.getState().getHandoffProgress()) {
                HandoffDelivery delivery = new MoveChunkReader(leadersByStep.apply(step++), FEEDER_IDS, 1)
                        .readDelivery(progress, endPosition, ByteString.EMPTY);
                destination.applyEntry(LogEntry.newBuilder()
                        .setMarketMillis(TestScenario.CLOCK.startMillis())
                        .addOperationBatches(OperationBatch.newBuilder()
                                .setHandoffStep(
                                        HandoffStep.newBuilder().setMoveId(1).setDelivery(delivery))));
            }
            readCharges(ignored -> destination.getState(), events);
            return step;
        }
    }

    private int readCharges(IntFunction<ShardState> leadersByStep, Set<String> events) throws IOException {
        ReadChargesRequest.Builder request = ReadChargesRequest.newBuilder()
                .setPeriod(PlanChargesRequest.newBuilder().setToMillis(InputBounds.MAX_TIME_MILLIS))
                .setEndOffset(leadersByStep.apply(0).getHistory().getEndPosition());
        FEEDER_IDS.forEach(id -> request.putStartOffsetsByMarketId(id, 0));
        int step = 0;
        ReadChargesResponse page;
        do {
            page = new ChargeReader(leadersByStep.apply(step++).getHistory(), request.build(), DeviceScope.ALL, 1)
                    .readPage();
            page.getEventsList().forEach(event -> addEvent(DecodedEvent.decode(event), events));
            request.setPosition(page.getNext());
        } while (page.hasNext());
        return step;
    }

    private static void addEvent(DeviceEvent event, Set<String> events) {
        if (event.getChangeCount() > 0) {
            events.add(event.getDeviceId() + " " + event.getSequence());
        }
    }

    private void applyOperation(Operation operation) {
        applyEntry(LogEntry.newBuilder()
                .addOperationBatches(OperationBatch.newBuilder()
                        .addOperations(OperationCodec.encode(operation).toByteString())));
    }

    private void applyEntry(LogEntry.Builder entry) {
        replicas.forEach(replica -> replica.applyEntry(entry.setMarketMillis(TestScenario.CLOCK.startMillis())));
    }
}
