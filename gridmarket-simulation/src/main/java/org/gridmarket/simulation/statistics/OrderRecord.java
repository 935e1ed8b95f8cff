package org.gridmarket.simulation.statistics;

import java.util.Map;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;

/** What an accepted order requested and received. It is kept until the end of its deadline's day. */
final class OrderRecord {
    static final long DAY_MILLIS = 86_400_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Shortfall.EarlierRevisions NO_REVISIONS = new Shortfall.EarlierRevisions(0, 0, 0);

    record DeviceSlot(DeviceRecord device, Side side, int slotIndex) {}

    final DeviceRecord device;
    final String orderId;

    /** The terms of the last accepted revision. */
    OrderTerms terms;

    /** The earliest instant at which any revision allowed power. */
    long startMillis = NEVER;

    private Shortfall.EarlierRevisions earlierRevisions = NO_REVISIONS;

    /** The part of the device's rating in this order's window that its other orders received. */
    private long siblingWh;

    long cancelledMillis = NEVER;
    long importWh;
    long amount;

    /** The same device's previous order. */
    @Nullable
    OrderRecord previous;

    OrderRecord(DeviceRecord device, String orderId, long placedMillis, OrderTerms terms) {
        this.device = device;
        this.orderId = orderId;
        this.terms = terms;
        startMillis = Math.max(placedMillis, terms.earliestStartMillis());
    }

    void revise(long timeMillis, OrderTerms newTerms) {
        long fromMillis = Math.max(timeMillis, newTerms.earliestStartMillis());
        if (startMillis >= timeMillis) {
            startMillis = fromMillis;
        } else {
            earlierRevisions = new Shortfall.EarlierRevisions(
                    fromMillis, Math.max(earlierRevisions.requestedWh(), terms.energyWh()), getServedWh());
        }
        terms = newTerms;
    }

    /** Divides the device's rating between this order and each older one whose window contains the other's. */
    void shareRating() {
        for (OrderRecord older = previous; older != null; older = older.previous) {
            siblingWh += containsWindow(older) ? older.getServedWh() : 0;
            older.siblingWh += older.containsWindow(this) ? getServedWh() : 0;
        }
    }

    private long computeWindowWh(long watts) {
        return Units.computeEnergyWh(watts, Math.max(0, terms.deadlineMillis() - startMillis) / 1000);
    }

    private boolean containsWindow(OrderRecord other) {
        return terms.side() == other.terms.side()
                && startMillis <= other.startMillis
                && other.terms.deadlineMillis() <= terms.deadlineMillis();
    }

    boolean isCancelled() {
        return cancelledMillis != NEVER;
    }

    /** Returns the UTC epoch day in which the window ends. */
    long getDay() {
        return (terms.deadlineMillis() - 1) / DAY_MILLIS;
    }

    long getServedWh() {
        return Math.min(terms.energyWh(), Math.abs(importWh));
    }

    /**
     * Adds the import that the order causes with no market: full power from the start of its window.
     *
     * @param usedWh the energy of the orders added so far, which share their device's rating
     */
    void addUnmanagedImport(EnergySeries importJoules, SlotGrid grid, long untilMillis, Map<DeviceSlot, Long> usedWh) {
        long watts = getMaxWatts();
        long endMillis = Math.min(untilMillis, Math.min(terms.deadlineMillis(), cancelledMillis));
        long remainingWh = terms.energyWh();
        for (long fromMillis = startMillis; fromMillis < endMillis && remainingWh > 0; ) {
            long toMillis = Math.min(endMillis, grid.getSlotStartMillis(grid.getSlotIndex(fromMillis) + 1));
            long energyWh = Math.min(remainingWh, Units.computeEnergyWh(watts, (toMillis - fromMillis) / 1000));
            DeviceSlot slot = new DeviceSlot(device, terms.side(), grid.getSlotIndex(fromMillis));
            long ratingWh = Units.computeEnergyWh(getRatingWatts(), grid.slotMillis() / 1000);
            long flowMillis =
                    Math.min(toMillis - fromMillis, remainingWh * Units.SECONDS_PER_HOUR * 1000 / Math.max(1, watts));
            energyWh = Math.min(energyWh, ratingWh - usedWh.getOrDefault(slot, 0L));
            usedWh.merge(slot, energyWh, Long::sum);
            importJoules.addEnergy(
                    fromMillis,
                    fromMillis + flowMillis,
                    terms.side().getDirection().getSign() * energyWh * Units.SECONDS_PER_HOUR);
            remainingWh -= energyWh;
            fromMillis = toMillis;
        }
    }

    /** Returns null if the order was served in full, or could take no energy. */
    @Nullable
    Shortfall findShortfall() {
        return getServedWh() == terms.energyWh() || startMillis >= terms.deadlineMillis() || getMaxWatts() == 0
                ? null
                : new Shortfall(
                        terms.side().getDirection(),
                        startMillis,
                        terms.deadlineMillis(),
                        getMaxWatts(),
                        Math.min(getMaxWatts(), terms.hasMinPower() ? terms.minPowerWatts() : device.minPowerWatts),
                        terms.limitPrice(),
                        Math.min(terms.energyWh(), computeWindowWh(getRatingWatts()) - siblingWh),
                        getServedWh(),
                        earlierRevisions);
    }

    private long getMaxWatts() {
        return Math.min(terms.maxPowerWatts(), getRatingWatts());
    }

    private long getRatingWatts() {
        return terms.side() == Side.BUY ? device.maxImportWatts : device.maxExportWatts;
    }
}
