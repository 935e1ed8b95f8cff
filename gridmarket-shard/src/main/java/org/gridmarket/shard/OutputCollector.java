package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventEncoder;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.control.EventRange;
import org.gridmarket.protocol.v1.FinalPrice;
import org.gridmarket.protocol.v1.log.LostRecords;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.protocol.v1.log.RecoveredRecords;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.protocol.v1.log.StatementBlock;
import org.gridmarket.shard.handoff.HandoffOutput;
import org.gridmarket.shard.history.RecordBuffer;
import org.gridmarket.shard.history.RecordKind;
import org.gridmarket.shard.history.SettlementHistory;

/** Holds back the markets' output until their entry is wholly applied, and keeps a running hash of it. */
final class OutputCollector implements ShardOutput, HandoffOutput {
    private final ShardObserver observer;
    private final EventEncoder encoder = new EventEncoder();
    private final RecordBuffer records;
    private final Map<Long, List<SettlementRow>> settledRowsBySlot = new TreeMap<>();
    private List<MarketMessage> messages = new ArrayList<>();
    private long lastSettlementPosition;
    private long settledBeforeMillis;
    private long runningHash;
    private boolean hasOwnedEvent;
    private HistoryEpochs epochs;

    OutputCollector(SnapshotHeader header, ShardObserver observer) {
        this.observer = observer;
        this.records = new RecordBuffer(header.getHistoryPosition());
        this.lastSettlementPosition = header.getLastSettlementPosition();
        this.settledBeforeMillis = header.getSettledBeforeMillis();
        this.runningHash = header.getRunningHash();
        this.epochs = new HistoryEpochs(
                header.getEpochStartPositionsList(), header.getEpochNumbersList(), header.getEpochOffsetShiftsList());
    }

    SnapshotHeader.Builder createSnapshotHeader() {
        return SnapshotHeader.newBuilder()
                .setHistoryPosition(records.getEndPosition())
                .setLastSettlementPosition(lastSettlementPosition)
                .setSettledBeforeMillis(settledBeforeMillis)
                .setRunningHash(runningHash)
                .addAllEpochStartPositions(epochs.startOffsets())
                .addAllEpochNumbers(epochs.numbers())
                .addAllEpochOffsetShifts(epochs.offsetShifts());
    }

    HistoryEpochs getEpochs() {
        return epochs;
    }

    /** Appends those lost records of {@code plan} that {@code recovered} lacks, and returns it with them. A whole plan starts the epoch of the later records. */
    RecoveredRecords appendLostRecords(RecoveryPlan plan, RecoveredRecords recovered) {
        RecoveredRecords.Builder result = recovered.toBuilder().setEpochId(plan.getEpochId());
        if (plan.getLostRecordsCount() > 0 && recovered.getEpochId() != plan.getEpochId()) {
            epochs = epochs.startUnshiftedEpoch(records.getEndPosition(), plan.getEpochId());
        }
        for (LostRecords lost : plan.getLostRecordsList()) {
            long moveId = lost.getArrival().getMove().getId();
            EventRange range = lost.getEvents();
            long knownCount = result.getEventCountsOrDefault(range.getMarketId(), 0);
            if (lost.hasEvents()) {
                range.getEventsList().stream()
                        .skip(Math.max(0, knownCount - range.getFromCount()))
                        .forEach(this::appendRecoveredEvent);
                result.putEventCounts(range.getMarketId(), Math.max(knownCount, range.getToCount()));
            } else if (!recovered.hasLastArrivalMoveId() || moveId > recovered.getLastArrivalMoveId()) {
                onMove(lost.getArrival());
                result.setLastArrivalMoveId(moveId);
            }
        }
        if (!plan.getIsPartial()) {
            epochs = epochs.startEpoch(records.getEndPosition(), plan.getEpochId());
        }
        return result.build();
    }

    private void appendRecoveredEvent(ByteString encoding) {
        byte[] bytes = encoding.toByteArray();
        DeviceEvent event = DecodedEvent.decode(bytes, 0, bytes.length);
        observer.onRecoveredEvent(event);
        hasOwnedEvent |= !event.getAggregatorId().isEmpty();
        records.append(RecordKind.EVENT, DeviceEvent.NO_POSITION, bytes, bytes.length);
    }

