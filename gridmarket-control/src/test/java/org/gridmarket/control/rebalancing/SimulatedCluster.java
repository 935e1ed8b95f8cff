package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.groups.Tuple;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventEncoder;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.FinalPrice;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.PlanChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesResponse;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.LostStays;
import org.gridmarket.protocol.v1.log.MoveUpdate;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.shard.BatchOutcome;
import org.gridmarket.shard.EntryOutcome;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.ShardView;
import org.gridmarket.shard.TestCommands;
import org.gridmarket.shard.TestScenario;
import org.gridmarket.shard.UnreplicatedShard;
import org.gridmarket.shard.handoff.MarketHistories;
import org.gridmarket.shard.history.ChargeReader;
import org.gridmarket.shard.history.SettlementIndex;

/**
 * Two shards and a control state on one thread. Before each call of a driver, market time advances, a device trades,
 * and the invariants are checked. One chosen call fails, before or after it commits.
 */
final class SimulatedCluster implements MoveDriver.Cluster, AutoCloseable {
    static final String DEVICE_ID = "ev-1";
    private static final List<String> MARKET_IDS = List.of("north", "north-1");
    private static final int DELIVERY_BYTES = 2048;

    private final List<UnreplicatedShard> shards = new ArrayList<>();
    private final long[] chargesByShardIndex = new long[2];
    private final List<Runnable> pastCalls = new ArrayList<>();
    private final List<String> emittedEvents = new ArrayList<>();
    private final List<Long> eventTimesMillis = new ArrayList<>();
    private final List<DecodedEvent> recordedEvents = new ArrayList<>();
    private final List<LogEntry> firstShardEntries = new ArrayList<>();
    private ControlView control;
    private long marketMillis = TestScenario.CLOCK.startMillis();
    private long millisPerCall;
    private long nextSequence = 1;
    private int remainingCrashPoints = -1;
    private int unreachableShardId;
    private boolean isDeposed;
    private int retainedSegmentCount = Integer.MAX_VALUE;

    static final class CrashException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    SimulatedCluster(Path directory) throws IOException {
        ControlState.Builder state = ControlState.newBuilder()
                .setFormatVersion(ControlView.FORMAT_VERSION)
                .setRulesVersion(MarketShard.RULES_VERSION)
                .setVersion(1)
                .setLoad(Load.newBuilder().setPhase(Load.Phase.LOADED));
        MARKET_IDS.forEach(
                id -> state.addMarketsBuilder().setShardId(1).getMarketBuilder().setId(id));
        for (int shardId : List.of(1, 2)) {
            state.addShardsBuilder().setId(shardId);
            shards.add(new UnreplicatedShard(directory.resolve("shard-" + shardId), new ShardObserver() {
                @Override
                public void onEvent(DeviceEvent event) {
                    recordEvent(shardId, event);
                }
            }));
        }
        control = new ControlView(state.build());
        applyOperation(2, new Operation.Configure(TestScenario.SCENARIO.getParameters()));
        TestScenario.SCENARIO.forEachSetupOperation(operation -> applyOperation(1, operation));
        TestScenario.SCENARIO.getTimedOperations().forEach(entry -> applyOperation(1, entry.operation()));
        for (int round = 0; round < 25; round++) {
            runTradingRound();
        }
        // This order stays live, so that every slot has postings when it closes.
        executeCommand(1, TestCommands.createCommand("battery-1", 1));
    }

    void setMillisPerCall(long millis) {
        millisPerCall = millis;
    }

    void setUnreachableShardId(int shardId) {
        unreachableShardId = shardId;
    }

    /** Makes both shards delete their older events at each crash. */
    void setRetainedSegmentCount(int segmentCount) {
        retainedSegmentCount = segmentCount;
    }

    /** Each call has two crash points: before and after its commit. */
    void scheduleCrash(int crashPoint) {
        remainingCrashPoints = crashPoint;
    }

    /** Moves the markets, with a restart and a new driver after a crash. Returns whether the crash occurred. */
    boolean moveMarkets(int destinationShardId) throws Exception {
        control = control.applyChange(MoveChanges.startMove(
                control,
                StartMoveRequest.newBuilder()
                        .addAllMarketIds(MARKET_IDS)
                        .setDestinationShardId(destinationShardId)
                        .build()));
        boolean crashed = false;
        while (!MoveChanges.listRunningMoves(control).isEmpty()) {
            MarketMove move = MoveChanges.listRunningMoves(control).get(0);
            try {
                new MoveDriver(move, getState(move.getSourceShardId()), this, DELIVERY_BYTES).completeMove();
            } catch (CrashException exception) {
                crashed = true;
                for (UnreplicatedShard shard : shards) {
                    shard.restartFromSnapshot(retainedSegmentCount);
                }
            }
        }
        remainingCrashPoints = -1;
        return crashed;
    }

