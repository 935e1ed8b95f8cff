package org.gridmarket.faultcheck.workload;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.faultcheck.history.Setting;
import org.gridmarket.faultcheck.history.Setting.Kind;
import org.gridmarket.faultcheck.history.Slots;

/**
 * An operator's HTTP call, with the values that it gives to the settings. An empty {@code body} is not sent.
 *
 * @param versionPath the resource whose ETag the call can send as If-Match
 */
record Change(String method, String path, String versionPath, Map<String, ?> body, Map<Setting, Long> values) {
    static final long ENROLLED = 1;

    /** Unlike the parameters, the list of tokens is read from the leader of the control shard. */
    private static final String CONTROL_VERSION_PATH = "/v1/tokens";

    /** Returns whether the call can lift a restriction, and so is refused without If-Match. */
    boolean needsVersion() {
        return body.containsKey("replace") || body.containsKey("marginKw") || isRating();
    }

    private boolean isRating() {
        return method.equals("PATCH") && body.containsKey("importLimitKw");
    }

    static Change setLimits(String marketId, long startMillis, int slotCount, long importWatts, long exportWatts) {
        long endMillis = startMillis + slotCount * Slots.LENGTH_MILLIS;
        Map<Setting, Long> values = new HashMap<>();
        for (long slotMillis = startMillis; slotMillis < endMillis; slotMillis += Slots.LENGTH_MILLIS) {
            values.put(new Setting(Kind.IMPORT_LIMIT, marketId, slotMillis), importWatts);
            values.put(new Setting(Kind.EXPORT_LIMIT, marketId, slotMillis), exportWatts);
        }
        Map<String, ?> body = Map.of(
                "start",
                formatTime(startMillis),
                "end",
                formatTime(endMillis),
                "importLimitKw",
                toKilowatts(importWatts),
                "exportLimitKw",
                toKilowatts(exportWatts),
                "aboveRating",
                true,
                "replace",
                true);
        return postToMarket(marketId, "limits", body, values);
    }

    /** It replaces only the export limits of that slot. */
    static Change planExportLimit(String marketId, long slotMillis, long watts) {
        Map<String, ?> body = Map.of(
                "start",
                formatTime(slotMillis),
                "end",
                formatTime(slotMillis + Slots.LENGTH_MILLIS),
                "exportLimitKw",
                toKilowatts(watts),
                "replace",
                true);
        return postToMarket(
                marketId, "limits", body, Map.of(new Setting(Kind.EXPORT_LIMIT, marketId, slotMillis), watts));
    }

    /** It must leave every lower planned limit in force, so it has no values. */
    static Change setOpenEndedExportLimit(String marketId, long watts) {
        return postToMarket(marketId, "limits", Map.of("exportLimitKw", toKilowatts(watts)), Map.of());
    }

    static Change setMargin(String marketId, long watts) {
        return postToMarket(
                marketId,
                "margin",
                Map.of("marginKw", toKilowatts(watts)),
                Map.of(new Setting(Kind.MARGIN, marketId), watts));
    }

    static Change setBaseLoad(String marketId, long slotMillis, long watts) {
        return postToMarket(
                marketId,
                "base-load",
                Map.of("baseLoad", List.of(Map.of("start", formatTime(slotMillis), "loadKw", toKilowatts(watts)))),
                Map.of(new Setting(Kind.BASE_LOAD, marketId, slotMillis), watts));
    }

    static Change publishSupply(String rootId, long slotMillis, long watts) {
        Map<String, ?> tranche = Map.of("pricePerMwh", 50, "quantityKw", toKilowatts(watts));
        return postToMarket(
                rootId,
                "supply",
                Map.of("slots", List.of(Map.of("start", formatTime(slotMillis), "tranches", List.of(tranche)))),
                Map.of(new Setting(Kind.SUPPLY, rootId, slotMillis), watts));
    }

