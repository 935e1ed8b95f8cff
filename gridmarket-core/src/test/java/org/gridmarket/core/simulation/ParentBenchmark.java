package org.gridmarket.core.simulation;

import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;

/** Times a congested supply point whose feeders are on another shard. journal/parent-clearing.md has the command. */
public final class ParentBenchmark {
    private static final int FEEDER_COUNT = Integer.getInteger("feederCount", 600);
    private static final int DEVICES_PER_FEEDER = 100;
    private static final int DEVICE_COUNT = FEEDER_COUNT * DEVICES_PER_FEEDER;
    private static final int COMMANDS_PER_TICK = Integer.getInteger("commandsPerTick", 1000);
    private static final int SELLER_PERCENT = Integer.getInteger("sellerPercent", 0);
    private static final int HORIZON_HOURS = Integer.getInteger("horizonHours", 36);
    private static final int SUPPLIED_HOURS = Integer.getInteger("suppliedHours", HORIZON_HOURS);
    private static final int WARMUP_TICK_COUNT = 80;
    private static final int MEASURED_TICK_COUNT = 40;
    private static final long SLOT_MILLIS = Integer.getInteger("slotMinutes", 30) * 60_000L;
    private static final long START_MILLIS =
            Instant.parse("2027-01-12T18:00:00Z").toEpochMilli();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Output parentOutput = new Output();
    private final Output feederOutput = new Output();
    private final MarketShard parents = new MarketShard(parentOutput);
    private final MarketShard feeders = new MarketShard(feederOutput);
    private final int[] sequences = new int[DEVICE_COUNT];
    private long elapsedMillis;
    private long parentNanos;
    private long feederNanos;
    private long longestParentNanos;
    private long messageBytes;

    private static final class Output implements ShardOutput {
        final List<MarketMessage> messages = new ArrayList<>();
        long filledWh;

        @Override
        public long onEvent(DeviceEvent event) {
            for (int index = 0; index < event.getChangeCount(); index++) {
                filledWh += event.getChangeEnergyWh(index);
            }
            return 0;
        }

        @Override
        public void onMessage(MarketMessage message) {
            messages.add(message);
        }
    }

    private ParentBenchmark() {}

    public static void main(String[] arguments) {
        new ParentBenchmark().runBenchmark();
    }

    private void runBenchmark() {
        createMarkets();
        measurePhase("opening", MEASURED_TICK_COUNT, 0);
        measurePhase("idle", MEASURED_TICK_COUNT, 0);
        IntStream.range(0, DEVICE_COUNT).forEach(this::submitOrder);
        measurePhase("herd", WARMUP_TICK_COUNT, COMMANDS_PER_TICK);
        measurePhase("steady", MEASURED_TICK_COUNT, COMMANDS_PER_TICK);
    }

    private void measurePhase(String name, int tickCount, int commandsPerTick) {
        parentNanos = 0;
        feederNanos = 0;
        longestParentNanos = 0;
        messageBytes = 0;
        runTicks(tickCount, commandsPerTick);
        System.gc();
        System.out.printf(
                "%-7s per tick: parent %.1f ms (longest %.0f), feeders %.1f ms, messages %d kB; heap %d MB, %d kWh filled%n",
                name,
                parentNanos / 1e6 / tickCount,
                longestParentNanos / 1e6,
                feederNanos / 1e6 / tickCount,
                messageBytes / 1000 / tickCount,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
                feederOutput.filledWh / 1000);
    }

    private static long measureCpuNanos(Runnable task) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    private void createMarkets() {
        advanceClocks();
        Operation configure = new Operation.Configure(MarketParameters.DEFAULTS.withValues(
                Map.of("slot_minutes", SLOT_MILLIS / 60_000, "horizon_hours", (long) HORIZON_HOURS)));
        parents.apply(configure);
        feeders.apply(configure);
        List<String> feederIds = IntStream.range(0, FEEDER_COUNT)
                .mapToObj(index -> "feeder-" + index)
                .toList();
        openMarket(parents, "gsp", NodeKind.GSP, DEVICE_COUNT * 1000L, List.of(), feederIds);
        for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
            String id = feederIds.get(feeder);
            openMarket(feeders, id, NodeKind.FEEDER, DEVICES_PER_FEEDER * 2000L, List.of("gsp"), List.of());
            List<Device> devices = IntStream.range(feeder * DEVICES_PER_FEEDER, (feeder + 1) * DEVICES_PER_FEEDER)
                    .mapToObj(index -> new Device("device-" + index, "home-" + index, id, DeviceKind.EV, 7000, 7000))
                    .toList();
            feeders.apply(new Operation.EnrolDevices(id, devices));
        }
        List<SlotSupply> supply = IntStream.range(0, (int) (SUPPLIED_HOURS * 3_600_000L / SLOT_MILLIS))
                .mapToObj(slot -> new SlotSupply(
                        START_MILLIS + slot * SLOT_MILLIS, List.of(new Tranche(5000, DEVICE_COUNT * 2000L))))
                .toList();
        parents.apply(new Operation.PublishSupply("gsp", supply));
    }

    private static void openMarket(
            MarketShard shard,
            String id,
            NodeKind kind,
            long limitWatts,
            List<String> ancestorIds,
            List<String> childIds) {
        String parentId = ancestorIds.isEmpty() ? null : ancestorIds.get(ancestorIds.size() - 1);
        shard.apply(new Operation.AddMarket(
                new NetworkNode(id, parentId, kind, limitWatts, limitWatts), ancestorIds, childIds));
        shard.apply(new Operation.OpenMarket(id));
    }

    private void submitOrder(int device) {
        boolean sells = device % 100 < SELLER_PERCENT;
        OrderTerms terms = new OrderTerms(
                sells ? Side.SELL : Side.BUY,
                random.nextInt(2000, 25_000),
                START_MILLIS,
                START_MILLIS + random.nextInt(12, 30) * 1_800_000L,
                7000,
                ServiceLevel.ALL.get(random.nextInt(ServiceLevel.ALL.size())),
                sells ? random.nextInt(6000, 30_000) : OrderTerms.NO_LIMIT_PRICE);
        Action action = sequences[device] == 0 ? Action.PLACE : Action.AMEND;
        feeders.execute(new Command("device-" + device, ++sequences[device], action, "order", terms, Command.NO_QUOTE));
    }

    private void runTicks(int tickCount, int commandsPerTick) {
        for (int tick = 0; tick < tickCount; tick++) {
            random.ints(commandsPerTick, 0, DEVICE_COUNT).forEach(this::submitOrder);
            advanceClocks();
            feederNanos += measureCpuNanos(feeders::tick);
            long nanos = measureCpuNanos(() -> {
                parents.deliver(drainMessages(feederOutput));
                parents.tick();
            });
            parentNanos += nanos;
            longestParentNanos = Math.max(longestParentNanos, nanos);
            feederNanos += measureCpuNanos(() -> feeders.deliver(drainMessages(parentOutput)));
        }
    }

    private void advanceClocks() {
        elapsedMillis += MarketShard.TICK_MILLIS;
        parents.advanceClock(1, START_MILLIS + elapsedMillis, elapsedMillis);
        feeders.advanceClock(1, START_MILLIS + elapsedMillis, elapsedMillis);
    }

    private List<MarketMessage> drainMessages(Output output) {
        List<MarketMessage> messages = List.copyOf(output.messages);
        output.messages.clear();
        messages.forEach(message -> messageBytes += message.payload().length);
        return messages;
    }
}