    List<LogEntry> copyFirstShardLog() {
        return List.copyOf(firstShardEntries);
    }

    /**
     * Replaces shard 1 with a survivor that has only {@code entries}, and returns the charges that its settlement lacks.
     *
     * @param maxStayCount the number of stays whose rows fit one entry
     */
    long recoverFirstShard(Path directory, List<LogEntry> entries, int maxStayCount) throws IOException {
        UnreplicatedShard survivor = new UnreplicatedShard(directory, ShardObserver.NONE);
        shards.set(0, survivor).close();
        entries.forEach(entry -> survivor.applyEntry(entry.toBuilder()));

        StaySelection selection = getState(1).query(view -> view.handoff().selectLostDepartures(1));
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder().addAllLostStays(selectStays(selection, maxStayCount));
        for (MarketCopy copy : getState(2).query(view -> view.handoff().listCopies())) {
            plan.addLostDeparturesBuilder()
                    .setId(copy.getMoveId())
                    .addMarketIds(copy.getMarketId())
                    .setSourceShardId(1)
                    .setDestinationShardId(2);
        }
        survivor.forceRecovery();
        applyEntry(1, LogEntry.newBuilder().setRecoveryPlan(plan));
        survivor.restartFromSnapshot(retainedSegmentCount);
        for (Optional<StaySelection> missing = selectMissingStays();
                missing.isPresent();
                missing = selectMissingStays()) {
            HandoffStep.Builder step = HandoffStep.newBuilder()
                    .setLostStays(LostStays.newBuilder().addAllStays(selectStays(missing.get(), maxStayCount)));
            // A leader repeats a step whose result it has not received.
            OperationBatch batch =
                    OperationBatch.newBuilder().setHandoffStep(step).build();
            applyEntry(1, LogEntry.newBuilder().addOperationBatches(batch).addOperationBatches(batch));
        }
        return chargesByShardIndex[0] - sumSettledCharges(1);
    }

    private Optional<StaySelection> selectMissingStays() {
        return getState(1).query(view -> view.handoff().getSettlementGaps().selectMissingStays());
    }

    private List<LostStay> selectStays(StaySelection selection, int maxStayCount) {
        List<LostStay> stays = getState(2).query(view -> view.handoff().selectStays(selection));
        return MarketHistories.limitSize(
                stays,
                stays.stream()
                        .limit(maxStayCount)
                        .mapToLong(LostStay::getSerializedSize)
                        .sum());
    }

    MarketAssignment getAssignment() {
        return MoveChanges.requireMarket(control, "north-1");
    }

    ShardState getState(int shardId) {
        return shards.get(shardId - 1).getState();
    }

    ApplyOperationsResponse applyOperation(int shardId, Operation operation) {
        return applyEntry(
                        shardId,
                        LogEntry.newBuilder()
                                .addOperationBatches(OperationBatch.newBuilder()
                                        .addOperations(
                                                OperationCodec.encode(operation).toByteString())))
                .operationResults()
                .get(0);
    }

    /**
     * Repeats every call so far, as deposed leaders might, and then checks the owner and the device's history.
     * Returns the number of its events that have expired.
     */
    int checkOwner(int shardId) throws IOException {
        Lists.reverse(pastCalls).forEach(Runnable::run);
        pastCalls.forEach(Runnable::run);
        assertThat(getAssignment().getShardId()).isEqualTo(shardId);
        assertThat(runTradingRound()).containsExactly(shardId);
        long lastPosition = repeatFirstCommand(shardId).lastPosition();
        int expiredCount =
                (int) getState(shardId).getDeviceHistory().findFirstSequence(lastPosition, emittedEvents.size()) - 1;
        long expiredBeforeMillis = getState(shardId).readExpiredBeforeMillis();
        assertThat(eventTimesMillis.subList(0, expiredCount))
                .as("times of the missing events")
                .allMatch(timeMillis -> timeMillis < expiredBeforeMillis);
        assertThat(DecodedEvent.decodeBatch(getState(shardId)
                        .getDeviceHistory()
                        .listEvents(DEVICE_ID, lastPosition, expiredCount + 1, emittedEvents.size())))
                .map(SimulatedCluster::describeEvent)
                .isEqualTo(emittedEvents.subList(expiredCount, emittedEvents.size()));
        checkStatement(shardId, 0);
        checkStatement(
                shardId, TestScenario.CLOCK.startMillis() + Duration.ofHours(5).toMillis());
        checkCharges(shardId);
        return expiredCount;
    }

