package org.gridmarket.gateway.api;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.Units;
import org.gridmarket.protocol.LimitViewCodec;
import org.gridmarket.protocol.change.ChangeRecords;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;
import org.gridmarket.protocol.v1.OperationProto;
import org.jspecify.annotations.Nullable;

/** A recorded operator change. */
record ChangeJson(
        Instant time,
        String caller,
        String reason,
        ChangeRecord.Action action,
        @Nullable String marketId,
        @Nullable String limitId,
        @Nullable String deviceId,
        @Nullable String tokenName,
        long version,
        @Nullable Instant issuedAt,
        Map<String, Object> oldValue,
        Map<String, Object> newValue) {
    private record Load(Instant start, BigDecimal loadKw) {}

    private record Slot(Instant start, List<Tranche> tranches) {}

    private record Tranche(BigDecimal pricePerMwh, BigDecimal quantityKw) {}

    static ChangeJson of(ChangeRecord change) {
        String marketId = Strings.emptyToNull(change.getMarketId());
        String subject = Strings.emptyToNull(change.getSubject());
        boolean isOfDevice = change.getAction() == ChangeRecord.Action.CHANGE_DEVICE;
        return new ChangeJson(
                Instant.ofEpochMilli(change.getTimeMillis()),
                change.getCaller(),
                change.getReason(),
                change.getAction(),
                marketId,
                marketId == null || isOfDevice ? null : subject,
                isOfDevice ? subject : null,
                marketId == null ? subject : null,
                change.getVersion(),
                change.hasIssuedMillis() ? Instant.ofEpochMilli(change.getIssuedMillis()) : null,
                describeValue(change.getAction(), change.getOldValue()),
                describeValue(change.getAction(), change.getNewValue()));
    }

    private static Map<String, Object> describeValue(ChangeRecord.Action action, ChangeValue value) {
        Map<String, Object> members = new TreeMap<>(value.getNumbersMap());
        members.putAll(value.getAttributesMap());
        if (value.hasImportLimitWatts()) {
            members.put("importLimitKw", Units.toKilo(value.getImportLimitWatts()));
        }
        if (value.hasExportLimitWatts()) {
            members.put("exportLimitKw", Units.toKilo(value.getExportLimitWatts()));
        }
        if (value.getOmittedCount() > 0) {
            members.put("omittedCount", value.getOmittedCount());
        }
        switch (action) {
            case ADD_LIMIT, REMOVE_LIMIT ->
                members.put(
                        "limits",
                        value.getLimitsList().stream()
                                .map(LimitViewCodec::decode)
                                .map(LimitsJson.Limit::of)
                                .toList());
            case SET_MARGIN -> members.put("marginKw", Units.toKilo(value.getMarginWatts()));
            case SET_BASE_LOAD ->
                members.put(
                        "baseLoad",
                        ChangeRecords.decodeBaseLoads(value).stream()
                                .map(load ->
                                        new Load(Instant.ofEpochMilli(load.startMillis()), Units.toKilo(load.watts())))
                                .toList());
            case PUBLISH_SUPPLY ->
                members.put(
                        "slots",
                        value.getSlotsList().stream()
                                .map(ChangeJson::describeSlot)
                                .toList());
            case ENROL_DEVICES, REMOVE_DEVICES ->
                members.put("enrolledDeviceIds", List.copyOf(value.getEnrolledDeviceIdsList()));
            case CHANGE_DEVICE, END_METERING ->
                members.replaceAll((name, text) -> name.endsWith("Kw") ? new BigDecimal(text.toString()) : text);
            default -> {}
        }
        return members;
    }

    private static Slot describeSlot(OperationProto.SlotSupply slot) {
        return new Slot(
                Instant.ofEpochMilli(slot.getStartMillis()),
                slot.getTranchesList().stream()
                        .map(tranche -> new Tranche(
                                Units.toPoundsPerMwh(tranche.getPrice()), Units.toKilo(tranche.getQuantityWatts())))
                        .toList());
    }
}
