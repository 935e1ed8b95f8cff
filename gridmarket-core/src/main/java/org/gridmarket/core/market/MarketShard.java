package org.gridmarket.core.market;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Command;

/**
 * A set of markets as one deterministic state machine, with no thread, clock, socket or disk. The same calls in the
 * same order give the same output and the same snapshot bytes. It is not thread-safe; queries change nothing.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class MarketShard {
    public static final int TICK_MILLIS = 250;
    public static final int MAX_QUOTE_AGE_MILLIS = 1000;

    public MarketShard(ShardOutput output) {}

    /**
     * Stamps the inputs that follow. Neither clock goes back: an earlier value is ignored.
     *
     * @param term the leader's term; a new term voids all quotes, and may restart {@code monotonicMillis} anywhere
     * @param marketMillis market time, which selects and closes slots
     * @param monotonicMillis the leader's real monotonic time, which ages quotes and summaries
     */
    public void advanceClock(long term, long marketMillis, long monotonicMillis) {
        throw new UnsupportedOperationException();
    }

    /** Runs one price round and issues the next quote version. Call it every {@link #TICK_MILLIS}, and first in a term. */
    public void tick() {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns the market time before which a tick would only issue a new quote version, unless another input arrives.
     * A virtual-time driver may skip the ticks up to it, but must tick within 1 s before a command.
     */
    public long getIdleUntilMillis() {
        throw new UnsupportedOperationException();
    }

    public CommandOutcome execute(Command command) {
        throw new UnsupportedOperationException();
    }

    /** Applies {@code operation}, or throws {@link InvalidInputException} and changes nothing. */
    public void apply(Operation operation) {
        throw new UnsupportedOperationException();
    }

    /** Receives messages from other shards and passes signals down. A message for an absent market is dropped. */
    public void deliver(List<MarketMessage> messages) {
        throw new UnsupportedOperationException();
    }

    /** Returns the canonical encoding of one market, for a handoff or a comparison of replicas. */
    public byte[] encodeMarket(String marketId) {
        throw new UnsupportedOperationException();
    }

    /** Removes a market and its devices, as the source of a handoff. */
    public void removeMarket(String marketId) {
        throw new UnsupportedOperationException();
    }

    /** Adds a market from {@link #encodeMarket}, as the destination of a handoff. */
    public void importMarket(byte[] encodedMarket) {
        throw new UnsupportedOperationException();
    }

    /** Replaces a device's last history position, after a handoff has copied its events. */
    public void setLastPosition(String deviceId, long position) {
        throw new UnsupportedOperationException();
    }

    /**
     * Starts a copy-on-write snapshot of the present state. {@code sink} receives a header chunk at once, then one
     * chunk per market, from {@link #continueSnapshot} or just before an input changes that market. A buffer is valid
     * only during the call.
     */
    public void startSnapshot(Consumer<ByteBuffer> sink) {
        throw new UnsupportedOperationException();
    }

    /** Writes up to {@code marketCount} more markets, and returns whether the snapshot is complete. */
    public boolean continueSnapshot(int marketCount) {
        throw new UnsupportedOperationException();
    }

    /** Rebuilds a shard from the chunks of a snapshot, header first. */
    public static MarketShard restore(Iterable<ByteBuffer> chunks, ShardOutput output) {
        throw new UnsupportedOperationException();
    }

    public ShardQueries getQueries() {
        throw new UnsupportedOperationException();
    }
}
