package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.time.Horizon;

/** The queued power of one direction by slot, sorted by the rent that it accepts and by rank. It is scratch space. */
final class QueuedDemand {
    /** By rent level below the top one, the demand that accepts that rent and no more. */
    private final long[][] priceLimitedWatts = new long[RentCurve.TOP_LEVEL][Horizon.MAX_SLOT_COUNT];

    /** By service level, the demand that accepts any rent, in unranked slots, as the change from the slot before. */
    private final long[][] levelWatts = new long[Summary.SERVICE_LEVEL_COUNT][Horizon.MAX_SLOT_COUNT + 1];

    private final long[] releaseWatts = new long[Horizon.MAX_SLOT_COUNT];

    /** By slot, the {@link Summary#OVERSIZED} part of the demand that accepts any rent. */
    private final long[] oversizedWatts = new long[Horizon.MAX_SLOT_COUNT];

    /** Its {@link Summary#UNSTARTED} part, as the change from the slot before. */
    private final long[] unstartedWatts = new long[Horizon.MAX_SLOT_COUNT + 1];

    /** By slot, the least power on which a request can start, or 0. */
    private final int[] minStepWatts = new int[Horizon.MAX_SLOT_COUNT];

    /** By slot, the {@link Summary#GOLD_STEP}. */
    private final int[] goldStepWatts = new int[Horizon.MAX_SLOT_COUNT];

    /** The slots in which a share below the gold step must stay, because another gold order or a pending release can use it. */
    private final BitSet flexibleSlots = new BitSet();

    /** A sparse table: by exponent and first slot, a step of {@code 2^exponent} slots, or 0. {@link #finish} empties it. */
    private final int[][] rangeStepWatts = new int[floorLog2(Horizon.MAX_SLOT_COUNT) + 1][Horizon.MAX_SLOT_COUNT];

    /** {@code slot, rank, watts} of each order that accepts any rent in a ranked slot. */
    private final IntArrayList rankedRequests = new IntArrayList();

    void clear(int slotCount) {
        for (long[] watts : priceLimitedWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        for (long[] watts : levelWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        Arrays.fill(releaseWatts, 0, slotCount, 0);
        Arrays.fill(oversizedWatts, 0, slotCount, 0);
        Arrays.fill(unstartedWatts, 0, slotCount, 0);
        Arrays.fill(minStepWatts, 0, slotCount, 0);
        Arrays.fill(goldStepWatts, 0, slotCount, 0);
        flexibleSlots.clear();
        rankedRequests.clear();
    }

    void addPriceLimited(int slot, int rentLevel, long watts) {
        priceLimitedWatts[rentLevel][slot] += watts;
    }

    void addAtLevel(int firstSlot, int endSlot, int level, long watts, int stepWatts) {
        levelWatts[level][firstSlot] += watts;
        levelWatts[level][endSlot] -= watts;
        if (level == ServiceLevel.GOLD.ordinal() && stepWatts <= 1 && watts > 0) {
            flexibleSlots.set(firstSlot, endSlot);
        }
    }

    /** Turns the changes into totals. Call it once, after the last addition. */
    void finish(int slotCount) {
        for (long[] watts : levelWatts) {
            accumulateChanges(watts, slotCount);
        }
        accumulateChanges(unstartedWatts, slotCount);
        distributeSteps(slotCount);
    }

    private void distributeSteps(int slotCount) {
        for (int exponent = 0; exponent < rangeStepWatts.length; exponent++) {
            int[] watts = rangeStepWatts[exponent];
            int length = 1 << exponent;
            for (int firstSlot = 0; firstSlot + length <= slotCount; firstSlot++) {
                for (int slot = firstSlot; watts[firstSlot] > 0 && slot < firstSlot + length; slot++) {
                    addStep(slot, watts[firstSlot]);
                }
                watts[firstSlot] = 0;
            }
        }
    }

    private static void accumulateChanges(long[] watts, int slotCount) {
        for (int slot = 1; slot < slotCount; slot++) {
            watts[slot] += watts[slot - 1];
        }
    }

    void addRanked(int slot, int rank, int watts) {
        rankedRequests.add(slot);
        rankedRequests.add(rank);
        rankedRequests.add(watts);
    }

    void addRelease(int slot, long watts) {
        releaseWatts[slot] += watts;
        flexibleSlots.set(slot);
    }

    void addOversized(int slot, long watts) {
        oversizedWatts[slot] += watts;
    }

    long getOversizedWatts(int slot) {
        return oversizedWatts[slot];
    }

    void addUnstarted(int firstSlot, int endSlot, long watts) {
        unstartedWatts[firstSlot] += watts;
        unstartedWatts[endSlot] -= watts;
    }

    long getUnstartedWatts(int slot) {
        return unstartedWatts[slot];
    }

    void addStep(int slot, int watts) {
        mergeStep(minStepWatts, slot, watts);
    }

    /** Adds a step to each slot of a range that is not empty, in constant time. */
    void addSteps(int firstSlot, int endSlot, int watts) {
        int exponent = floorLog2(endSlot - firstSlot);
        mergeStep(rangeStepWatts[exponent], firstSlot, watts);
        mergeStep(rangeStepWatts[exponent], endSlot - (1 << exponent), watts);
    }

    private static void mergeStep(int[] stepWatts, int index, int watts) {
        stepWatts[index] = stepWatts[index] == 0 ? watts : Math.min(stepWatts[index], watts);
    }

    private static int floorLog2(int value) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
    }

    int getMinStepWatts(int slot) {
        return minStepWatts[slot];
    }

    void addGoldStep(int slot, int watts) {
        mergeStep(goldStepWatts, slot, watts);
    }

    int getGoldStepWatts(int slot) {
        return flexibleSlots.get(slot) ? 1 : goldStepWatts[slot];
    }

    long getPriceLimitedWatts(int slot, int rentLevel) {
        return rentLevel == RentCurve.TOP_LEVEL ? 0 : priceLimitedWatts[rentLevel][slot];
    }

    /** Adds the demand of {@code slot} that accepts any rent to {@code histogram}. */
    void copyRanksTo(RankHistogram histogram, int slot, Book book) {
        histogram.add(RankHistogram.RELEASE_RANK, releaseWatts[slot]);
        if (book.horizon.isRanked(slot)) {
            for (int index = 0; index < rankedRequests.size(); index += 3) {
                if (rankedRequests.getInt(index) == slot) {
                    histogram.add(rankedRequests.getInt(index + 1), rankedRequests.getInt(index + 2));
                }
            }
        } else {
            for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
                histogram.add(book.policy.getLevelRank(level), levelWatts[level][slot]);
            }
        }
    }
}
