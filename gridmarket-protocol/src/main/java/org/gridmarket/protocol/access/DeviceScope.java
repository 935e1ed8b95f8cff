package org.gridmarket.protocol.access;

import java.util.List;

/** The devices whose id starts with one of {@code prefixes}. A scope needs no state per device. */
public record DeviceScope(List<String> prefixes) {
    public static final DeviceScope ALL = new DeviceScope(List.of(""));

    public DeviceScope {
        prefixes = List.copyOf(prefixes);
    }

    public boolean contains(String deviceId) {
        for (int index = 0; index < prefixes.size(); index++) {
            if (deviceId.startsWith(prefixes.get(index))) {
                return true;
            }
        }
        return false;
    }
}
