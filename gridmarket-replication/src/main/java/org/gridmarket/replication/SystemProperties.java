package org.gridmarket.replication;

/** Reads a node's settings. */
public final class SystemProperties {
    private SystemProperties() {}

    /** Unlike {@link Long#getLong}, it refuses a malformed value. */
    public static long readLong(String key, long defaultValue) {
        String text = System.getProperty(key, Long.toString(defaultValue));
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(key + " must be an integer, but is '" + text + "'", e);
        }
    }
}
