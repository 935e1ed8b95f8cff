package org.gridmarket.control;

import com.google.common.primitives.Longs;
import java.util.Objects;

/** A secret ends with its cluster and the control version that created it, so that a node can tell that it has not heard of it yet. */
final class TokenVersions {
    private TokenVersions() {}

    static String appendVersion(String secret, String clusterId, long version) {
        return secret + formatMarker(clusterId) + version;
    }

    /** Returns the version in a result of {@link #appendVersion} for the same cluster, or 0 for any other secret. */
    static long parseVersion(String secret, String clusterId) {
        String marker = formatMarker(clusterId);
        int index = secret.lastIndexOf(marker);
        return index < 0
                ? 0
                : Objects.requireNonNullElse(Longs.tryParse(secret.substring(index + marker.length())), 0L);
    }

    private static String formatMarker(String clusterId) {
        return "." + Integer.toHexString(clusterId.hashCode()) + "v";
    }
}
