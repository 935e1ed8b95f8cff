package org.gridmarket.core.policy;

import java.util.List;
import java.util.function.IntConsumer;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;

/**
 * Decides who gets a feeder's scarce headroom, and when. The order book asks it and tells it what happened. No answer can break
 * a limit or change an amount of money. Orders, devices and homes are rows of the feeder's tables.
 */
public interface AllocationPolicy {
    /** Creates the policy of one feeder. */
    interface Factory {
        AllocationPolicy createPolicy(AllowanceState allowanceState, DeviceTable devices, OrderTable orders);
    }

    /** Ranks orders for one scan. It caches totals, so it is valid only until an order changes. */
    interface Ranker {
        /** Returns a positive rank that compares across feeders. A higher rank is served first. */
        int computeRank(int order);
    }

    // Decisions

    Ranker createRanker();

    /** Returns the rank that stands for all orders of {@code level} in slots far from the gate. */
    int getLevelRank(int level);

    /** Returns the part of {@code watts} that {@code level} may book in {@code slot} now. */
    long applyHoldback(long watts, int slot, int level);

    /** Returns whether a part of the headroom of each slot opens only nearer its gate. */
    boolean hasHoldback();

    /** Returns whether the history or the cold start predicts that {@code row}, which is before its gate, will be short. */
    boolean isPredictedShort(int row);

    /** Returns whether the advance limit applies to {@code row} until its gate. */
    boolean isShortageExpected(int row);

    /** Returns the filled energy up to which the order may book rows in which a shortage is expected. */
    long computeAdvanceLimitWh(int order);

    /** Returns what the order adds to the cost of such a row when it compares slots. It is never charged. */
    int computeShadowPrice(int order, int row);

    /**
     * Returns whether the order leaves {@code row} to orders whose windows cover more of the slot.
     *
     * @param limitBinds whether demand exceeds a limit in the row now
     */
    boolean yieldsPartSlot(int order, int row, boolean limitBinds);

    // Figures for explanations

    int computeHomeShortfallPpm(int order);

    int getLevelShortfallPpm(int order);

    /** Returns the part of the order's energy that earns rank. */
    long computeCountedWh(int order);

    // Observations

    /** Adds a device to the expected demand if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void countDevice(int device, int sign);

    /**
     * Precedes an amendment or a cancel.
     *
     * @return the argument {@code oldClaimedWh} of {@link #finishRevision}
     */
    long beginRevision(int order);

    /** Follows the change of terms and the releases of an amendment or a cancel. */
    void finishRevision(int order, long oldClaimedWh);

    /** Follows the first terms of a new order. */
    void recordPlacement(int order);

    /** Records that an order waited for power for {@code seconds} of the current slot. */
    void recordDenial(Direction direction, long seconds);

    /** Records an order that has expired or is cancelled, before its row is freed. */
    void recordFinishedOrder(int order);

    /** Precedes the horizon's move to the next slot. */
    void closeSlot();

    /** Does the work that reads all orders. {@code hasClosedSlot} says whether a slot has closed since the last review. */
    void review(boolean hasClosedSlot);

    /** Reads the feeder's summary and its parent's signal. */
    void refreshForecast();

    /** Writes the policy's totals to the feeder's summary. */
    void report();

    // State

    /** Passes each device whose ended orders still count to {@code action}. */
    void forEachRememberedDevice(IntConsumer action);

    /** Moves the history of a home that loses its row to an archive, from which {@link #unarchiveHome} returns it. */
    void archiveHome(int home);

    /** Follows the addition of each home's row. */
    void unarchiveHome(int home);

    long getArchivedBytes();

    void readOrWriteFields(Codec codec);

    void collectHotObjects(List<Object> objects);
}
