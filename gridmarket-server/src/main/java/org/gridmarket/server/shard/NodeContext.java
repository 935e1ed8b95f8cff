package org.gridmarket.server.shard;

import java.util.Collection;
import java.util.concurrent.ScheduledExecutorService;
import org.gridmarket.server.clock.ClockExchange;
import org.gridmarket.server.clock.MarketClock;
import org.gridmarket.server.clock.TimeSource;

/** What the replicas of a node share. {@code scheduler} has one thread, and {@code replicas} is a live view. */
record NodeContext(
        ShardRouting routing,
        Collection<ShardReplica> replicas,
        MessageRouter router,
        MarketClock clock,
        ClockExchange clockExchange,
        TimeSource time,
        CpuMeter cpu,
        ScheduledExecutorService scheduler,
        ShardObserver observer,
        int rulesVersion) {}
