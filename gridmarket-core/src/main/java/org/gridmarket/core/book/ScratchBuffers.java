package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.WorkBudget;

/** What all feeders of a shard share: the scan budgets, and scratch space that stays in cache and outlives no input. */
public final class ScratchBuffers {
    // Lower budgets leave freed headroom idle in a herd; see journal/queue-scans.md.
    private static final int CURVE_UNITS_PER_MARKET_AND_SECOND = 200;
    private static final int QUEUE_UNITS_PER_MARKET_AND_SECOND = 320;
    private static final int RELIEF_UNITS_PER_MARKET_AND_SECOND = 100;

    /** A unit is an order that a crossing reads. */
    private static final int CROSSING_UNITS_PER_MILLISECOND = 300;

    /** A unit is a curtailed fill. With the events, this takes about a fifth of a core; see journal/work-budgets.md. */
    private static final int CURTAILMENT_UNITS_PER_MILLISECOND = 220;

    /** A book that takes longer than usual to curtail delays quotes, so that its derating still finishes within a minute. */
    private static final int MAX_CURTAILMENT_UNITS_PER_MILLISECOND = 1100;

    /** A unit is an order that expires unfilled. Each command adds one, so that steady traffic leaves no backlog. */
    private static final int EXPIRY_UNITS_PER_MILLISECOND = 40;

    final BookOutput output;
    final EventBuffer event;

    /** Whether the command that is being decided has changed a position in the running slot. */
    boolean hasChangedRunningSlot;

    /** The schedule of the order that is being processed. */
    final Schedule schedule = new Schedule();

    /** The schedule of another order of its home. */
    final Schedule otherSchedule = new Schedule();

    final HomeBookings homeBookings = new HomeBookings();
    final ReleasePlan releasePlan = new ReleasePlan();
    final SlotQueue slotQueue = new SlotQueue();

    /** The open slots that need a full evaluation by the {@link SlotEvaluator}. */
    final int[] uncertainSlots = new int[Horizon.MAX_SLOT_COUNT];

    /** The open slots that have less headroom than the order's minimum power. */
    final IntArrayList slotsBelowMinimum = new IntArrayList();

    final Segments segments = new Segments();
    final QueuedDemand queuedDemand = new QueuedDemand();
    final DeviceRequests deviceRequests = new DeviceRequests();
    /** By slot, the cost at the highest rent. */
    final int[] topCosts = new int[Horizon.MAX_SLOT_COUNT];
    /** By slot, the minimum power above which an order without a fill there is oversized. */
    final int[] unsoldWatts = new int[Horizon.MAX_SLOT_COUNT];

    final Curve curve = new Curve();
    final RankedOrders rankedOrders = new RankedOrders();
    final ScanBudget curveBudget = new ScanBudget(CURVE_UNITS_PER_MARKET_AND_SECOND);
    final ScanBudget queueBudget = new ScanBudget(QUEUE_UNITS_PER_MARKET_AND_SECOND);
    final ScanBudget reliefBudget = new ScanBudget(RELIEF_UNITS_PER_MARKET_AND_SECOND);
    final WorkBudget crossingBudget = new WorkBudget(CROSSING_UNITS_PER_MILLISECOND);
    final WorkBudget curtailmentBudget =
            new WorkBudget(CURTAILMENT_UNITS_PER_MILLISECOND, MAX_CURTAILMENT_UNITS_PER_MILLISECOND);
    final WorkBudget expiryBudget = new WorkBudget(EXPIRY_UNITS_PER_MILLISECOND);

    /** Receives the results of prefetch methods, so that the compiler keeps their loads. Nothing depends on it. */
    int prefetchedSum;

    /** The net change of the estimated fills by all commands in this process. No output depends on it, and no snapshot holds it. */
    long admittedFillCount;

    public ScratchBuffers(ShardClock clock, BookOutput output) {
        this.output = output;
        event = new EventBuffer(clock);
    }

    public long getCurveScanCount() {
        return curveBudget.getScanCount();
    }

    public long getAdmittedFillCount() {
        return admittedFillCount;
    }

    /** Gives the scans of {@code marketCount} markets the budget for {@code elapsedMillis}. */
    public void renewBudgets(int marketCount, long elapsedMillis) {
        curveBudget.renew(marketCount, elapsedMillis);
        queueBudget.renew(marketCount, elapsedMillis);
        reliefBudget.renew(marketCount, elapsedMillis);
        crossingBudget.renew(elapsedMillis);
        curtailmentBudget.renew(elapsedMillis);
        // Expiries change no allocation, so a fast clock needs no more of them.
        expiryBudget.renew(Math.min(elapsedMillis, ShardClock.TICK_MILLIS));
    }

    public void readOrWriteFields(Codec codec) {
        curveBudget.readOrWriteFields(codec);
        queueBudget.readOrWriteFields(codec);
        if (codec.hasFieldsOf(2)) {
            reliefBudget.readOrWriteFields(codec);
        }
        crossingBudget.readOrWriteFields(codec);
        curtailmentBudget.readOrWriteFields(codec);
        expiryBudget.readOrWriteFields(codec);
    }
}
