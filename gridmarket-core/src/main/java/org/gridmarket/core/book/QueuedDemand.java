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

    /** The kind of step of the requests that are demoted, or do not accept every rent. The claiming levels and {@link #UNCLAIMED} precede it. */
    private static final int OTHER_STEP = UNCLAIMED + 1;

    private static final int GOLD_STEP = OTHER_STEP + 1;
    private static final int STEP_KIND_COUNT = GOLD_STEP + 1;

    // The indexes of powersByKind.
    /** By service level, the demand that accepts any rent and can book now, in unranked slots. */
    private static final int AT_LEVEL = 0;
    /** By service level, the rest of that demand. */
    private static final int DEMOTED = AT_LEVEL + Summary.SERVICE_LEVEL_COUNT;
    /** By gold and silver, the claims. */
    private static final int CLAIMED = DEMOTED + Summary.SERVICE_LEVEL_COUNT;

    private static final int OVERSIZED = CLAIMED + UNCLAIMED;
    private static final int UNSTARTED = OVERSIZED + 1;

    /** The power that orders without a claim could book, while they wait for a slot that is cheaper than their others. */
    private static final int AWAITED = UNSTARTED + 1;

    /** By rent level below the top one, the demand that accepts that rent and no more. */
    private final long[][] priceLimitedWatts = new long[RentCurve.TOP_LEVEL][Horizon.MAX_SLOT_COUNT];

    /** By slot. Until {@link #finish}, each is the change from the slot before. */
    private final long[][] powersByKind = new long[AWAITED + 1][Horizon.MAX_SLOT_COUNT + 1];

    /** By ranked slot, the requests that their orders can book now. */
    private final long[] rankedBookableWatts = new long[Horizon.MAX_SLOT_COUNT];

    /** By slot, the end of the scanned slots from it on that have the same advance limit. */
    final int[] runEndSlots = new int[Horizon.MAX_SLOT_COUNT];

    private final long[] releaseWatts = new long[Horizon.MAX_SLOT_COUNT];

    /** By slot, the least power on which a release can execute, or 0. */
    private final int[] releaseStepWatts = new int[Horizon.MAX_SLOT_COUNT];

    /**
     * For each kind of step a sparse table: by exponent and first slot, the least power on which a request can start in {@code
     * 2^exponent} slots, or 0. {@link #finish} moves all to the exponent 0.
     */
    private final int[][][] stepWatts =
            new int[STEP_KIND_COUNT][floorLog2(Horizon.MAX_SLOT_COUNT) + 1][Horizon.MAX_SLOT_COUNT];

    /** {@code slot, rank, watts} of each order that accepts any rent in a ranked slot. */
    private final IntArrayList rankedRequests = new IntArrayList();

    void clear(int firstSlot, int endSlot) {
        for (long[] watts : priceLimitedWatts) {
            Arrays.fill(watts, firstSlot, endSlot, 0);
        }
        for (long[] watts : powersByKind) {
            Arrays.fill(watts, firstSlot, endSlot, 0);
        }
        Arrays.fill(rankedBookableWatts, firstSlot, endSlot, 0);
        Arrays.fill(releaseWatts, firstSlot, endSlot, 0);
        Arrays.fill(releaseStepWatts, firstSlot, endSlot, 0);
        for (int[][] table : stepWatts) {
            Arrays.fill(table[0], firstSlot, endSlot, 0);
        }
        rankedRequests.clear();
    }

    void addPriceLimited(int slot, int rentLevel, long watts) {
        priceLimitedWatts[rentLevel][slot] += watts;
    }

    private void addPower(int kind, int firstSlot, int endSlot, long watts) {
        powersByKind[kind][firstSlot] += watts;
        powersByKind[kind][endSlot] -= watts;
    }

    void addAtLevel(int firstSlot, int endSlot, int level, long watts) {
        addPower(AT_LEVEL + level, firstSlot, endSlot, watts);
    }

    void addDemoted(int firstSlot, int endSlot, int level, long watts) {
        addPower(DEMOTED + level, firstSlot, endSlot, watts);
    }

    /** Turns the changes into totals. Call it once, after the last addition. */
    void finish(int slotCount) {
        for (long[] watts : powersByKind) {
            for (int slot = 1; slot < slotCount; slot++) {
                watts[slot] += watts[slot - 1];
            }
        }
        for (int[][] table : stepWatts) {
            for (int exponent = floorLog2(slotCount); exponent > 0; exponent--) {
                for (int slot = 0; slot + (1 << exponent) <= slotCount; slot++) {
                    int watts = table[exponent][slot];
                    if (watts > 0) {
                        mergeStep(table[exponent - 1], slot, watts);
                        mergeStep(table[exponent - 1], slot + (1 << (exponent - 1)), watts);
                        table[exponent][slot] = 0;
                    }
                }
            }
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

    void addOversized(int firstSlot, int endSlot, long watts) {
        addPower(OVERSIZED, firstSlot, endSlot, watts);
    }

    /** Returns the {@link Summary#OVERSIZED} power. */
    long getOversizedWatts(int slot) {
        return powersByKind[OVERSIZED][slot];
    }

    void addAwaited(int firstSlot, int endSlot, long watts) {
        addPower(AWAITED, firstSlot, endSlot, watts);
    }

    long getAwaitedWatts(int slot) {
        return powersByKind[AWAITED][slot];
    }

    void addGoldStep(int firstSlot, int endSlot, int watts) {
        addStep(GOLD_STEP, firstSlot, endSlot, watts);
    }

    /** Returns the {@link Summary#GOLD_STEP}. */
    int getGoldStepWatts(int slot) {
        return stepWatts[GOLD_STEP][0][slot];
    }

    void addUnstarted(int firstSlot, int endSlot, long watts) {
        addPower(UNSTARTED, firstSlot, endSlot, watts);
    }

    /** Returns the {@link Summary#UNSTARTED} power. */
    long getUnstartedWatts(int slot) {
        return powersByKind[UNSTARTED][slot];
    }

    void addStep(int firstSlot, int endSlot, int watts) {
        addStep(OTHER_STEP, firstSlot, endSlot, watts);
    }

    /** Adds a step to each slot of a range that is not empty, in constant time. */
    private void addStep(int kind, int firstSlot, int endSlot, int watts) {
        int exponent = floorLog2(endSlot - firstSlot);
        mergeStep(stepWatts[kind][exponent], firstSlot, watts);
        mergeStep(stepWatts[kind][exponent], endSlot - (1 << exponent), watts);
    }

    /** Adds the step of a request that can book now, and a claim of at least {@code minWatts} unless it is {@link #UNCLAIMED}. */
    void addClaim(int firstSlot, int endSlot, int level, long requestedWatts, int minWatts) {
        if (level != UNCLAIMED) {
            addPower(CLAIMED + level, firstSlot, endSlot, Math.max(requestedWatts, minWatts));
        }
        addStep(level, firstSlot, endSlot, minWatts);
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
        for (int kind = 0; kind <= OTHER_STEP && watts == 0; kind++) {
            watts = stepWatts[kind][0][slot];
        }
        return watts;
    }

    /** Returns the {@link Summary#BOOKABLE} power. */
    long getBookableWatts(int slot) {
        long watts = releaseWatts[slot] + rankedBookableWatts[slot];
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            watts += powersByKind[AT_LEVEL + level][slot];
        }
        return watts;
    }

    long getClaimWatts(int slot, ServiceLevel level) {
        return powersByKind[CLAIMED + level.ordinal()][slot];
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
                histogram.add(book.policy.getLevelRank(level), powersByKind[AT_LEVEL + level][slot]);
            }
        }
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            histogram.add(
                    RankHistogram.demoteRank(book.policy.getLevelRank(level)), powersByKind[DEMOTED + level][slot]);
        }
    }
}
