package org.gridmarket.scenario.result;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.scenario.csv.CsvOutput;

/**
 * One event in the binary form in which it is sorted. The form lives only as long as its {@link FillsWriter}.
 *
 * <pre>
 * int length, long time, long sequence, device id, order id, feeder id, long quote version, int quote age
 * per change: byte kind, unsigned int start second, short duration in seconds, int power, int energy, long amount
 * </pre>
 *
 * An id is a short length and the bytes of its CSV field.
 */
final class FillRecord {
    static final List<String> COLUMNS = List.of(
            "time",
            "device_id",
            "event_sequence",
            "order_id",
            "feeder_id",
            "kind",
            "start",
            "end",
            "power_w",
            "energy_wh",
            "amount_gbp",
            "quote_version",
            "quote_age_ms");

    private static final List<FillKind> KINDS = List.of(FillKind.values());
    private static final int TIME_OFFSET = 4;
    private static final int SEQUENCE_OFFSET = 12;
    private static final int DEVICE_ID_OFFSET = 20;
    private static final int MAX_HEADER_BYTES = 32 + 3 * (2 * InputBounds.MAX_ID_BYTES + 8);
    private static final int CHANGE_BYTES = 23;

    private final ByteBuffer bytes;

    private FillRecord(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    static int computeMaxBytes(DeviceEvent event) {
        return MAX_HEADER_BYTES + CHANGE_BYTES * event.getChangeCount();
    }

    static void encode(DeviceEvent event, ByteBuffer buffer) {
        int offset = buffer.position();
        buffer.putInt(0).putLong(event.getTimeMillis()).putLong(event.getSequence());
        putId(buffer, event.getDeviceId());
        putId(buffer, event.getOrderId());
        putId(buffer, event.getFeederId());
        buffer.putLong(event.getQuoteVersion()).putInt(event.getQuoteAgeMillis());
        for (int index = 0; index < event.getChangeCount(); index++) {
            long startSecond = event.getChangeStartMillis(index) / 1000;
            buffer.put((byte) event.getChangeKind(index).ordinal());
            buffer.putInt((int) startSecond).putShort((short) (event.getChangeEndMillis(index) / 1000 - startSecond));
            buffer.putInt(event.getChangePowerWatts(index)).putInt(event.getChangeEnergyWh(index));
            buffer.putLong(event.getChangeAmount(index));
        }
        buffer.putInt(offset, buffer.position() - offset);
    }

    static FillRecord read(DataInputStream stream) throws IOException {
        byte[] bytes = new byte[stream.readInt()];
        stream.readFully(bytes, TIME_OFFSET, bytes.length - TIME_OFFSET);
        return new FillRecord(ByteBuffer.wrap(bytes));
    }

    static int compare(FillRecord first, FillRecord second) {
        return compareAt(first.bytes, 0, second.bytes, 0);
    }

    /** Compares two encoded records by time, device id and sequence. */
    static int compareAt(ByteBuffer first, int firstOffset, ByteBuffer second, int secondOffset) {
        int comparison =
                Long.compare(first.getLong(firstOffset + TIME_OFFSET), second.getLong(secondOffset + TIME_OFFSET));
        if (comparison == 0) {
            comparison = compareIds(first, firstOffset + DEVICE_ID_OFFSET, second, secondOffset + DEVICE_ID_OFFSET);
        }
        return comparison != 0
                ? comparison
                : Long.compare(
                        first.getLong(firstOffset + SEQUENCE_OFFSET), second.getLong(secondOffset + SEQUENCE_OFFSET));
    }

    int getByteCount() {
        return bytes.capacity();
    }

    void writeRows(CsvOutput output) {
        bytes.position(TIME_OFFSET);
        long timeMillis = bytes.getLong();
        long sequence = bytes.getLong();
        byte[] deviceId = readId();
        byte[] orderId = readId();
        byte[] feederId = readId();
        long quoteVersion = bytes.getLong();
        int quoteAgeMillis = bytes.getInt();
        while (bytes.hasRemaining()) {
            output.addTimeWithMillis(timeMillis).addEncoded(deviceId).addInteger(sequence);
            output.addEncoded(orderId).addEncoded(feederId).addEnum(KINDS.get(bytes.get()));
            long startMillis = Integer.toUnsignedLong(bytes.getInt()) * 1000;
            output.addTime(startMillis).addTime(startMillis + bytes.getShort() * 1000L);
            output.addInteger(bytes.getInt()).addInteger(bytes.getInt()).addPounds(bytes.getLong());
            output.addInteger(quoteVersion).addInteger(quoteAgeMillis).endRow();
        }
    }

    private static int compareIds(ByteBuffer first, int firstOffset, ByteBuffer second, int secondOffset) {
        int firstLength = first.getShort(firstOffset);
        int secondLength = second.getShort(secondOffset);
        for (int index = Short.BYTES; index < Short.BYTES + Math.min(firstLength, secondLength); index++) {
            int comparison = Byte.compareUnsigned(first.get(firstOffset + index), second.get(secondOffset + index));
            if (comparison != 0) {
                return comparison;
            }
        }
        return Integer.compare(firstLength, secondLength);
    }

    private static void putId(ByteBuffer buffer, String id) {
        byte[] field = CsvOutput.encodeText(id);
        buffer.putShort((short) field.length).put(field);
    }

    private byte[] readId() {
        byte[] field = new byte[bytes.getShort()];
        bytes.get(field);
        return field;
    }
}
