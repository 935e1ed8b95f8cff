package org.gridmarket.protocol;

/** The size limits of API messages. */
public final class WireLimits {
    public static final int MAX_BATCH_COMMANDS = 4096;
    public static final int MAX_BATCH_BYTES = 2 << 20;
    public static final int MAX_REQUEST_BYTES = 4 << 20;
    public static final int MAX_GATEWAY_COMMANDS_IN_FLIGHT = 16_384;
    public static final int MAX_LOCATED_DEVICES = 4096;
    public static final int MAX_PAGE_EVENTS = 1000;

    private WireLimits() {}
}