    BatchOutcome.Repeat repeatFirstCommand(int shardId) {
        return executeCommand(shardId, TestCommands.createCommand(DEVICE_ID, 1))
                .repeats()
                .get(0);
    }

    /** Lets time pass, fills some more segments, and restarts both shards. */
    void advanceAndRestart(Duration duration) throws IOException {
        marketMillis += duration.toMillis();
        for (int round = 0; round < 30; round++) {
            runTradingRound();
        }
        for (UnreplicatedShard shard : shards) {
            shard.restartFromSnapshot(retainedSegmentCount);
        }
    }

    DeviceStatement readStatement(int shardId, long fromMillis) throws IOException {
        ShardState state = getState(shardId);
        return state.readStatement(
                state.query(view -> view.queries().findDevice(DEVICE_ID)),
                fromMillis,
                InputBounds.MAX_TIME_MILLIS,
                DeviceScope.ALL);
    }

    /** Compares each order's energy and amount with the emitted events. */
    void checkStatement(int shardId, long fromMillis) throws IOException {
        Map<String, Long> energyWhByOrderId = new LinkedHashMap<>();
        Map<String, Long> amountsByOrderId = new LinkedHashMap<>();
        for (DecodedEvent event : recordedEvents) {
            for (int index = 0; index < event.getChangeCount(); index++) {
                if (event.getChangeStartMillis(index) >= fromMillis) {
                    energyWhByOrderId.merge(event.getOrderId(), (long) event.getChangeEnergyWh(index), Long::sum);
                    amountsByOrderId.merge(event.getOrderId(), event.getChangeAmount(index), Long::sum);
                }
            }
        }
        assertThat(readStatement(shardId, fromMillis).getLinesList())
                .isNotEmpty()
                .map(line -> Tuple.tuple(line.getOrderId(), line.getEnergyWh(), line.getAmount()))
                .isEqualTo(energyWhByOrderId.keySet().stream()
                        .map(id -> Tuple.tuple(id, energyWhByOrderId.get(id), amountsByOrderId.get(id)))
                        .toList());
    }

