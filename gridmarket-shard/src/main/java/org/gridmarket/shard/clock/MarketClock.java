package org.gridmarket.shard.clock;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.gridmarket.protocol.v1.log.ClockReading;

/** A node's estimate of market time. It never goes back, and is thread-safe. */
public sealed interface MarketClock permits UtcClock, SimulatedClock {
    static MarketClock create(ClockDefinition definition, TimeSource time) {
        return definition.simulated() ? new SimulatedClock(definition, time) : new UtcClock(time);
    }

    /** Returns market time, or nothing until a peer has confirmed this node's clock. */
    OptionalLong findMarketMillis();

    /**
     * Returns the market time of {@code realMillis} ago, or nothing as {@link #findMarketMillis} does. It follows wall clocks that are
     * set back, and reaches back to no time before a halt.
     */
    OptionalLong findEarlierMillis(long realMillis);

    /** Lets a halted clock run, and returns whether it was halted. */
    default boolean resume() {
        return false;
    }

    /** Receives the stamp of a committed log entry. */
    default void observeStamp(long marketMillis) {}

    /** Receives the stamp of another shard's entry, which may come from other nodes' clocks. */
    default void observeMessageStamp(long marketMillis) {}

    /** Returns the nodes whose readings the clock needs now. It ignores the readings of others if they could make it wrong. */
    List<String> selectPeers(ClockTopology topology, String ownId, BooleanSupplier isSoleReplica);

    ClockReading createReading();

    /** Receives a peer's reading of unknown age. */
    default void observeRequest(ClockReading reading) {}

    /** Receives a reading that {@code peerId} took within the last {@code roundTripMillis}. */
    void observeResponse(String peerId, ClockReading reading, long roundTripMillis);
}
