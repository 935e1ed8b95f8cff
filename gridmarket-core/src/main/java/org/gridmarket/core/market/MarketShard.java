package org.gridmarket.core.market;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.book.CommandPrefetcher;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.config.MemoryPressure;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/**
 * A set of markets as one deterministic state machine, with no thread, clock, socket or disk. The same calls in the
 * same order give the same output and the same snapshot bytes. It is not thread-safe; queries change nothing.
 */
public final class MarketShard {
    /**
     * Names the engine's behaviour in stored logs. A release must raise it if any input can give another output or state
     * than in the previous release.
     */
    public static final int RULES_VERSION = 5;

    public static final int TICK_MILLIS = ShardClock.TICK_MILLIS;
    public static final int MAX_QUOTE_AGE_MILLIS = ShardClock.MAX_QUOTE_AGE_MILLIS;

    public static final int PREFETCH_WINDOW_SIZE = CommandPrefetcher.WINDOW_SIZE;

    private final ShardContext context;
    private final CommandPrefetcher prefetcher;
    private final PriceRound priceRound;
    private final MarketRegistry markets = new MarketRegistry();
    private final DeviceIndex deviceIndex = markets.getDeviceIndex();
    private final OperationHandler operationHandler;
    private final MessageReceiver messageReceiver;
    private final ShardQueries queries;
    private final Deque<Market> snapshotQueue = new ArrayDeque<>();

    public MarketShard(ShardOutput output) {
        context = new ShardContext(output);
        priceRound = new PriceRound(context, markets);
        prefetcher = new CommandPrefetcher(context.scratch);
        operationHandler = new OperationHandler(context, markets);
        messageReceiver = new MessageReceiver(context, markets);
        queries = new ShardQueries(context, markets);
    }

    /**
     * Stamps the inputs that follow, and closes the slots that have ended, which emits their last events and their
     * settlement. Neither clock goes back: an earlier value is ignored.
     *
     * @param term the leader's term; a new term voids all quotes, and may restart {@code monotonicMillis} anywhere
     * @param marketMillis market time, which selects and closes slots
     * @param monotonicMillis the leader's real monotonic time, which ages quotes and summaries
     */
    public void advanceClock(long term, long marketMillis, long monotonicMillis) {
        long slotMillis = context.rules.getParameters().getSlotMillis();
        boolean slotEnded = marketMillis / slotMillis > context.clock.getMarketMillis() / slotMillis;
        context.clock.advance(term, marketMillis, monotonicMillis);
        if (slotEnded) {
            for (Market market : markets.listParentsFirst()) {
                market.closeEndedSlots();
            }
        }
    }

    /**
     * Declares that committed inputs after the present state were lost. Each market stops selling and granting until it
     * has reconciled its allowances with its peers, and until {@link #confirmRecovery}. Call it directly after the first {@link
     * #advanceClock} of a term.
     *
     * @param epoch positive, and above that of every earlier recovery
     */
    public void beginRecovery(int epoch) {
        context.clock.beginRecovery(epoch);
        for (Market market : markets.listParentsFirst()) {
            setUnconfirmedEpoch(market, epoch);
            MarketRecovery.beginRecovery(market);
        }
    }

    /** Like {@link #beginRecovery}, for markets that ran on after their encoding. Call it directly after their import. */
    public void beginImportRecovery(List<String> marketIds, int epoch) {
        context.clock.beginRecovery(epoch);
        for (String marketId : marketIds) {
            setUnconfirmedEpoch(markets.get(marketId), epoch);
            MarketRecovery.beginRecovery(markets.get(marketId));
        }
    }

    /** Lets each listed market fill again, if this shard has it and its last recovery had the listed epoch. Returns their ids. */
    public List<String> confirmRecovery(Map<String, Integer> epochsByMarketId) {
        List<String> confirmedIds = new ArrayList<>();
        for (Market market : markets.listParentsFirst()) {
            Integer epoch = epochsByMarketId.get(market.getNode().id());
            if (epoch != null
                    && epoch != 0
                    && epoch == market.getAllowanceState().getUnconfirmedEpoch()) {
                setUnconfirmedEpoch(market, 0);
                confirmedIds.add(market.getNode().id());
            }
        }
        return confirmedIds;
    }

