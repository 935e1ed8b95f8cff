package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.time.Horizon;

/** The queued power of one direction by slot, sorted by the rent that it accepts and by rank. It is scratch space. */
final class QueuedDemand {
    /** Stands for the service level of a request that makes no claim. */
    static final int UNCLAIMED = ServiceLevel.BRONZE.ordinal();

    /** By rent level below the top one, the demand that accepts that rent and no more. */
    private final long[][] priceLimitedWatts = new long[RentCurve.TOP_LEVEL][Horizon.MAX_SLOT_COUNT];

    /** By service level, the demand that accepts any rent, in unranked slots, as the change from the slot before. */
    private final long[][] levelWatts = new long[Summary.SERVICE_LEVEL_COUNT][Horizon.MAX_SLOT_COUNT + 1];

    /** By service level and slot, the rest of that demand, which its orders cannot book now. */
    private final long[][] demotedWatts = new long[Summary.SERVICE_LEVEL_COUNT][Horizon.MAX_SLOT_COUNT];

    /** By ranked slot, the requests that their orders can book now. */
    private final long[] rankedBookableWatts = new long[Horizon.MAX_SLOT_COUNT];

    private final long[] releaseWatts = new long[Horizon.MAX_SLOT_COUNT];

    /** By slot, the least power on which a release can execute, or 0. */
    private final int[] releaseStepWatts = new int[Horizon.MAX_SLOT_COUNT];

    /** By slot, the least step of the requests that are demoted, or do not accept every rent. */
    private final int[] otherStepWatts = new int[Horizon.MAX_SLOT_COUNT];

    /** By slot, the {@link Summary#OVERSIZED} part of the demand that accepts any rent. */
    private final long[] oversizedWatts = new long[Horizon.MAX_SLOT_COUNT];

    private final int[] goldStepWatts = new int[Horizon.MAX_SLOT_COUNT];

    /** Its {@link Summary#UNSTARTED} part, as the change from the slot before. */
    private final long[] unstartedWatts = new long[Horizon.MAX_SLOT_COUNT + 1];

    /** By gold and silver, the claims as the change from the slot before. */
    private final long[][] claimWatts = new long[UNCLAIMED][Horizon.MAX_SLOT_COUNT + 1];

    /** By claiming level or {@link #UNCLAIMED}, and by slot, the least power on which a request can start, or 0. */
    private final int[][] minStepWatts = new int[UNCLAIMED + 1][Horizon.MAX_SLOT_COUNT];

    /** For each of those a sparse table: by exponent and first slot, a step of {@code 2^exponent} slots, or 0. {@link #finish} empties it. */
    private final int[][][] rangeStepWatts =
            new int[UNCLAIMED + 1][floorLog2(Horizon.MAX_SLOT_COUNT) + 1][Horizon.MAX_SLOT_COUNT];

    /** {@code slot, rank, watts} of each order that accepts any rent in a ranked slot. */
    private final IntArrayList rankedRequests = new IntArrayList();

