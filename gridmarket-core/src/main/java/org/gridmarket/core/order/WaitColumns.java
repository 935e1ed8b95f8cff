package org.gridmarket.core.order;

import org.gridmarket.core.state.Table;

/**
 * The columns of the {@link OrderTable} that describe each order's wait since {@link OrderTable#getWaitingSince}, and what its earlier
 * waits for supply and for a price have cost it. A market's <i>height</i> is its distance above the feeder.
 */
public final class WaitColumns {
    static final int COLUMN_COUNT = 4;

    /** The {@linkplain #getRatingShare share} of an order whose device's rating suffices for all its queued orders. */
    public static final int FULL_SHARE = 1 << 12;

    private static final WaitReason[] REASONS = WaitReason.values();

    // The bit fields of the first column.
    private static final int REASON_MASK = 7;
    private static final int VOLUNTARY_MASK = 1 << 3;
    private static final int HEIGHT_SHIFT = 4;
    private static final int DENIAL_HEIGHT_SHIFT = 12;
    private static final int MAX_HEIGHT = 255;
    private static final int SHARE_SHIFT = 20;

    private final Table orders;
    private final int fieldsColumn;
    private final int maxWattsColumn;
    private final int unsuppliedColumn;
    private final int overpricedColumn;

    WaitColumns(Table orders, int firstColumn) {
        this.orders = orders;
        fieldsColumn = firstColumn;
        maxWattsColumn = firstColumn + 1;
        unsuppliedColumn = firstColumn + 2;
        overpricedColumn = firstColumn + 3;
    }

    public WaitReason getReason(int order) {
        return REASONS[orders.get(order, fieldsColumn) & REASON_MASK];
    }

    public void setReason(int order, WaitReason reason) {
        setField(order, REASON_MASK, reason.ordinal());
    }

    /** Returns whether the order was left queued for a cheaper slot when it was last matched. */
    public boolean isVoluntary(int order) {
        return (orders.get(order, fieldsColumn) & VOLUNTARY_MASK) != 0;
    }

    public void setVoluntary(int order, boolean isVoluntary) {
        setField(order, VOLUNTARY_MASK, isVoluntary ? VOLUNTARY_MASK : 0);
    }

    /** Returns the power that the order may hold in the running slot, beside its siblings' fills. */
    public int getMaxWatts(int order) {
        return orders.get(order, maxWattsColumn);
    }

    /** Returns the part of its missing power that the order can claim beside its queued siblings, up to {@link #FULL_SHARE}. */
    public int getRatingShare(int order) {
        return (orders.get(order, fieldsColumn) >>> SHARE_SHIFT) + 1;
    }

    public void setPower(int order, int maxWatts, int ratingShare) {
        orders.set(order, maxWattsColumn, maxWatts);
        setField(order, -1 << SHARE_SHIFT, (Math.max(1, ratingShare) - 1) << SHARE_SHIFT);
    }

    /** Returns the height of the market whose headroom the order waits for. */
    public int getBindingHeight(int order) {
        return getHeight(order, HEIGHT_SHIFT);
    }

    public void setBindingHeight(int order, int height) {
        setHeight(order, HEIGHT_SHIFT, height);
    }

    /** Returns the height of the market that last denied the order any energy. */
    public int getDenialHeight(int order) {
        return getHeight(order, DENIAL_HEIGHT_SHIFT);
    }

    public void setDenialHeight(int order, int height) {
        setHeight(order, DENIAL_HEIGHT_SHIFT, height);
    }

    /** Returns the energy that the order could have taken in slots without supply. */
    public int getUnsuppliedWh(int order) {
        return orders.get(order, unsuppliedColumn);
    }

    public void setUnsuppliedWh(int order, int energyWh) {
        orders.set(order, unsuppliedColumn, energyWh);
    }

    /** Returns the energy that the order could have taken beyond its limit price. */
    public int getOverpricedWh(int order) {
        return orders.get(order, overpricedColumn);
    }

    public void setOverpricedWh(int order, int energyWh) {
        orders.set(order, overpricedColumn, energyWh);
    }

    private int getHeight(int order, int shift) {
        return (orders.get(order, fieldsColumn) >> shift) & MAX_HEIGHT;
    }

    private void setHeight(int order, int shift, int height) {
        setField(order, MAX_HEIGHT << shift, Math.max(0, Math.min(height, MAX_HEIGHT)) << shift);
    }

    private void setField(int order, int mask, int value) {
        orders.set(order, fieldsColumn, (orders.get(order, fieldsColumn) & ~mask) | value);
    }
}