    private static void setUnconfirmedEpoch(Market market, int epoch) {
        market.prepareForChange();
        market.getAllowanceState().setUnconfirmedEpoch(market.isDetached() ? 0 : epoch);
        market.getAllocator().recomputeAllSlots();
    }

    private void wakeAllMarkets() {
        for (Market market : markets.listParentsFirst()) {
            market.prepareForChange();
        }
    }

    /** Runs one price round and issues the next quote version. Call it every {@link #TICK_MILLIS}, and first in a term. */
    public void tick() {
        priceRound.runTick();
        context.runScheduledRelief();
    }

    /**
     * Does the share of the next tick's work that the elapsed time allows, which may emit events. Calling it after each batch of
     * commands is optional, and keeps ticks short.
     */
    public void advancePriceRound() {
        priceRound.runEndedPhases();
        context.runScheduledRelief();
    }

    /**
     * Returns the market time before which a tick would only issue a new quote version, unless another input arrives.
     * A virtual-time driver may skip the ticks up to it, but must tick within 1 s before a command.
     */
    public long getIdleUntilMillis() {
        return priceRound.findIdleUntilMillis();
    }

    /**
     * Makes {@link #execute} faster for up to {@link #PREFETCH_WINDOW_SIZE} commands that follow at once. It changes
     * nothing, and calling it is optional.
     */
    public void prefetch(List<Command> commands) {
        deviceIndex.locateAll(commands, prefetcher);
        prefetcher.prefetchWindow();
    }

    /** Sets whether the commands that follow may place no order. Like the clocks it is an input, but no snapshot stores it. */
    public void setDiskFull(boolean diskFull) {
        context.rules.setDiskFull(diskFull);
    }

    /** Applies to the following commands. It is an input, and no part of the state. */
    public void setMemoryPressure(MemoryPressure pressure) {
        context.rules.setMemoryPressure(pressure);
    }

    public void setMemoryFullDevices(BiPredicate<String, String> filter) {
        context.rules.setMemoryFullDevices(filter);
    }

    public CommandOutcome execute(Command command) {
        int location = deviceIndex.find(command.deviceId());
        if (location == DeviceIndex.ABSENT) {
            return CommandOutcome.UNKNOWN_DEVICE;
        }
        Feeder feeder = deviceIndex.getFeeder(location);
        int device = DeviceIndex.getRow(location);
        if (device == DeviceIndex.ARCHIVED_ROW) {
            // An undecided command changes no state.
            DeviceDetail detail = Objects.requireNonNull(deviceIndex.findDetail(command.deviceId(), false));
            CommandOutcome outcome = findUndecidedOutcome(
                    command, detail.device().aggregatorId(), detail.nextSequence(), detail.lastPosition());
            if (outcome != null) {
                return outcome;
            }
            device = new DeviceRegistry(markets).requireRow(deviceIndex.getMarket(location), command.deviceId());
        }
        DeviceTable devices = feeder.getDevices();
        CommandOutcome outcome = findUndecidedOutcome(
                command,
                devices.getAggregatorId(device),
                devices.getNextCommandSequence(device),
                devices.getLastPosition(device));
        if (outcome != null) {
            return outcome;
        }
        return deviceIndex.getMarket(location).decide(device, command);
    }

    private static @Nullable CommandOutcome findUndecidedOutcome(
            Command command, String aggregatorId, long expectedSequence, long lastPosition) {
        String requiredOwner = command.requiredOwner();
        if (requiredOwner != null && !requiredOwner.equals(aggregatorId)) {
            return CommandOutcome.FORBIDDEN;
        }
        if (command.sequence() < expectedSequence) {
            return new CommandOutcome.Repeated(lastPosition);
        }
        return command.sequence() > expectedSequence ? new CommandOutcome.Gap(expectedSequence) : null;
    }

    /** Applies {@code operation}, or throws {@link InvalidInputException} and applies none of it. */
    public void apply(Operation operation) {
        operationHandler.apply(operation);
    }

    /**
     * Adds an operation that was just applied to its market's log of changes.
     *
     * @param previousVersion the market's version before the operation
     * @param description see {@link ChangeLog.Entry}
     */
    public void recordChange(
            String marketId, Change change, long previousVersion, byte[] description, List<Long> result) {
        operationHandler.recordChange(marketId, change, previousVersion, description, result);
    }

