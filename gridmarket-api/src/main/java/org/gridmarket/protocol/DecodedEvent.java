package org.gridmarket.protocol;

import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.AGGREGATOR_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.CAUSE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.CHANGES_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.COMMAND_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.DEVICE_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.FEEDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.FILLED_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.MAX_LATER_CHARGE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.ORDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.PENDING_RELEASE_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.QUEUED_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.QUOTE_AGE_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.QUOTE_VERSION_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.REFUSAL_REASON_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.RELEASE_MARGINS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.SEQUENCE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.STATUS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.SUBMISSION_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.TIME_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.TYPE_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OrderProto;
import org.jspecify.annotations.Nullable;

/** A device event read from its encoding. Unlike the market's own instance it never changes, so a receiver may keep it. */
public final class DecodedEvent implements DeviceEvent {
    private final byte[] encoding;
    private final long position;
    private volatile @Nullable Fields fields;

    private DecodedEvent(byte[] encoding, long position) {
        this.encoding = encoding;
        this.position = position;
    }

    /** Decodes a {@code DeviceEvent} message whose history position is unknown. */
    public static DecodedEvent decode(byte[] bytes, int offset, int length) {
        return new DecodedEvent(Arrays.copyOfRange(bytes, offset, offset + length), NO_POSITION).checkEncoding();
    }

    public static DecodedEvent decode(ByteString bytes) {
        return new DecodedEvent(bytes.toByteArray(), NO_POSITION).checkEncoding();
    }

    /** Returns the events of {@code batch} with their positions. Each is parsed on first use, which a gateway never makes. */
    public static List<DecodedEvent> decodeBatch(EventBatch batch) {
        List<DecodedEvent> events = new ArrayList<>(batch.getPositionDeltasCount());
        WireReader reader = new WireReader(
                batch.getEvents().toByteArray(), 0, batch.getEvents().size());
        long position = 0;
        while (reader.seekField(OrderProto.DeviceEventList.EVENTS_FIELD_NUMBER)) {
            if (events.size() == batch.getPositionDeltasCount()) {
                throw new InvalidInputException("event batch has more events than its " + events.size() + " positions");
            }
            position += batch.getPositionDeltas(events.size());
            events.add(new DecodedEvent(reader.readBytesField(), position));
        }
        return events;
    }

    /** Returns the event's position in its shard's history, or {@link #NO_POSITION} for a repeated decision. */
    public long getPosition() {
        return position;
    }

    /** Returns {@link #NO_POSITION}: the chain of a device's events belongs to the history, not to the encoding. */
    @Override
    public long getPreviousPosition() {
        return NO_POSITION;
    }

    @Override
    public String getDeviceId() {
        return getFields().deviceId;
    }

    @Override
    public String getFeederId() {
        return getFields().feederId;
    }

    @Override
    public String getAggregatorId() {
        return getFields().aggregatorId;
    }

    @Override
    public long getSequence() {
        return getFields().sequence;
    }

    @Override
    public EventType getType() {
        return getFields().type;
    }

    @Override
    public long getTimeMillis() {
        return getFields().timeMillis;
    }

    /** The command has no submission id, so it equals one that is built from the same request. */
    @Override
    public @Nullable Command getCommand() {
        return getFields().command;
    }

    /** Returns whether {@code command}, which has the device and sequence of the decided one, is a retry of it by the same owner. */
    public boolean isDecisionOf(Command command) {
        Command original = getCommand();
        return original != null
                && (command.requiredOwner() == null || command.requiredOwner().equals(getAggregatorId()))
                && original.computeFingerprint() == command.computeFingerprint()
                && (command.submissionId() == Command.NO_SUBMISSION_ID
                        || command.submissionId() == getFields().submissionId);
    }

    @Override
    public String getOrderId() {
        return getFields().orderId;
    }

    @Override
    public OrderStatus getStatus() {
        return getFields().status;
    }

    @Override
    public @Nullable RefusalReason getRefusalReason() {
        return getFields().refusalReason;
    }

    @Override
    public @Nullable EventCause getCause() {
        return getFields().cause;
    }

    @Override
    public long getFilledWh() {
        return getFields().filledWh;
    }

    @Override
    public long getQueuedWh() {
        return getFields().queuedWh;
    }

    @Override
    public long getPendingReleaseWh() {
        return getFields().pendingReleaseWh;
    }

    @Override
    public long getMaxLaterCharge() {
        return getFields().maxLaterCharge;
    }

    @Override
    public long getQuoteVersion() {
        return getFields().quoteVersion;
    }

    @Override
    public int getQuoteAgeMillis() {
        return getFields().quoteAgeMillis;
    }

    @Override
    public int getChangeCount() {
        return getFields().changes.length / PackedChanges.COLUMN_COUNT;
    }

    @Override
    public FillKind getChangeKind(int index) {
        return EnumCodec.FILL_KIND.decode(getChange(index, PackedChanges.KIND) + 1);
    }

    @Override
    public long getChangeStartMillis(int index) {
        return getChange(index, PackedChanges.START);
    }

    @Override
    public long getChangeEndMillis(int index) {
        return getChange(index, PackedChanges.END);
    }

