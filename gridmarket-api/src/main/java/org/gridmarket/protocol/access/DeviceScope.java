package org.gridmarket.protocol.access;

import java.util.List;

/**
 * The devices whose id starts with one of {@code prefixes}, which must not end inside a run of letters and digits: {@code acme}
 * covers {@code acme-ev}, but not {@code acme2-ev}. A scope needs no state per device.
 */
public record DeviceScope(List<String> prefixes) {
    public static final DeviceScope ALL = new DeviceScope(List.of(""));

    public DeviceScope {
        prefixes = List.copyOf(prefixes);
    }

    public boolean contains(String deviceId) {
        for (int index = 0; index < prefixes.size(); index++) {
            if (matchesPrefix(deviceId, prefixes.get(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether every id that starts with a prefix is in the scope. */
    public boolean hasOnlyTerminatedPrefixes() {
        return prefixes.stream().allMatch(DeviceScope::isTerminated);
    }

    private static boolean matchesPrefix(String deviceId, String prefix) {
        return deviceId.startsWith(prefix)
                && (isTerminated(prefix)
                        || deviceId.length() == prefix.length()
                        || !Character.isLetterOrDigit(deviceId.codePointAt(prefix.length())));
    }

    private static boolean isTerminated(String prefix) {
        return prefix.isEmpty() || !Character.isLetterOrDigit(prefix.codePointBefore(prefix.length()));
    }
}
