package org.gridmarket.protocol;

import org.gridmarket.protocol.v1.OrderProto;

/** Reads one field of an event that {@link EventEncoder} wrote, without decoding the rest. */
public final class EventFields {
    private EventFields() {}

    public static String readDeviceId(byte[] bytes, int offset, int length) {
        WireReader reader = new WireReader(bytes, offset, length);
        return reader.seekField(OrderProto.DeviceEvent.DEVICE_ID_FIELD_NUMBER) ? reader.readStringField() : "";
    }

    /** Returns the offset of the device id's first byte, or -1 if the id has fewer than {@code minLength} bytes. */
    public static int findDeviceId(byte[] bytes, int offset, int length, int minLength) {
        WireReader reader = new WireReader(bytes, offset, length);
        return reader.seekField(OrderProto.DeviceEvent.DEVICE_ID_FIELD_NUMBER)
                ? reader.findContentOffset(minLength)
                : -1;
    }

    public static String readFeederId(byte[] bytes, int offset, int length) {
        WireReader reader = new WireReader(bytes, offset, length);
        return reader.seekField(OrderProto.DeviceEvent.FEEDER_ID_FIELD_NUMBER) ? reader.readStringField() : "";
    }

    public static String readAggregatorId(byte[] bytes, int offset, int length) {
        WireReader reader = new WireReader(bytes, offset, length);
        return reader.seekField(OrderProto.DeviceEvent.AGGREGATOR_ID_FIELD_NUMBER) ? reader.readStringField() : "";
    }

    public static long readSequence(byte[] bytes, int offset, int length) {
        WireReader reader = new WireReader(bytes, offset, length);
        return reader.seekField(OrderProto.DeviceEvent.SEQUENCE_FIELD_NUMBER) ? reader.readVarintField() : 0;
    }

    /** Returns the sequence of the command that the event decides, or 0 if the market caused the event. */
    public static long readCommandSequence(byte[] bytes, int offset, int length) {
        WireReader reader = new WireReader(bytes, offset, length);
        return reader.seekField(OrderProto.DeviceEvent.COMMAND_FIELD_NUMBER)
                ? PackedCommand.readSequence(reader.readNestedField())
                : 0;
    }
}
