package org.gridmarket.core.reference;

import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;

import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/** The price and headroom of one half hour at a feeder that has no parent. It prices one Wh at a time. */
final class ReferenceSlot {
    static final int MAX_RENT = 9800;
    private static final int HOLDBACK_SECONDS = 14_400;
    private static final List<Integer> OPEN_PERMILLE_BY_LEVEL = List.of(850, 700, 550);

    final long startSecond;
    final long endSecond;
    int energyPrice = ENERGY_PRICE;
    long importLimitWatts;
    long exportLimitWatts;

    private final long secondsToGate;
    private long netImportWh;

    /** @param gateSecond slots that start at or before it have reached their gate */
    ReferenceSlot(long startSecond, long gateSecond) {
        this.startSecond = startSecond;
        endSecond = startSecond + 1800;
        secondsToGate = Math.max(0, startSecond - gateSecond);
    }

    long getLimitWatts(Side side) {
        return side == Side.BUY ? importLimitWatts : exportLimitWatts;
    }

    /** Returns the limit minus the holdback. */
    long computeOpenWatts(Side side, ServiceLevel level) {
        long heldWatts = getLimitWatts(side) * (1000 - OPEN_PERMILLE_BY_LEVEL.get(level.ordinal())) / 1000;
        return getLimitWatts(side) - heldWatts * Math.min(secondsToGate, HOLDBACK_SECONDS) / HOLDBACK_SECONDS;
    }

    /** Returns whether the net energy has reached the last step of the rent curve. */
    boolean isFull(Side side) {
        long allowanceWh = getLimitWatts(side) / 2;
        return secondsToGate > 0
                && allowanceWh - (side == Side.BUY ? netImportWh : -netImportWh) <= allowanceWh * 3 / 70;
    }

    boolean isRanked() {
        return secondsToGate <= 300;
    }

    /** Returns the least headroom that the feeder offers. */
    long getMinOfferWatts() {
        return secondsToGate == 0 ? 1 : 100;
    }

    /** Returns what a device pays for the next Wh on {@code side}. A seller at a positive price pays a negative amount. */
    long computeNextCost(Side side) {
        long boughtWh = side == Side.BUY ? netImportWh : netImportWh - 1;
        long price = energyPrice
                + computeRent(boughtWh, importLimitWatts / 2)
                - computeRent(-boughtWh - 1, exportLimitWatts / 2);
        return side == Side.BUY ? price : -price;
    }

    /** Trades one Wh and returns its cost. */
    long tradeOneWh(Side side) {
        long cost = computeNextCost(side);
        netImportWh += side == Side.BUY ? 1 : -1;
        return cost;
    }

    /** The last 30% of the allowance has seven equal steps. From the gate on, a slot with no queue has no rent. */
    private long computeRent(long usedWh, long allowanceWh) {
        long step = LongStream.rangeClosed(1, 7)
                .filter(stepCount -> allowanceWh - usedWh <= allowanceWh * 3 * stepCount / 70)
                .count();
        return secondsToGate == 0 ? 0 : MAX_RENT * step * step / 49;
    }
}