    /** All of {@code devices} must be on one feeder. */
    static Change enrolDevices(List<Device> devices) {
        Map<Setting, Long> values = new HashMap<>();
        devices.forEach(device -> values.put(new Setting(Kind.ENROLMENT, device.id()), ENROLLED));
        List<?> descriptions = devices.stream()
                .map(device -> Map.of(
                        "deviceId", device.id(),
                        "homeId", device.homeId(),
                        "kind", device.kind().name().toLowerCase(Locale.ROOT),
                        "maxImportKw", toKilowatts(device.maxImportWatts()),
                        "maxExportKw", toKilowatts(device.maxExportWatts())))
                .toList();
        return postToMarket(devices.get(0).feederId(), "devices", Map.of("devices", descriptions), values);
    }

    static Change removeDevice(Device device) {
        return deleteResource(
                "/v1/devices/", formatVersionPath(device.feederId()), new Setting(Kind.ENROLMENT, device.id()));
    }

    static Change changeDevice(Device device, Map<String, ?> body) {
        return new Change("PATCH", "/v1/devices/" + device.id(), formatVersionPath(device.feederId()), body, Map.of());
    }

    /** The history has no values for the changes of the network. The audit of the logs checks them. */
    static Change setImportRating(String marketId, long watts) {
        return callMarket("PATCH", marketId, "", Map.of("importLimitKw", toKilowatts(watts)));
    }

    static Change callMarket(String method, String marketId, String subpath, Map<String, ?> body) {
        return new Change(method, "/v1/markets/" + marketId + subpath, formatVersionPath(marketId), body, Map.of());
    }

    static Change addMarket(NetworkNode node) {
        Map<String, ?> body = Map.of(
                "marketId", node.id(),
                "kind", node.kind().name().toLowerCase(Locale.ROOT),
                "parentId", Objects.requireNonNull(node.parentId()),
                "importLimitKw", toKilowatts(node.importLimitWatts()),
                "exportLimitKw", toKilowatts(node.exportLimitWatts()),
                // With a forecast of 0 kW for any time, the feeder has no base load, and trades at once.
                "baseLoad", List.of(Map.of("start", "1970-01-01T00:00:00Z", "loadKw", 0)));
        return new Change("POST", "/v1/markets", CONTROL_VERSION_PATH, body, Map.of());
    }

    static Change setParameter(String key, long value) {
        return new Change(
                "PATCH",
                "/v1/parameters",
                CONTROL_VERSION_PATH,
                Map.of(key, value),
                Map.of(new Setting(Kind.PARAMETER, key), value));
    }

    /** The token's only device id prefix is {@code value}, which identifies the call that created it. */
    static Change createToken(String name, long value) {
        return new Change(
                "POST",
                "/v1/tokens",
                CONTROL_VERSION_PATH,
                Map.of("name", name, "role", "aggregator", "deviceIdPrefixes", List.of(Long.toString(value))),
                Map.of(new Setting(Kind.TOKEN, name), value));
    }

    static Change revokeToken(String name) {
        return deleteResource("/v1/tokens/", CONTROL_VERSION_PATH, new Setting(Kind.TOKEN, name));
    }

    private static Change postToMarket(
            String marketId, String resource, Map<String, ?> body, Map<Setting, Long> values) {
        return new Change(
                "POST", "/v1/markets/" + marketId + "/" + resource, formatVersionPath(marketId), body, values);
    }

    private static String formatVersionPath(String marketId) {
        return "/v1/markets/" + marketId + "/change";
    }

    private static Change deleteResource(String collectionPath, String versionPath, Setting setting) {
        return new Change(
                "DELETE", collectionPath + setting.name(), versionPath, Map.of(), Map.of(setting, Setting.ABSENT));
    }

    private static BigDecimal toKilowatts(long watts) {
        return BigDecimal.valueOf(watts, 3);
    }

    private static String formatTime(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }
}
