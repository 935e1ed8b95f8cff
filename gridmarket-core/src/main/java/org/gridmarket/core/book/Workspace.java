package org.gridmarket.core.book;

import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.ShardClock;

/** Scratch space that all feeders of a shard share, so that it stays in cache. Nothing in it outlives an input. */
public final class Workspace {
    final BookOutput output;
    final EventBuffer event;

    /** The schedule of the order that is being processed. */
    final Schedule schedule = new Schedule();

    final HomeBookings homeBookings = new HomeBookings();
    final ReleasePlan releasePlan = new ReleasePlan();
    final Segments segments = new Segments();
    final QueuedDemand queuedDemand = new QueuedDemand();
    final Curve curve = new Curve();
    final RankedOrders rankedOrders = new RankedOrders();

    /** Receives the results of prefetch methods, so that the compiler keeps their loads. Nothing depends on it. */
    int prefetchedSum;

    public Workspace(ShardClock clock, BookOutput output) {
        this.output = output;
        event = new EventBuffer(clock);
    }
}