    /** Compares a pass in small pages with the emitted events, and expects one final price for each closed slot that had supply. */
    private void checkCharges(int shardId) throws IOException {
        assertThat(readCharges(shardId).stream()
                        .flatMap(page -> page.getEventsList().stream())
                        .map(DecodedEvent::decode)
                        .filter(event -> event.getDeviceId().equals(DEVICE_ID))
                        .map(SimulatedCluster::describeCharges)
                        .collect(Collectors.toSet()))
                .isEqualTo(recordedEvents.stream()
                        .filter(event -> event.getChangeCount() > 0)
                        .map(SimulatedCluster::describeCharges)
                        .collect(Collectors.toSet()));
        long slotMillis = TestScenario.SCENARIO.getParameters().getSlotMillis();
        long endMillis = Math.min(
                TestScenario.SCENARIO.getEndMillis(),
                getState(1).query(view -> view.queries().getMarketMillis()));
        assertThat(readCharges(1).stream()
                        .flatMap(page -> page.getPricesList().stream())
                        .map(FinalPrice::getSlotStartMillis))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(TestScenario.CLOCK.startMillis() / slotMillis, endMillis / slotMillis)
                                .mapToObj(slot -> slot * slotMillis)
                                .toList());
    }

    private List<ReadChargesResponse> readCharges(int shardId) throws IOException {
        ShardState state = getState(shardId);
        ReadChargesRequest.Builder request = ReadChargesRequest.newBuilder()
                .setPeriod(PlanChargesRequest.newBuilder()
                        .setFromMillis(TestScenario.CLOCK.startMillis())
                        .setToMillis(InputBounds.MAX_TIME_MILLIS)
                        .setIncludesPrices(true))
                .setEndOffset(state.getHistory().getEndPosition());
        MARKET_IDS.forEach(id -> request.putStartOffsetsByMarketId(
                id, state.getImportedMarkets().getArrival(id).getStartPosition()));
        List<ReadChargesResponse> pages = new ArrayList<>();
        ReadChargesResponse page;
        do {
            page = new ChargeReader(state.getHistory(), request.build(), DeviceScope.ALL, 200).readPage();
            pages.add(page);
            request.setPosition(page.getNext());
        } while (page.hasNext());
        return pages;
    }

    private static String describeCharges(DeviceEvent event) {
        return event.getSequence() + " "
                + IntStream.range(0, event.getChangeCount())
                        .mapToObj(index -> List.of(event.getChangeStartMillis(index), event.getChangeAmount(index)))
                        .toList();
    }

    @Override
    public HandoffProgress commitStep(int shardId, HandoffStep step) throws TimeoutException {
        if (shardId == unreachableShardId) {
            throw new TimeoutException("no leader");
        }
        runCall(() -> applyEntry(
                shardId,
                LogEntry.newBuilder()
                        .addOperationBatches(OperationBatch.newBuilder().setHandoffStep(step))));
        return getState(shardId).getHandoffProgress();
    }

    @Override
    public void checkMemory(MarketMove move, long marketBytes) {}

    void deposeLeader() {
        isDeposed = true;
    }

    @Override
    public void checkLeadership(int shardId) {
        if (isDeposed) {
            throw new IllegalStateException("this node does not lead shard " + shardId);
        }
    }

    @Override
    public void checkControlShard() {
        runCall(() -> {});
    }

    @Override
    public long commitUpdate(MoveUpdate update) {
        runCall(() -> control = control.applyChange(MoveChanges.recordUpdate(control, update)));
        return control.getVersion();
    }

    @Override
    public void close() throws IOException {
        for (UnreplicatedShard shard : shards) {
            shard.close();
        }
    }

    private void runCall(Runnable commit) {
        marketMillis += millisPerCall;
        assertThat(runTradingRound()).hasSizeLessThan(2);
        pastCalls.add(commit);
        passCrashPoint();
        commit.run();
        passCrashPoint();
    }

    private void passCrashPoint() {
        if (remainingCrashPoints-- == 0) {
            throw new CrashException();
        }
    }

    /** Ticks both shards, sends the device's next command to both, and returns those that decided it. */
    private List<Integer> runTradingRound() {
        List<Integer> ownerIds = new ArrayList<>();
        boolean isMoving = false;
        for (int shardId : List.of(1, 2)) {
            applyEntry(
                    shardId,
                    LogEntry.newBuilder()
                            .setTick(true)
                            .addMessageBatches(shards.get(2 - shardId).takeMessages()));
            BatchOutcome outcome = executeCommand(shardId, TestCommands.createCommand(DEVICE_ID, nextSequence));
            if (outcome.getDecidedCount() == 1) {
                ownerIds.add(shardId);
            }
            isMoving |= outcome.rejections().stream().anyMatch(UndecidedCommand::getMoving);
            assertThat(sumSettledCharges(shardId))
                    .as("charges of shard %d", shardId)
                    .isEqualTo(chargesByShardIndex[shardId - 1]);
        }
        assertThat(isMoving || !ownerIds.isEmpty())
                .as("the command is decided or retryable")
                .isTrue();
        nextSequence += ownerIds.size();
        return ownerIds;
    }

    private long sumSettledCharges(int shardId) {
        ShardView view = getState(shardId).query(current -> current);
        try {
            return TestCommands.sumCharges(view.listOpenSettlement(0, InputBounds.MAX_TIME_MILLIS))
                    + TestCommands.sumCharges(new SettlementIndex()
                            .listRows(
                                    getState(shardId).getHistory(),
                                    view.lastSettlementPosition(),
                                    0,
                                    InputBounds.MAX_TIME_MILLIS,
                                    Integer.MAX_VALUE));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private BatchOutcome executeCommand(int shardId, Command command) {
        CommandBatchWriter writer = new CommandBatchWriter();
        writer.add(command);
        return applyEntry(
                        shardId,
                        LogEntry.newBuilder()
                                .addCommandBatches(ScopedCommandBatch.newBuilder()
                                        .setCommands(writer.finish())
                                        .addDeviceIdPrefixes("")))
                .batchOutcomes()
                .get(0);
    }

    private EntryOutcome applyEntry(int shardId, LogEntry.Builder entry) {
        // The second shard's clock lags by more than a slot, so each direction meets another order of closing.
        long lagMillis = shardId == 2 ? Duration.ofMinutes(40).toMillis() : 0;
        entry.setMarketMillis(marketMillis - lagMillis);
        if (shardId == 1) {
            firstShardEntries.add(entry.build());
        }
        return shards.get(shardId - 1).applyEntry(entry);
    }

    private void recordEvent(int shardId, DeviceEvent event) {
        chargesByShardIndex[shardId - 1] += TestCommands.sumAmounts(event);
        if (event.getDeviceId().equals(DEVICE_ID)) {
            emittedEvents.add(describeEvent(event));
            EventEncoder encoder = new EventEncoder();
            int length = encoder.encode(event);
            recordedEvents.add(DecodedEvent.decode(encoder.getBytes(), 0, length));
            eventTimesMillis.add(event.getTimeMillis());
        }
    }

    private static String describeEvent(DeviceEvent event) {
        return EventAudit.describeEvent(event) + " " + event.getCommand() + " " + TestCommands.sumAmounts(event);
    }
}