    void clear(int slotCount) {
        for (long[] watts : priceLimitedWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        for (long[] watts : levelWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        Arrays.fill(rankedBookableWatts, 0, slotCount, 0);
        Arrays.fill(releaseWatts, 0, slotCount, 0);
        Arrays.fill(releaseStepWatts, 0, slotCount, 0);
        Arrays.fill(otherStepWatts, 0, slotCount, 0);
        Arrays.fill(oversizedWatts, 0, slotCount, 0);
        Arrays.fill(goldStepWatts, 0, slotCount, 0);
        Arrays.fill(unstartedWatts, 0, slotCount, 0);
        for (long[] watts : claimWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        for (long[] watts : demotedWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        for (int[] watts : minStepWatts) {
            Arrays.fill(watts, 0, slotCount, 0);
        }
        rankedRequests.clear();
    }

    void addPriceLimited(int slot, int rentLevel, long watts) {
        priceLimitedWatts[rentLevel][slot] += watts;
    }

    void addAtLevel(int firstSlot, int endSlot, int level, long watts) {
        levelWatts[level][firstSlot] += watts;
        levelWatts[level][endSlot] -= watts;
    }

    void addDemoted(int slot, int level, long watts) {
        demotedWatts[level][slot] += watts;
    }

    /** Turns the changes into totals. Call it once, after the last addition. */
    void finish(int slotCount) {
        for (long[] watts : levelWatts) {
            accumulateChanges(watts, slotCount);
        }
        accumulateChanges(unstartedWatts, slotCount);
        for (long[] watts : claimWatts) {
            accumulateChanges(watts, slotCount);
        }
        for (int level = 0; level <= UNCLAIMED; level++) {
            distributeSteps(level, slotCount);
        }
    }

    private void distributeSteps(int level, int slotCount) {
        for (int exponent = 0; exponent < rangeStepWatts[level].length; exponent++) {
            int[] watts = rangeStepWatts[level][exponent];
            int length = 1 << exponent;
            for (int firstSlot = 0; firstSlot + length <= slotCount; firstSlot++) {
                for (int slot = firstSlot; watts[firstSlot] > 0 && slot < firstSlot + length; slot++) {
                    mergeStep(minStepWatts[level], slot, watts[firstSlot]);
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

    void addRanked(int slot, int rank, int watts, boolean isBookable) {
        rankedBookableWatts[slot] += isBookable ? watts : 0;
        rankedRequests.add(slot);
        rankedRequests.add(rank);
        rankedRequests.add(watts);
    }

    boolean hasRelease(int slot) {
        return releaseWatts[slot] > 0;
    }

    void addRelease(int slot, long watts, int stepWatts) {
        releaseWatts[slot] += watts;
        mergeStep(releaseStepWatts, slot, stepWatts);
    }

    void addOversized(int slot, long watts) {
        oversizedWatts[slot] += watts;
    }

    long getOversizedWatts(int slot) {
        return oversizedWatts[slot];
    }

    void addGoldStep(int slot, int watts) {
        mergeStep(goldStepWatts, slot, watts);
    }

    /** Returns the {@link Summary#GOLD_STEP}. */
    int getGoldStepWatts(int slot) {
        return goldStepWatts[slot];
    }

    void addUnstarted(int firstSlot, int endSlot, long watts) {
        unstartedWatts[firstSlot] += watts;
        unstartedWatts[endSlot] -= watts;
    }

    long getUnstartedWatts(int slot) {
        return unstartedWatts[slot];
    }

    void addStep(int slot, int watts) {
        mergeStep(otherStepWatts, slot, watts);
    }

    /** Adds a step to each slot of a range that is not empty, in constant time. A claim has at least that power. */
    void addClaim(int firstSlot, int endSlot, int level, long requestedWatts, int stepWatts) {
        if (level != UNCLAIMED) {
            claimWatts[level][firstSlot] += Math.max(requestedWatts, stepWatts);
            claimWatts[level][endSlot] -= Math.max(requestedWatts, stepWatts);
        }
        int exponent = floorLog2(endSlot - firstSlot);
        mergeStep(rangeStepWatts[level][exponent], firstSlot, stepWatts);
        mergeStep(rangeStepWatts[level][exponent], endSlot - (1 << exponent), stepWatts);
    }

    private static void mergeStep(int[] stepWatts, int index, int watts) {
        stepWatts[index] = stepWatts[index] == 0 ? watts : Math.min(stepWatts[index], watts);
    }

    private static int floorLog2(int value) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
    }

    /** Returns the {@link Summary#MIN_STEP}. */
    int getMinStepWatts(int slot) {
        int watts = releaseStepWatts[slot];
        for (int level = 0; level <= UNCLAIMED && watts == 0; level++) {
            watts = minStepWatts[level][slot];
        }
        return watts == 0 ? otherStepWatts[slot] : watts;
    }

    /** Returns the {@link Summary#BOOKABLE} power. */
    long getBookableWatts(int slot) {
        long watts = releaseWatts[slot] + rankedBookableWatts[slot];
        for (long[] wattsBySlot : levelWatts) {
            watts += wattsBySlot[slot];
        }
        return watts;
    }

    long getClaimWatts(int slot, ServiceLevel level) {
        return claimWatts[level.ordinal()][slot];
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
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            histogram.add(RankHistogram.demoteRank(book.policy.getLevelRank(level)), demotedWatts[level][slot]);
        }
    }
}