    void startEntry() {
        records.advance();
        hasOwnedEvent = false;
        messages = new ArrayList<>();
    }

    void onOperation(Operation operation, ByteString encoding) {
        observer.onOperation(operation);
        // The history keeps operations for ever, and measurements outnumber all others.
        if (!(operation instanceof Operation.EnrolDevices || operation instanceof Operation.ReportMeasurement)) {
            records.append(RecordKind.OPERATION, DeviceEvent.NO_POSITION, encoding.toByteArray(), encoding.size());
        }
    }

    @Override
    public long onEvent(DeviceEvent event) {
        observer.onEvent(event);
        hasOwnedEvent |= !event.getAggregatorId().isEmpty();
        int length = encoder.encode(event);
        return records.append(RecordKind.EVENT, event.getPreviousPosition(), encoder.getBytes(), length);
    }

    @Override
    public void onMessage(MarketMessage message) {
        messages.add(message);
        addToHash(ByteBuffer.wrap(message.payload()));
    }

    @Override
    public void onSettled(SettlementRow row) {
        observer.onSettled(row);
        settledRowsBySlot
                .computeIfAbsent(row.slotStartMillis(), slot -> new ArrayList<>())
                .add(row);
    }

    @Override
    public void onFinalPrice(String marketId, long slotStartMillis, int price) {
        byte[] payload = FinalPrice.newBuilder()
                .setMarketId(marketId)
                .setSlotStartMillis(slotStartMillis)
                .setPrice(price)
                .build()
                .toByteArray();
        records.append(RecordKind.FINAL_PRICE, DeviceEvent.NO_POSITION, payload, payload.length);
    }

    @Override
    public void onRecoveredPostings(SettlementRow row) {
        observer.onRecoveredPostings(row);
    }

    @Override
    public boolean acceptsPostings() {
        return observer.acceptsPostings();
    }

    @Override
    public void onPosting(Posting posting) {
        observer.onPosting(posting);
    }

    @Override
    public long getHistoryPosition() {
        return records.getEndPosition();
    }

    @Override
    public long getShiftedHistoryOffset() {
        return HistoryEpochs.toOffset(epochs.toPosition(records.getEndPosition()));
    }

    @Override
    public void onRecovery(long versionCount) {
        observer.onRecovery(versionCount);
    }

    @Override
    public long onCopiedEvent(long previousPosition, byte[] event) {
        observer.onCopiedEvent(event, 0, event.length);
        return records.append(RecordKind.COPIED_EVENT, previousPosition, event, event.length);
    }

    @Override
    public long onCopiedBlock(long previousPosition, StatementBlock block) {
        return records.append(
                RecordKind.COPIED_STATEMENTS, previousPosition, block.toByteArray(), block.getSerializedSize());
    }

    @Override
    public void onMove(MoveRecord record) {
        observer.onMove(record);
        records.append(RecordKind.MOVE, DeviceEvent.NO_POSITION, record.toByteArray(), record.getSerializedSize());
    }

    @Override
    public long flushSettlement() {
        settledRowsBySlot.forEach((slotStartMillis, rows) -> {
            lastSettlementPosition = SettlementHistory.appendSlot(
                    records, lastSettlementPosition, rows, slotStartMillis < settledBeforeMillis);
            raiseSettledBeforeMillis(slotStartMillis + 1);
        });
        settledRowsBySlot.clear();
        return settledBeforeMillis;
    }

    @Override
    public void raiseSettledBeforeMillis(long millis) {
        settledBeforeMillis = Math.max(settledBeforeMillis, millis);
    }

    void finishEntry() {
        flushSettlement();
        if (!hasOwnedEvent) {
            records.markWithoutOwners();
        }
        addToHash(records.getBytes());
    }

    void addToHash(ByteBuffer bytes) {
        runningHash = Hashing.combine(runningHash, hashBytes(bytes));
    }

    static long hashBytes(ByteBuffer bytes) {
        long length = bytes.remaining();
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return length << Integer.SIZE | crc.getValue();
    }

    RecordBuffer getRecords() {
        return records;
    }

    List<MarketMessage> getMessages() {
        return messages;
    }

    long getLastSettlementPosition() {
        return lastSettlementPosition;
    }

    long getSettledBeforeMillis() {
        return settledBeforeMillis;
    }

    long getRunningHash() {
        return runningHash;
    }
}
