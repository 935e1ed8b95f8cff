package org.gridmarket.shard;

import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.gridmarket.shard.clock.ClockExchange;
import org.gridmarket.shard.clock.MarketClock;
import org.gridmarket.shard.clock.TimeSource;

/** What the replicas of a node share. {@code eventLoop} has one thread. */
record NodeContext(
        String nodeId,
        ShardRouting routing,
        MessageRouter router,
        MarketClock clock,
        ClockExchange clockExchange,
        TimeSource time,
        CpuMeter cpu,
        Supplier<MarketMemory> memory,
        RoundClock roundClock,
        StandbyPolicy standbyPolicy,
        ScheduledExecutorService eventLoop,
        ShardObserver observer,
        int rulesVersion) {}
