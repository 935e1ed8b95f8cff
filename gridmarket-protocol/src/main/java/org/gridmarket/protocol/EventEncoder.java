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

import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;

/** Encodes device events into a reusable buffer. Equal events give equal bytes. It is not thread-safe. */
public final class EventEncoder {
    private final WireWriter writer = new WireWriter();

    /**
     * Encodes all of {@code event} but its previous position as a {@code DeviceEvent} message.
     *
     * @return the length of the message, which starts at index 0 of {@link #getBytes}
     */
    public int encode(DeviceEvent event) {
        writer.clear();
        writeHeader(event);
        long originMillis = TimeSpans.computeOrigin(event.getTimeMillis());
        Command command = event.getCommand();
        if (command != null) {
            int contentOffset = writer.beginNested(COMMAND_FIELD_NUMBER);
            PackedCommand.write(command, originMillis, writer);
            writer.endNested(contentOffset);
        }
        if (event.getChangeCount() > 0) {
            int contentOffset = writer.beginNested(CHANGES_FIELD_NUMBER);
            PackedChanges.write(event, originMillis, writer);
            writer.endNested(contentOffset);
            writeReleaseMargins(event);
        }
        if (command != null) {
            writer.writeVarintField(SUBMISSION_ID_FIELD_NUMBER, command.submissionId());
        }
        EventCause cause = event.getCause();
        if (cause != null) {
            int contentOffset = writer.beginNested(CAUSE_FIELD_NUMBER);
            EventCauseCodec.write(cause, writer);
            writer.endNested(contentOffset);
        }
        writer.writeVarintField(MAX_LATER_CHARGE_FIELD_NUMBER, event.getMaxLaterCharge());
        if (!event.getAggregatorId().isEmpty()) {
            writer.writeStringField(AGGREGATOR_ID_FIELD_NUMBER, event.getAggregatorId());
        }
        return writer.getLength();
    }

    private void writeReleaseMargins(DeviceEvent event) {
        int count = event.getChangeCount();
        while (count > 0 && event.getChangeReleaseMargin(count - 1) == 0) {
            count--;
        }
        if (count > 0) {
            int contentOffset = writer.beginNested(RELEASE_MARGINS_FIELD_NUMBER);
            for (int index = 0; index < count; index++) {
                writer.writeSigned(event.getChangeReleaseMargin(index));
            }
            writer.endNested(contentOffset);
        }
    }

    /** Returns the buffer of the last {@link #encode} call. The next call overwrites or replaces it. */
    public byte[] getBytes() {
        return writer.getBytes();
    }

    private void writeHeader(DeviceEvent event) {
        writer.writeStringField(DEVICE_ID_FIELD_NUMBER, event.getDeviceId());
        writer.writeStringField(FEEDER_ID_FIELD_NUMBER, event.getFeederId());
        writer.writeStringField(ORDER_ID_FIELD_NUMBER, event.getOrderId());
        writer.writeVarintField(SEQUENCE_FIELD_NUMBER, event.getSequence());
        writer.writeVarintField(TIME_MILLIS_FIELD_NUMBER, event.getTimeMillis());
        writer.writeVarintField(TYPE_FIELD_NUMBER, EnumCodec.EVENT_TYPE.encode(event.getType()));
        writer.writeVarintField(STATUS_FIELD_NUMBER, EnumCodec.ORDER_STATUS.encode(event.getStatus()));
        writer.writeVarintField(REFUSAL_REASON_FIELD_NUMBER, EnumCodec.REFUSAL_REASON.encode(event.getRefusalReason()));
        writer.writeVarintField(FILLED_WH_FIELD_NUMBER, event.getFilledWh());
        writer.writeVarintField(QUEUED_WH_FIELD_NUMBER, event.getQueuedWh());
        writer.writeVarintField(PENDING_RELEASE_WH_FIELD_NUMBER, event.getPendingReleaseWh());
        writer.writeVarintField(QUOTE_VERSION_FIELD_NUMBER, event.getQuoteVersion());
        writer.writeVarintField(QUOTE_AGE_MILLIS_FIELD_NUMBER, event.getQuoteAgeMillis());
    }
}
