package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.config.MemoryPressure;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.order.UnsettledOrderIds;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.pricing.MarketMaker;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.supply.EnergyPricer;
import org.gridmarket.core.supply.FeederSupply;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/** The state of one feeder's market. The other classes of this package each apply one group of rules to it. */
final class Book {

    final String feederId;
    final AllowanceState allowanceState;
    final Horizon horizon;
    final QuoteHistory quotes;
    final ScratchBuffers scratch;
    final DeviceTable devices = new DeviceTable();
    final OrderTable orders = new OrderTable();
    final UnsettledOrderIds unsettledIds = new UnsettledOrderIds();
    final AllocationPolicy policy;
    final Positions positions;

    final Ledger ledger;
    final FeederSupply supply;
    final EnergyPricer energy;
    final DeliveredPriceBounds deliveredPriceBounds =
            new DeliveredPriceBounds(orders.getIndex().getHomes());
    final TrimmedFills trimmedFills = new TrimmedFills();
    final ReliefReservations reliefReservations = new ReliefReservations(this);
    final UnconfirmedSales unconfirmedSales = new UnconfirmedSales(this);
    final RatingChanges ratingChanges = new RatingChanges(this);
    final ForcedReleases forcedReleases = new ForcedReleases(this);
    final PartSlotLimits partSlotLimits = new PartSlotLimits(this);
    final DepthRequests depthRequests = new DepthRequests(this);
    final LowestFloors lowestFloors = new LowestFloors(this);
    final GrantStall grantStall = new GrantStall(this);
    final FillCloser fillCloser = new FillCloser(this);
    final PartSlotFlow partSlotFlow = new PartSlotFlow(this);
    final WaitRecorder waitRecorder = new WaitRecorder(this);
    final EventCauses causes;
    final MarketMaker maker;
    final Rebates rebates;
    final SlotAvailability availability;

    /** By direction, how the queue has changed since the curves were built. */
    final QueueChanges[] queueChanges = {new QueueChanges(), new QueueChanges()};

    /** The rows whose position or boundary has changed since then. */
    final BitSet changedRows = new BitSet();
    /** The rows for the next summary: those that hold or need more than their target, or have freed headroom and no queue. */
    final BitSet urgentRows = new BitSet();

    /** The maximum flow from which each row's curve was last built. */
    final Table reportedMaxFlows;

    final ScanTimer curveTimer;
    final ScanTimer queueTimer;

    /** The {@link Summary.Header#MAX_MINIMUM_WATTS}. It falls only in a review. */
    int maxMinimumWatts;

    /** Null unless a home or a device has many orders. */
    private @Nullable BookingCache cache;
    /** A Bloom filter of the homes with entries in the cache, so that other homes' commands do not read it. */
    private long cachedHomeMask;

    Book(
            List<String> pathIds,
            AllowanceState allowanceState,
            QuoteHistory quotes,
            ScratchBuffers scratch,
            AllocationPolicy.Factory policyFactory) {
        this.quotes = quotes;
        this.allowanceState = allowanceState;
        this.scratch = scratch;
        feederId = pathIds.get(pathIds.size() - 1);
        horizon = allowanceState.getHorizon();
        reportedMaxFlows = new Table(horizon.getRowCount(), 1);
        curveTimer = new ScanTimer(horizon.getClock(), scratch.curveBudget);
        queueTimer = new ScanTimer(horizon.getClock(), scratch.queueBudget);
        policy = policyFactory.createPolicy(allowanceState, devices, orders);
        positions = new Positions(allowanceState.getRows());
        causes = new EventCauses(this, pathIds);
        ledger = new Ledger(horizon, pathIds);
        supply = new FeederSupply(allowanceState, ledger);
        energy = new EnergyPricer(allowanceState, ledger, supply);
        maker = new MarketMaker(allowanceState, ledger, energy);
        rebates = new Rebates(this);
        availability =
                new SlotAvailability(allowanceState, maker, energy, quotes, positions, orders, policy, queueTimer);
    }

    int addHome(String homeId) {
        int home = devices.addHome(homeId);
        orders.getIndex().addHome(home);
        policy.unarchiveHome(home);
        return home;
    }

    int addDevice(Device attributes, int home, int ordinal) {
        int device = devices.addDevice(attributes, home, ordinal);
        orders.getIndex().addDevice(device, home);
        return device;
    }

    /** Returns the first second of the order's window that can still be traded. */
    long getWindowStart(int order) {
        return Math.max(orders.getEarliestStart(order), horizon.getTradingSecond());
    }

    /** Returns the first slot of the order's remaining window; it is never above {@link #getEndSlot}. */
    int getFirstSlot(int order) {
        return Math.min(horizon.getSlot(getWindowStart(order)), getEndSlot(order));
    }

    int getEndSlot(int order) {
        return horizon.countSlotsBefore(orders.getDeadline(order));
    }

