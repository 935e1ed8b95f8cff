package org.gridmarket.core.book;

import java.nio.ByteBuffer;
import java.util.List;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.DeviceDetail;

/**
 * All that remains of a removed device in the {@link DeviceArchive}.
 *
 * @param ordinal see {@link DeviceTable#getOrdinal}
 * @param restrictions see {@link DeviceTable#getRestrictions}
 */
public record ArchivedDevice(DeviceDetail detail, int ordinal, int restrictions) {
    ArchivedDevice withLastPosition(long position) {
        return new ArchivedDevice(
                new DeviceDetail(
                        detail.device(),
                        true,
                        detail.nextSequence(),
                        detail.lastEventSequence(),
                        position,
                        List.of(),
                        List.of(),
                        detail.transfers(),
                        null,
                        detail.enrolmentHistory()),
                ordinal,
                restrictions);
    }

    /** The fields that devices with adjacent ids tend to share come first. */
    byte[] encode() {
        Codec writer = Codec.createWriter();
        Device device = detail.device();
        writer.readOrWriteField(restrictions);
        writer.readOrWriteField(device.aggregatorId());
        writer.readOrWriteField(device.kind().ordinal());
        writer.readOrWriteField(new long[] {device.maxImportWatts(), device.maxExportWatts(), device.minPowerWatts()});
        writer.readOrWriteField(device.homeId());
        writer.readOrWriteField(ordinal);
        writer.readOrWriteField(detail.nextSequence());
        writer.readOrWriteField(detail.lastEventSequence());
        writer.readOrWriteField(detail.lastPosition());
        DeviceChanges.readOrWriteTransfers(writer, detail.transfers());
        EnrolmentHistories.readOrWriteHistory(writer, detail.enrolmentHistory());
        return writer.drainToArray();
    }

    static ArchivedDevice decode(String deviceId, String feederId, byte[] bytes) {
        Codec reader = Codec.createReader(ByteBuffer.wrap(bytes));
        int restrictions = reader.readOrWriteField(0);
        String aggregatorId = reader.readOrWriteField("");
        DeviceKind kind = DeviceKind.values()[reader.readOrWriteField(0)];
        long[] watts = reader.readOrWriteField(new long[0]);
        String homeId = reader.readOrWriteField("");
        int ordinal = reader.readOrWriteField(0);
        DeviceDetail detail = new DeviceDetail(
                new Device(deviceId, homeId, feederId, kind, watts[0], watts[1], watts[2], aggregatorId),
                true,
                reader.readOrWriteField(0L),
                reader.readOrWriteField(0L),
                reader.readOrWriteField(0L),
                List.of(),
                List.of(),
                DeviceChanges.readOrWriteTransfers(reader, List.of()),
                null,
                EnrolmentHistories.readOrWriteHistory(reader, EnrolmentHistory.EMPTY));
        return new ArchivedDevice(detail, ordinal, restrictions);
    }
}
