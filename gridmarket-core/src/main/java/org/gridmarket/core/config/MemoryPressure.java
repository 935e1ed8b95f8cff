package org.gridmarket.core.config;

/** How little memory a shard's nodes have left. The leader logs it with each entry, so replicas and replay agree. */
public enum MemoryPressure {
    NONE(Integer.MAX_VALUE),

    /** Stops enrolment, and the devices that hold the most orders. An order books ahead only the fills that it has reserved. */
    HIGH(4),

    /** Also stops every new order, and every amendment that adds energy or fills. */
    CRITICAL(0);

    private final int maxOrdersPerDevice;

    MemoryPressure(int maxOrdersPerDevice) {
        this.maxOrdersPerDevice = maxOrdersPerDevice;
    }

    public int getMaxOrdersPerDevice() {
        return maxOrdersPerDevice;
    }
}
