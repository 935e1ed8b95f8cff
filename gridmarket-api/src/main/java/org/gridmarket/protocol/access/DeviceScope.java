package org.gridmarket.protocol.access;

import java.util.List;
import org.gridmarket.core.network.Device;
import org.jspecify.annotations.Nullable;

/**
 * The devices that a token covers: all, those of {@code aggregatorId}, or those without an aggregator whose id starts with one of
 * {@code prefixes}. A prefix must not end inside a run of letters and digits: {@code acme} covers {@code acme-ev}, but not {@code acme2-ev}.
 */
public record DeviceScope(List<String> prefixes, String aggregatorId) {
    public static final DeviceScope ALL = new DeviceScope(List.of(""), Device.NO_AGGREGATOR);

    public DeviceScope {
        prefixes = List.copyOf(prefixes);
    }

    public boolean hasAggregatorId() {
        return !aggregatorId.isEmpty();
    }

    /** Returns the owner that each device of the scope has, or null if the scope has all devices. */
    public @Nullable String findRequiredOwner() {
        return equals(ALL) ? null : aggregatorId;
    }

    public boolean contains(String deviceId, String ownerId) {
        return (aggregatorId.equals(ownerId) || equals(ALL)) && mayContain(deviceId);
    }

    /** Returns whether the device is in the scope if it has the {@linkplain #findRequiredOwner required owner}. */
    public boolean mayContain(String deviceId) {
        for (int index = 0; index < prefixes.size(); index++) {
            if (matchesPrefix(deviceId, prefixes.get(index))) {
                return true;
            }
        }
        return hasAggregatorId();
    }

    /** Returns whether every id that starts with a prefix is in the scope. */
    public boolean hasOnlyTerminatedPrefixes() {
        return prefixes.stream().allMatch(DeviceScope::isTerminated);
    }

    private static boolean matchesPrefix(String deviceId, String prefix) {
        return deviceId.startsWith(prefix) && (prefix.isEmpty() || isPrefixLength(deviceId, prefix.length()));
    }

    /** Returns whether the first {@code length} characters of {@code deviceId}, at least one, cover it as a prefix. */
    public static boolean isPrefixLength(String deviceId, int length) {
        return !Character.isLetterOrDigit(deviceId.codePointBefore(length))
                || deviceId.length() == length
                || !Character.isLetterOrDigit(deviceId.codePointAt(length));
    }

    private static boolean isTerminated(String prefix) {
        return prefix.isEmpty() || !Character.isLetterOrDigit(prefix.codePointBefore(prefix.length()));
    }
}
