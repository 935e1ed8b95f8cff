package org.gridmarket.core.supply;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * A token bucket that bounds the feeders that a root's balancing rounds visit per second. It follows {@linkplain
 * ShardClock#getSteadyMillis steady time}, so a fast simulation balances as often as a real-time market. A lower rate saves CPU
 * and raises the supply spread; see journal/supply-depth.md.
 */
final class RoundBudget {
    private static final int MILLIS_PER_FEEDER = 2;
    private static final int BURST_MILLIS = 15_000;

    private final ShardClock clock;

    /** The time at which the bucket is empty. */
    private long emptyMillis;

    RoundBudget(ShardClock clock) {
        this.clock = clock;
    }

    boolean allowsRound() {
        return emptyMillis <= clock.getSteadyMillis();
    }

    void consumeRound(int feederCount) {
        emptyMillis =
                Math.max(emptyMillis, clock.getSteadyMillis() - BURST_MILLIS) + (long) feederCount * MILLIS_PER_FEEDER;
    }

    void transfer(Codec codec) {
        emptyMillis = codec.transfer(emptyMillis);
    }
}