    /** See {@link ChangeLog#addKey}. */
    public void recordKey(String marketId, Change change, List<Long> result) {
        operationHandler.recordKey(marketId, change, result);
    }

    /** Receives messages from other shards and passes signals down. A message for an absent market is dropped. */
    public void deliver(List<MarketMessage> messages) {
        messages.forEach(messageReceiver::receiveMessage);
        context.runScheduledRelief();
    }

    /**
     * Must directly precede the encoding and removal of {@code marketIds}, so that each feeder takes its part of the shard's load.
     *
     * @throws InvalidInputException if they are only some of the markets of an open switch. Nothing has then changed
     */
    public void prepareDeparture(List<String> marketIds) {
        markets.checkDeparture(marketIds);
        wakeAllMarkets();
        markets.prepareDeparture(marketIds);
    }

    /** Returns the encoding of one market, equal on all replicas, for a handoff or a comparison. */
    public byte[] encodeMarket(String marketId) {
        Codec writer = Codec.createWriter();
        context.clock.readOrWriteFields(writer);
        markets.get(marketId).write(writer);
        return writer.drainToArray();
    }

    /** Removes a market and its devices, as the source of a handoff. */
    public void removeMarket(String marketId) {
        Market market = markets.get(marketId);
        wakeAllMarkets();
        markets.remove(market);
    }

    /**
     * Decodes markets from {@link #encodeMarket}, as the destination of a handoff, and changes nothing. It throws {@link
     * InvalidInputException} if this shard cannot take them.
     */
    public MarketImport prepareImport(List<byte[]> encodedMarkets) {
        return new MarketImport(context, markets, encodedMarkets);
    }

    /**
     * Starts a copy-on-write snapshot of the present state. {@code sink} receives a header chunk at once, then one
     * chunk per market, from {@link #continueSnapshot} or just before an input changes that market. A buffer is valid
     * only during the call.
     */
    public void startSnapshot(Consumer<ByteBuffer> sink) {
        snapshotQueue.clear();
        for (Market market : markets.listParentsFirst()) {
            market.snapshotPending = true;
            snapshotQueue.add(market);
        }
        context.startSnapshot(sink, codec -> readOrWriteHeader(codec, snapshotQueue.size()));
    }

    /** Transfers the shard's own state, and returns the number of markets. */
    private int readOrWriteHeader(Codec codec, int marketCount) {
        context.clock.readOrWriteFields(codec);
        context.rules.readOrWriteFields(codec);
        priceRound.readOrWriteFields(codec);
        return codec.readOrWriteField(marketCount);
    }

    /** Writes up to {@code marketCount} more markets, and returns whether the snapshot is complete. */
    public boolean continueSnapshot(int marketCount) {
        for (int writtenCount = 0; writtenCount < marketCount && !snapshotQueue.isEmpty(); ) {
            Market market = snapshotQueue.remove();
            if (market.snapshotPending) {
                context.writeToSnapshot(market);
                writtenCount++;
            }
        }
        if (snapshotQueue.isEmpty()) {
            context.finishSnapshot();
        }
        return snapshotQueue.isEmpty();
    }

    /** Rebuilds a shard from the chunks of a snapshot, header first. */
    public static MarketShard restore(Iterable<ByteBuffer> chunks, ShardOutput output) {
        MarketShard shard = new MarketShard(output);
        int expectedCount = -1;
        for (ByteBuffer chunk : chunks) {
            if (expectedCount < 0) {
                expectedCount = shard.readOrWriteHeader(Codec.createReader(chunk), 0);
            } else {
                shard.markets.add(Market.read(Codec.createReader(chunk), shard.context));
            }
        }
        if (shard.markets.listParentsFirst().length != expectedCount) {
            throw new InvalidInputException("the snapshot holds " + shard.markets.listParentsFirst().length
                    + " markets, expected " + expectedCount);
        }
        return shard;
    }

    /** Returns the ids of the markets in the chunks of a snapshot. */
    public static List<String> readMarketIds(Iterable<ByteBuffer> chunks) {
        return StreamSupport.stream(chunks.spliterator(), false)
                .skip(1)
                .map(chunk -> Codec.createReader(chunk).readOrWriteField(""))
                .toList();
    }

    ShardContext getContext() {
        return context;
    }

    public ShardQueries getQueries() {
        return queries;
    }
}
