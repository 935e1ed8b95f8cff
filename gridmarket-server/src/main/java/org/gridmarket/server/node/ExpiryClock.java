package org.gridmarket.server.node;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The real time by which tokens expire: the node's wall clock, or the time on which its peers agree if that is later. One clock that is
 * behind therefore extends no token. Nodes on a simulated market clock agree on no real time.
 */
record ExpiryClock(LongSupplier wallClock, Supplier<OptionalLong> agreedClock) implements LongSupplier {
    @Override
    public long getAsLong() {
        return Math.max(wallClock.getAsLong(), agreedClock.get().orElse(0));
    }
}
