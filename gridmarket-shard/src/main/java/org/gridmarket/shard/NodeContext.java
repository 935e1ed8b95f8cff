package org.gridmarket.shard;

import java.util.Collection;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.shard.clock.ClockExchange;
import org.gridmarket.shard.clock.MarketClock;
import org.gridmarket.shard.clock.TimeSource;

/** What the replicas of a node share. {@code eventLoop} has one thread, and {@code replicas} is a live view. */
record NodeContext(
        String nodeId,
        NodeTransport transport,
        ShardRouting routing,
        Collection<ShardReplica> replicas,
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
