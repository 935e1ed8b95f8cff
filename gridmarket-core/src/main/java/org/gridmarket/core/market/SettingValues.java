package org.gridmarket.core.market;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.jspecify.annotations.Nullable;

/** A market's present values of what one operation writes. */
public sealed interface SettingValues {
    /**
     * The limits around a change.
     *
     * @param limits the limits that the operation adds, shortens or removes
     * @param lowestWatts for each direction of the operation, the lowest limit or rating in its period
     */
    record LimitValues(List<ScheduledLimit> limits, Map<Direction, Long> lowestWatts) implements SettingValues {}

    record NodeValue(NetworkNode node) implements SettingValues {}

    /** The confirmed parent, and the destination of the open switch, if any. */
    record ParentValue(String parentId, @Nullable String newParentId) implements SettingValues {}

    record MeterValue(@Nullable MeasuredFlow measurement) implements SettingValues {}

    record MarginValue(long watts) implements SettingValues {}

    /** Omits the half hours that have no forecast. */
    record BaseLoadValues(List<BaseLoad> loads) implements SettingValues {}

    /** Omits the slots that have no supply. */
    record SupplyValues(List<SlotSupply> slots) implements SettingValues {}

    /** The operation's devices that are enrolled and not removed. */
    record DeviceValues(List<String> enrolledIds) implements SettingValues {}

    /** The attributes of a changed device, or null if the device is unknown. */
    record DeviceAttributes(@Nullable Device device) implements SettingValues {}
}
