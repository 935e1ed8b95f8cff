package org.gridmarket.protocol.change;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.market.SettingValues;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.protocol.LimitViewCodec;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;
import org.gridmarket.protocol.v1.ListChangesRequest;
import org.gridmarket.protocol.v1.ListChangesResponse;

/** Converts between the entries of a {@link ChangeLog} and the records of the API. */
public final class ChangeRecords {
    public static final int MAX_LISTED_COUNT = 1000;

    /** The following bound the size of a record. Each covers an ordinary call. */
    private static final int MAX_LIMIT_COUNT = 16;

    private static final int MAX_LOAD_COUNT = 144;
    private static final int MAX_TRANCHE_COUNT = 512;
    private static final int MAX_DEVICE_COUNT = 16;

    private ChangeRecords() {}

    /** Encodes the values of {@code values} that {@code other}, which is of the same type, does not have. */
    public static ChangeValue encodeValues(SettingValues values, SettingValues other) {
        ChangeValue.Builder message = ChangeValue.newBuilder();
        if (values instanceof SettingValues.LimitValues limits) {
            selectDifferent(limits.limits(), ((SettingValues.LimitValues) other).limits(), MAX_LIMIT_COUNT, message)
                    .forEach(limit -> message.addLimits(LimitViewCodec.encode(limit)));
            Optional.ofNullable(limits.lowestWatts().get(Direction.IMPORT)).ifPresent(message::setImportLimitWatts);
            Optional.ofNullable(limits.lowestWatts().get(Direction.EXPORT)).ifPresent(message::setExportLimitWatts);
        } else if (values instanceof SettingValues.NodeValue value) {
            message.setImportLimitWatts(value.node().importLimitWatts())
                    .setExportLimitWatts(value.node().exportLimitWatts());
            value.node()
                    .deviceBound()
                    .findKilowatts(Direction.IMPORT)
                    .ifPresent(kilowatts -> message.putAttributes("maxDeviceImportKw", kilowatts.toPlainString()));
            value.node()
                    .deviceBound()
                    .findKilowatts(Direction.EXPORT)
                    .ifPresent(kilowatts -> message.putAttributes("maxDeviceExportKw", kilowatts.toPlainString()));
        } else if (values instanceof SettingValues.ParentValue value) {
            message.putAttributes("parentId", value.parentId());
            Optional.ofNullable(value.newParentId()).ifPresent(id -> message.putAttributes("newParentId", id));
        } else if (values instanceof SettingValues.MeterValue meter) {
            Optional.ofNullable(meter.measurement())
                    .ifPresent(measurement -> message.putAttributes(
                                    "importReductionKw",
                                    Units.toKilo(measurement.importReductionWatts())
                                            .toPlainString())
                            .putAttributes(
                                    "exportReductionKw",
                                    Units.toKilo(measurement.exportReductionWatts())
                                            .toPlainString()));
        } else if (values instanceof SettingValues.MarginValue margin) {
            message.setMarginWatts(margin.watts());
        } else if (values instanceof SettingValues.BaseLoadValues forecast) {
            long previousMillis = 0;
            for (BaseLoad load : selectDifferent(
                    forecast.loads(), ((SettingValues.BaseLoadValues) other).loads(), MAX_LOAD_COUNT, message)) {
                message.addBaseLoadHalfHourSteps((load.startMillis() - previousMillis) / BaseLoad.PERIOD_MILLIS)
                        .addBaseLoadWatts(load.watts());
                previousMillis = load.startMillis();
            }
        } else if (values instanceof SettingValues.SupplyValues supply) {
            int slotTrancheCount = supply.slots().stream()
                    .mapToInt(slot -> slot.tranches().size())
                    .reduce(1, Math::max);
            selectDifferent(
                            supply.slots(),
                            ((SettingValues.SupplyValues) other).slots(),
                            MAX_TRANCHE_COUNT / slotTrancheCount,
                            message)
                    .forEach(slot -> message.addSlots(OperationCodec.encodeSupply(slot)));
        } else if (values instanceof SettingValues.DeviceAttributes attributes) {
            Device device = Objects.requireNonNull(attributes.device());
            message.putAttributes(
                            "maxImportKw", Units.toKilo(device.maxImportWatts()).toPlainString())
                    .putAttributes(
                            "maxExportKw", Units.toKilo(device.maxExportWatts()).toPlainString())
                    .putAttributes(
                            "minPowerKw", Units.toKilo(device.minPowerWatts()).toPlainString())
                    .putAttributes("aggregatorId", device.aggregatorId());
        } else {
            message.addAllEnrolledDeviceIds(selectDifferent(
                    ((SettingValues.DeviceValues) values).enrolledIds(),
                    ((SettingValues.DeviceValues) other).enrolledIds(),
                    MAX_DEVICE_COUNT,
                    message));
        }
        return message.build();
    }

    /** Returns the first {@code maxCount} elements that {@code others} lacks, and counts the rest in {@code message}. */
    private static <T> List<T> selectDifferent(
            List<T> elements, List<T> others, int maxCount, ChangeValue.Builder message) {
        Set<T> otherSet = new HashSet<>(others);
        List<T> different =
                elements.stream().filter(element -> !otherSet.contains(element)).toList();
        message.setOmittedCount(Math.max(0, different.size() - maxCount));
        return different.subList(0, Math.min(maxCount, different.size()));
    }

    public static List<BaseLoad> decodeBaseLoads(ChangeValue value) {
        List<BaseLoad> loads = new ArrayList<>();
        long startMillis = 0;
        for (int index = 0; index < value.getBaseLoadWattsCount(); index++) {
            startMillis += value.getBaseLoadHalfHourSteps(index) * BaseLoad.PERIOD_MILLIS;
            loads.add(new BaseLoad(startMillis, value.getBaseLoadWatts(index)));
        }
        return loads;
    }

    /** Returns the records that {@code request} selects among {@code entries}, which are in order of execution. */
    public static ListChangesResponse selectRecords(List<ChangeLog.Entry> entries, ListChangesRequest request) {
        InputBounds.checkRange("max_count", request.getMaxCount(), 1, MAX_LISTED_COUNT);
        List<ChangeRecord> latestFirst = Lists.reverse(entries).stream()
                .filter(entry -> !request.hasBeforeMillis() || entry.getTimeMillis() < request.getBeforeMillis())
                .map(ChangeRecords::decodeEntry)
                .filter(record -> !request.hasAction() || record.getAction() == request.getAction())
                .filter(record -> !request.hasMarketId() || record.getMarketId().equals(request.getMarketId()))
                .limit(request.getMaxCount())
                .toList();
        return ListChangesResponse.newBuilder()
                .addAllChanges(Lists.reverse(latestFirst))
                .build();
    }

    public static ChangeRecord decodeEntry(ChangeLog.Entry entry) {
        try {
            return ChangeRecord.parseFrom(entry.getDescription()).toBuilder()
                    .setVersion(entry.getVersion())
                    .setTimeMillis(entry.getTimeMillis())
                    .build();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the record of change " + entry.getVersion() + " is malformed", exception);
        }
    }
}
