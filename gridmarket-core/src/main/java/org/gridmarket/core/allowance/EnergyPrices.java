package org.gridmarket.core.allowance;

import java.util.Arrays;
import org.gridmarket.core.state.Codec;

/**
 * A root's energy prices for consecutive slots. They are the same in its whole tree, so every link passes on one immutable
 * instance, and a new price needs no clearing.
 */
final class EnergyPrices {
    static final EnergyPrices EMPTY = new EnergyPrices(0, new int[0]);

    private final long startSecond;
    private final int[] prices;

    EnergyPrices(long startSecond, int[] prices) {
        this.startSecond = startSecond;
        this.prices = prices;
    }

    long getStartSecond() {
        return startSecond;
    }

    /** Returns the price of the slot at any {@code index} from {@link #getStartSecond}, or {@link Boundary#NO_PRICE}. */
    int getPrice(int index) {
        return index >= 0 && index < prices.length ? prices[index] : Boundary.NO_PRICE;
    }

    boolean isEqualTo(EnergyPrices other) {
        return startSecond == other.startSecond && Arrays.equals(prices, other.prices);
    }

    EnergyPrices transfer(Codec codec) {
        EnergyPrices result = new EnergyPrices(codec.transfer(startSecond), codec.transferDeltas(prices));
        return codec.isReading() ? result : this;
    }
}