    /** Returns whether the order's window covers all of {@code slot} that can still be traded. */
    boolean coversRestOfSlot(int order, int slot) {
        return orders.getEarliestStart(order) <= Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond())
                && orders.getDeadline(order) >= horizon.getEndSecond(slot);
    }

    /** Returns the length of the part of {@code slot} that lies in the order's window. */
    long getCoveredSeconds(int order, int slot) {
        return Math.max(
                0,
                Math.min(orders.getDeadline(order), horizon.getEndSecond(slot))
                        - Math.max(orders.getEarliestStart(order), horizon.getStartSecond(slot)));
    }

    boolean yieldsPartSlot(int order, int row) {
        // The rent level is read only if it decides, because that is usually a cache miss.
        return policy.yieldsPartSlot(order, row, true)
                && (policy.yieldsPartSlot(order, row, false) || maker.getRentLevel(row) == RentCurve.TOP_LEVEL);
    }

    /** Must precede any change to {@code order}. With {@link OrderTable#NONE}, it must precede the addition of an order. */
    void excludeFromCache(int order) {
        if (cache == null || (order != OrderTable.NONE && (cachedHomeMask & toHomeBit(order)) == 0)) {
            return;
        }
        if (cache.slotStartSecond == horizon.getStartSecond(0)) {
            cache.excludeOrder(this, order);
        } else {
            cache = null;
        }
    }

    /** Returns the cache of the current slot, ready for an entry of the home of {@code excludedOrder}. */
    BookingCache getOrCreateCache(int excludedOrder) {
        if (cache == null || cache.slotStartSecond != horizon.getStartSecond(0)) {
            cache = new BookingCache(horizon.getStartSecond(0));
            cachedHomeMask = 0;
        }
        cachedHomeMask |= toHomeBit(excludedOrder);
        cache.excludeOrder(this, excludedOrder);
        return cache;
    }

    private long toHomeBit(int order) {
        return 1L << (orders.getHome(order) % Long.SIZE);
    }

    /** Returns whether the removal or the transfer of its device has cancelled the order. */
    boolean isOfRemovedDevice(int order) {
        return orders.isCancelled(order)
                && (devices.isSuspended(orders.getDevice(order)) || forcedReleases.isOfRestoredDevice(order));
    }

    /** Returns whether the order may have fills that others rely on, and that must be released all the same. */
    boolean hasForcedRelease(int order) {
        return isOfRemovedDevice(order) || ratingChanges.isBlocked(order);
    }

    OrderStatus getStatus(int order) {
        if (orders.isCancelled(order)) {
            return OrderStatus.CANCELLED;
        }
        if (orders.getUnfilledWh(order) == 0) {
            return OrderStatus.FILLED;
        }
        return orders.getFilledWh(order) > 0 ? OrderStatus.PARTIAL : OrderStatus.QUEUED;
    }

    /** Loads the order's undelivered fills into the scratch buffers, for reading. */
    Schedule readSchedule(int order) {
        orders.loadSchedule(order, scratch.schedule);
        scratch.schedule.dropBefore(horizon.getTradingSecond());
        return scratch.schedule;
    }

    /**
     * Returns how many fills the order may add to its schedule, which the scratch buffers must hold. While memory is scarce, that is
     * what admission has reserved: the fills that its undelivered energy takes at full power.
     */
    int countFreeFills(int order) {
        Schedule schedule = scratch.schedule;
        if (!isMemoryScarce()) {
            return Schedule.MAX_SIZE - schedule.size();
        }
        long energyWh = orders.getUnfilledWh(order);
        for (int fill = 0; fill < schedule.size(); fill++) {
            energyWh += schedule.getEnergyWh(fill);
        }
        return (int) orders.estimateFillCount(order, energyWh, horizon) - schedule.getStoredCount();
    }

    /** Returns whether the order must wait for the gate of {@code slot}, because it has no {@linkplain #countFreeFills free fill}. */
    boolean lacksFillMemory(int order, int slot) {
        return isMemoryScarce() && !horizon.hasReachedGate(slot) && countFreeFills(order) <= 0;
    }

    boolean isMemoryScarce() {
        return horizon.getRules().getMemoryPressure() != MemoryPressure.NONE;
    }

    /** Makes the next pass over the queue consider the order's whole window. */
    void markWindowImproved(int order, ScanPriority priority) {
        availability.markImproved(getFirstSlot(order), getEndSlot(order), priority);
    }

    /** Returns the accounts of {@code slot} for {@link #emitPosting}, or null if the output takes no postings. */
    long @Nullable [] beginPosting(int slot) {
        return scratch.output.acceptsPostings() ? ledger.copyAccounts(slot) : null;
    }

    void emitPosting(int slot, long @Nullable [] oldAccounts, int importWh, boolean relief) {
        if (oldAccounts != null) {
            scratch.output.onPosting(ledger.createPosting(slot, oldAccounts, importWh, relief));
        }
    }

    void reviewMinimumPowers() {
        maxMinimumWatts = 0;
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isLive(order) && orders.getTotalFilledWh(order) > 0) {
                maxMinimumWatts = Math.max(maxMinimumWatts, orders.getMinWatts(order));
            }
        }
    }

    boolean hasReportedQueue(int row) {
        int slot = Horizon.toSlot(row);
        return queueChanges[Horizon.toDirection(row).getIndex()].hasQueue(slot, slot + 1);
    }

    /** Returns whether base load overloads this feeder or an ancestor, so that no fill may rise even against an opposite one. */
    boolean isOverloaded(int row) {
        return allowanceState.isOverloaded(row, positions.getWatts(row))
                || partSlotLimits.getCapacityWatts(row) < Math.min(0, positions.getWatts(row))
                || partSlotLimits.isOffsetInfeasible(row, horizon.getTradingSecond(), Long.MAX_VALUE);
    }

    long computeLowestFloor(int row) {
        return lowestFloors.computeFloor(row);
    }

    long getCurtailmentLimit(int row) {
        return getCurtailmentLimit(row, count -> lowestFloors.computeKeptFloor(row, count));
    }

    long getCurtailmentLimit(int row, IntToLongFunction computeKeptFloor) {
        return allowanceState.getCurtailmentLimit(
                row, allowanceState.mustCurtailBelowZero(row) ? computeLowestFloor(row) : 0, computeKeptFloor);
    }

    /** Returns the position up to which a curtailment of opposite fills may raise {@code row}. It must not make another curtailment due. */
    long getUnwindLimit(int row) {
        boolean isEmpty = positions.isEmpty(row);
        long limit = allowanceState.getUnwindLimit(row, isEmpty);
        return isEmpty ? limit : Math.min(limit, getCurtailmentLimit(row));
    }

    void markRowChanged(int row) {
        changedRows.set(row);
        curveTimer.request(ScanPriority.ROUTINE);
        if (Math.max(allowanceState.getAllowance(row), positions.getFloor(row)) > allowanceState.getTarget(row)
                || allowanceState.isAncestorOverloaded(row)) {
            urgentRows.set(row);
        }
    }

    void closeSlot() {
        fillCloser.closeSlot();
        partSlotFlow.closeSlot();
        positions.closeSlot();
        lowestFloors.closeSlot();
        Bits.shiftDown(changedRows, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(urgentRows, Horizon.ROWS_PER_SLOT);
        for (QueueChanges changes : queueChanges) {
            changes.closeSlot();
        }
    }

    /** Starts all the cache misses of a trade in {@code slot} together. */
    void prefetchSlot(int slot) {
        scratch.prefetchedSum += allowanceState.prefetchSlot(slot)
                + ledger.prefetchSlot(slot)
                + supply.prefetchSlot(slot)
                + availability.prefetchSlot(slot);
    }

    /** Reads the orders in sequence, which is cheaper than the misses of a scan that follows each device's list. */
    void prefetchOrders() {
        scratch.prefetchedSum += orders.prefetchAll();
    }

    void prefetchOrdersAndSchedules() {
        prefetchOrders();
        scratch.prefetchedSum += orders.prefetchSchedules();
    }

    void readOrWriteFields(Codec codec) {
        devices.readOrWriteFields(codec);
        orders.readOrWriteFields(codec, devices);
        unsettledIds.readOrWriteFields(codec);
        policy.readOrWriteFields(codec);
        ledger.readOrWriteFields(codec);
        supply.readOrWriteFields(codec);
        deliveredPriceBounds.readOrWriteFields(codec);
        trimmedFills.readOrWriteFields(codec);
        maker.readOrWriteFields(codec);

        availability.readOrWriteFields(codec);
        fillCloser.readOrWriteFields(codec);
        codec.readOrWriteBits(changedRows);
        codec.readOrWriteBits(urgentRows);
        curveTimer.readOrWriteFields(codec);
        queueTimer.readOrWriteFields(codec);
        for (QueueChanges changes : queueChanges) {
            changes.readOrWriteFields(codec);
        }
        positions.readOrWriteFields(codec, this);
        if (codec.hasFieldsOf(5)) {
            lowestFloors.readOrWriteFields(codec);
            grantStall.readOrWriteFields(codec);
            depthRequests.readOrWriteFields(codec);
            maxMinimumWatts = codec.readOrWriteField(maxMinimumWatts);
        }
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(
                objects,
                this,
                feederId,
                allowanceState,
                allowanceState.getRows(),
                horizon,
                quotes,
                positions,
                fillCloser,
                waitRecorder,
                partSlotLimits,
                deliveredPriceBounds,
                trimmedFills,
                unsettledIds,
                unconfirmedSales,
                ratingChanges,
                ratingChanges.pendingSides,
                ratingChanges.blockedSides,
                supply,
                supply.getClaims(),
                rebates,
                supply.getClaims(),
                depthRequests,
                changedRows,
                urgentRows,
                curveTimer,
                queueTimer,
                queueChanges);
        allowanceState.getCapacity().collectHotObjects(objects);
        forcedReleases.collectHotObjects(objects);
        reliefReservations.collectHotObjects(objects);
        devices.collectHotObjects(objects);
        orders.collectHotObjects(objects);
        policy.collectHotObjects(objects);
        maker.collectHotObjects(objects);
        ledger.collectHotObjects(objects);
        availability.collectHotObjects(objects);
        queueChanges[0].collectHotObjects(objects);
    }
}