    @Override
    public int getChangePowerWatts(int index) {
        return (int) getChange(index, PackedChanges.POWER);
    }

    @Override
    public int getChangeEnergyWh(int index) {
        return (int) getChange(index, PackedChanges.ENERGY);
    }

    @Override
    public long getChangeReleaseMargin(int index) {
        return getChange(index, PackedChanges.RELEASE_MARGIN);
    }

    @Override
    public long getChangeAmount(int index) {
        return getChange(index, PackedChanges.AMOUNT);
    }

    @Override
    public String toString() {
        return "event " + getSequence() + " of device '" + getDeviceId() + "': " + getType() + ", order '"
                + getOrderId() + "' " + getStatus();
    }

    private long getChange(int index, int column) {
        return getFields().changes[index * PackedChanges.COLUMN_COUNT + column];
    }

    /** Returns the {@code DeviceEvent} message. */
    public ByteString getEncoding() {
        return UnsafeByteOperations.unsafeWrap(encoding);
    }

    void addTo(EventBatchWriter batch) {
        batch.addAtPosition(position, encoding, 0, encoding.length);
    }

    private DecodedEvent checkEncoding() {
        getFields();
        return this;
    }

    private Fields getFields() {
        Fields parsed = fields;
        if (parsed == null) {
            parsed = new Fields(new WireReader(encoding, 0, encoding.length));
            fields = parsed;
        }
        return parsed;
    }

    private static final class Fields {

        private static final long[] NO_CHANGES = {};

        private final EventType type;
        private final OrderStatus status;
        private final @Nullable Command command;
        private final long[] changes;
        private String deviceId = "";
        private String feederId = "";
        private String aggregatorId = "";
        private String orderId = "";
        private long sequence;
        private long timeMillis;
        private @Nullable RefusalReason refusalReason;
        private @Nullable EventCause cause;
        private long filledWh;
        private long queuedWh;
        private long pendingReleaseWh;
        private long maxLaterCharge;
        private long quoteVersion;
        private int quoteAgeMillis;
        private long submissionId;

        Fields(WireReader reader) {
            long typeNumber = 0;
            long statusNumber = 0;
            WireReader packedCommand = null;
            WireReader packedChanges = null;
            WireReader packedMargins = null;
            while (reader.hasRemaining()) {
                switch (reader.readFieldNumber()) {
                    case DEVICE_ID_FIELD_NUMBER -> deviceId = reader.readStringField();
                    case FEEDER_ID_FIELD_NUMBER -> feederId = reader.readStringField();
                    case ORDER_ID_FIELD_NUMBER -> orderId = reader.readStringField();
                    case SEQUENCE_FIELD_NUMBER -> sequence = reader.readVarintField();
                    case TIME_MILLIS_FIELD_NUMBER -> timeMillis = reader.readVarintField();
                    case TYPE_FIELD_NUMBER -> typeNumber = reader.readVarintField();
                    case STATUS_FIELD_NUMBER -> statusNumber = reader.readVarintField();
                    case REFUSAL_REASON_FIELD_NUMBER ->
                        refusalReason = EnumCodec.REFUSAL_REASON.decode(reader.readVarintField());
                    case FILLED_WH_FIELD_NUMBER -> filledWh = reader.readVarintField();
                    case QUEUED_WH_FIELD_NUMBER -> queuedWh = reader.readVarintField();
                    case PENDING_RELEASE_WH_FIELD_NUMBER -> pendingReleaseWh = reader.readVarintField();
                    case QUOTE_VERSION_FIELD_NUMBER -> quoteVersion = reader.readVarintField();
                    case QUOTE_AGE_MILLIS_FIELD_NUMBER -> quoteAgeMillis = (int) reader.readVarintField();
                    case COMMAND_FIELD_NUMBER -> packedCommand = reader.readNestedField();
                    case CHANGES_FIELD_NUMBER -> packedChanges = reader.readNestedField();
                    case RELEASE_MARGINS_FIELD_NUMBER -> packedMargins = reader.readNestedField();
                    case SUBMISSION_ID_FIELD_NUMBER -> submissionId = reader.readVarintField();
                    case MAX_LATER_CHARGE_FIELD_NUMBER -> maxLaterCharge = reader.readVarintField();
                    case AGGREGATOR_ID_FIELD_NUMBER -> aggregatorId = reader.readStringField();
                    case CAUSE_FIELD_NUMBER -> cause = EventCauseCodec.read(reader.readNestedField());
                    default -> reader.skipField();
                }
            }
            type = EnumCodec.EVENT_TYPE.decode(typeNumber);
            status = EnumCodec.ORDER_STATUS.decode(statusNumber);
            long originMillis = TimeSpans.computeOrigin(timeMillis);
            command = packedCommand == null ? null : PackedCommand.read(packedCommand, deviceId, orderId, originMillis);
            changes = packedChanges == null ? NO_CHANGES : PackedChanges.read(packedChanges, originMillis);
            if (packedMargins != null) {
                PackedChanges.readReleaseMargins(packedMargins, changes);
            }
        }
    }
}
