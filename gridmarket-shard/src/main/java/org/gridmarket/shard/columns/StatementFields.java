package org.gridmarket.shard.columns;

import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.CHANGES_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.FEEDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.STATUS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.TIME_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.TYPE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.EventType.EVENT_TYPE_ACCEPTED_VALUE;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Reduces encoded events, one at a time, to the fields from which a statement is computed. */
public final class StatementFields {
    /** The fields up to the status, the changes, and any later field. */
    private static final int KEPT_FIELD_MASK = (2 << STATUS_FIELD_NUMBER) - 1 | 1 << CHANGES_FIELD_NUMBER;
    /** The changes count from the event's time rounded down to this unit. */
    private static final long ORIGIN_UNIT_MILLIS = TimeUnit.MINUTES.toMillis(30);

    private final MessageRow row = MessageRow.createForEvent();
    private final ByteCursor reduced = new ByteCursor();

    public void parseEvent(byte[] bytes, int offset, int length) {
        row.parse(bytes, offset, length);
    }

    public String getFeederId() {
        return new String(row.texts[FEEDER_ID_FIELD_NUMBER], StandardCharsets.UTF_8);
    }

    public long getTimeMillis() {
        return row.numbers[TIME_MILLIS_FIELD_NUMBER];
    }

    /** Returns whether the event changes a schedule or starts an order. */
    public boolean affectsStatement() {
        return row.hasField(CHANGES_FIELD_NUMBER) || row.numbers[TYPE_FIELD_NUMBER] == EVENT_TYPE_ACCEPTED_VALUE;
    }

    /** Appends the reduced event, which is still a valid encoding. It must be the last call for the event. */
    public void appendTo(ByteArrayOutputStream output) {
        row.fieldMask &= KEPT_FIELD_MASK;
        row.numbers[TIME_MILLIS_FIELD_NUMBER] -= getTimeMillis() % ORIGIN_UNIT_MILLIS;
        reduced.offset = 0;
        row.serialize(reduced);
        output.write(reduced.bytes, 0, reduced.offset);
    }
}
