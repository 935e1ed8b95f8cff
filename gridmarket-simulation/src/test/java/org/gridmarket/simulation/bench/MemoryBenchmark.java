package org.gridmarket.simulation.bench;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.TimelineEntry;
import org.gridmarket.scenario.generator.GeneratedScenario;
import org.gridmarket.scenario.generator.GeneratorOptions;
import org.gridmarket.scenario.generator.ScenarioKind;

/** Measures the heap that one {@link MarketShard} retains at midnight after some days of {@code scarce-fortnight}. */
public final class MemoryBenchmark {
    private static final long TICK_MARKET_MILLIS = 60_000;
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    private MarketShard shard = new MarketShard(new CountingOutput());
    private long tickCount;

    private MemoryBenchmark() {}

    /** Needs {@code -XX:+UseSerialGC -XX:MarkSweepDeadRatio=0}. Takes the scale, the seed, and any number of day counts. */
    public static void main(String[] arguments) {
        GeneratorOptions options = GeneratorOptions.of(
                ScenarioKind.SCARCE_FORTNIGHT, Double.parseDouble(arguments[0]), Long.parseLong(arguments[1]));
        for (String dayCount : List.of(arguments).subList(2, arguments.length)) {
            MemoryBenchmark benchmark = new MemoryBenchmark();
            long endMillis =
                    options.startDate().plusDays(Long.parseLong(dayCount)).toEpochDay() * DAY_MILLIS;
            benchmark.runUntil(new GeneratedScenario(options), endMillis);
            long orderCount = benchmark.shard.getQueries().listMarkets().stream()
                    .filter(market -> market.node().parentId() == null)
                    .mapToLong(MarketOverview::liveOrderCount)
                    .sum();
            long heapBytes = EngineBenchmark.measureHeapBytes();
            benchmark.shard = null;
            heapBytes -= EngineBenchmark.measureHeapBytes();
            System.out.printf(
                    "%s: %d devices, %d live orders, %d bytes per device%n",
                    Instant.ofEpochMilli(endMillis),
                    options.getDeviceCount(),
                    orderCount,
                    heapBytes / options.getDeviceCount());
        }
    }

    private void runUntil(Scenario scenario, long endMillis) {
        Map<String, Long> sequences = new HashMap<>();
        shard.advanceClock(1, scenario.getStartMillis(), 0);
        scenario.forEachSetupOperation(shard::apply);
        try (Cursor<TimelineEntry> timeline = scenario.openTimeline(refusal -> {})) {
            for (TimelineEntry entry = timeline.readNext();
                    entry != null && entry.timeMillis() < endMillis;
                    entry = timeline.readNext()) {
                tickUntil(entry.timeMillis());
                if (entry instanceof OrderRow row) {
                    shard.execute(row.toCommand(sequences.merge(row.deviceId(), 1L, Long::sum)));
                } else {
                    shard.apply(((TimedOperation) entry).operation());
                }
            }
        }
    }

    private void tickUntil(long marketMillis) {
        while (shard.getQueries().getMarketMillis() + TICK_MARKET_MILLIS <= marketMillis) {
            shard.advanceClock(
                    1,
                    shard.getQueries().getMarketMillis() + TICK_MARKET_MILLIS,
                    ++tickCount * MarketShard.TICK_MILLIS);
            shard.tick();
        }
    }
}
