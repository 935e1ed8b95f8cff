package org.gridmarket.core.audit;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.LongFunction;
import org.gridmarket.core.audit.PriceBounds.CostRange;
import org.gridmarket.core.pricing.Tranche;

/** The publications and trades of one slot of a tree, from which it bounds the merit-order cost of those trades. */
final class SlotHistory {
    /** The trades of each such period are summed, so that memory does not grow with their number. */
    private static final long BATCH_MILLIS = 60_000;

    /** The market times between which a feeder may price on either side of a change. */
    record Transition(long startMillis, long endMillis) {}

    record BaseLoadChange(Transition transition, long deltaWatts) {}

    /**
     * @param total the merit-order cost of all trades
     * @param curtailments what the curtailments can count for in it: from their highest merit-order cost, up to that plus what later
     *     trades can gain from the slices that they unbalanced
     */
    record Costs(CostRange total, CostRange curtailments) {}

    private record Publication(long marketMillis, List<Tranche> tranches) {}

    private static final class TradeBatch {
        final long firstMillis;
        long lastMillis;
        long importWh;
        long exportWh;

        // The parts of importWh and exportWh that are curtailments.
        long curtailmentImportWh;
        long curtailmentExportWh;

        TradeBatch(long firstMillis) {
            this.firstMillis = firstMillis;
        }

        void addTrade(long tradeMillis, long netWh, boolean curtailed) {
            lastMillis = Math.max(lastMillis, tradeMillis);
            importWh += Math.max(0, netWh);
            exportWh += Math.max(0, -netWh);
            curtailmentImportWh += curtailed ? Math.max(0, netWh) : 0;
            curtailmentExportWh += curtailed ? Math.max(0, -netWh) : 0;
        }

        void addAll(TradeBatch other) {
            lastMillis = Math.max(lastMillis, other.lastMillis);
            importWh += other.importWh;
            exportWh += other.exportWh;
            curtailmentImportWh += other.curtailmentImportWh;
            curtailmentExportWh += other.curtailmentExportWh;
        }

        long sumCurtailedWh() {
            return curtailmentImportWh + curtailmentExportWh;
        }

        /** Returns the cost of the curtailments if they execute at the batch's highest and lowest net import, from {@code startWh}. */
        BigInteger computeCurtailmentCost(PriceBounds bounds, long startWh) {
            return bounds.computeCost(startWh + importWh - curtailmentImportWh, curtailmentImportWh, 0)
                    .plus(bounds.computeCost(startWh - exportWh + curtailmentExportWh, 0, curtailmentExportWh))
                    .highest();
        }
    }

    private final List<Publication> publications = new ArrayList<>(1);
    private final List<TradeBatch> batches = new ArrayList<>();

    void addPublication(long marketMillis, List<Tranche> tranches) {
        publications.add(new Publication(marketMillis, tranches));
    }

    void addTrade(long tradeMillis, long importWh, boolean curtailed) {
        TradeBatch batch = batches.isEmpty() ? null : batches.get(batches.size() - 1);
        if (batch == null || tradeMillis / BATCH_MILLIS != batch.firstMillis / BATCH_MILLIS) {
            batch = new TradeBatch(tradeMillis);
            batches.add(batch);
        }
        batch.addTrade(tradeMillis, importWh, curtailed);
    }

    void addAll(SlotHistory other) {
        publications.addAll(other.publications);
        publications.sort(Comparator.comparingLong(Publication::marketMillis));
        batches.addAll(other.batches);
    }

    /** Returns whether the slot has supply and trades, and all of those follow {@code fromMillis}. */
    boolean isTradedOnlyAfter(long fromMillis) {
        return !publications.isEmpty()
                && !batches.isEmpty()
                && batches.stream().allMatch(batch -> batch.firstMillis > fromMillis);
    }

    /** Returns the difference between the highest and the lowest published price. */
    long computePriceRange() {
        IntSummaryStatistics prices = summarizePrices();
        return (long) prices.getMax() - prices.getMin();
    }

    private IntSummaryStatistics summarizePrices() {
        return publications.stream()
                .flatMap(publication -> publication.tranches.stream())
                .mapToInt(Tranche::price)
                .summaryStatistics();
    }

    /** Prices each trade on the supply and base load of its time, and on both sides of a transition that it may lie in. */
    Costs computeCosts(List<BaseLoadChange> changes, LongFunction<Transition> findTransition, long slotSeconds) {
        List<Transition> supplyTransitions = publications.stream()
                .skip(1)
                .map(publication -> findTransition.apply(publication.marketMillis))
                .toList();
        List<Transition> transitions = new ArrayList<>(supplyTransitions);
        changes.stream().map(BaseLoadChange::transition).distinct().forEach(transitions::add);
        CostRange cost = CostRange.ZERO;
        BigInteger curtailmentCost = BigInteger.ZERO;
        long netWh = 0;
        for (TradeBatch batch : mergeBatches(transitions)) {
            PriceBounds bounds = createBounds(batch, supplyTransitions, changes, slotSeconds);
            cost = cost.plus(bounds.computeCost(netWh, batch.importWh, batch.exportWh));
            curtailmentCost = curtailmentCost.add(batch.computeCurtailmentCost(bounds, netWh));
            netWh += batch.importWh - batch.exportWh;
        }
        BigInteger maxCost = curtailmentCost
                .add(multiply(sumWhAfterCurtailment(findTransition), computePriceRange()))
                .min(computeCurtailmentCostAtExtremePrices());
        return new Costs(cost, new CostRange(curtailmentCost, maxCost));
    }

    /** Returns the energy of the fills and releases that may have followed the first curtailment. */
    private long sumWhAfterCurtailment(LongFunction<Transition> findTransition) {
        long fromMillis = batches.stream()
                .filter(batch -> batch.sumCurtailedWh() > 0)
                .mapToLong(batch -> findTransition.apply(batch.firstMillis).startMillis)
                .reduce(Long.MAX_VALUE, Math::min);
        return batches.stream()
                .filter(batch -> batch.lastMillis >= fromMillis)
                .mapToLong(batch -> batch.importWh + batch.exportWh - batch.sumCurtailedWh())
                .sum();
    }

    private BigInteger computeCurtailmentCostAtExtremePrices() {
        IntSummaryStatistics prices = summarizePrices();
        return batches.stream()
                .map(batch -> multiply(batch.curtailmentImportWh, prices.getMax())
                        .subtract(multiply(batch.curtailmentExportWh, prices.getMin())))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static BigInteger multiply(long energyWh, long price) {
        return BigInteger.valueOf(energyWh).multiply(BigInteger.valueOf(price));
    }

    /** Merges the batches whose order is uncertain: those that overlap each other, or the same transition. */
    private List<TradeBatch> mergeBatches(List<Transition> transitions) {
        batches.sort(Comparator.comparingLong(batch -> batch.firstMillis));
        List<TradeBatch> mergedBatches = new ArrayList<>();
        long mergeUntilMillis = Long.MIN_VALUE;
        for (TradeBatch batch : batches) {
            if (batch.firstMillis > mergeUntilMillis) {
                mergedBatches.add(new TradeBatch(batch.firstMillis));
            }
            TradeBatch merged = mergedBatches.get(mergedBatches.size() - 1);
            merged.addAll(batch);
            mergeUntilMillis = merged.lastMillis;
            for (Transition transition : transitions) {
                if (transition.startMillis <= merged.lastMillis) {
                    mergeUntilMillis = Math.max(mergeUntilMillis, transition.endMillis);
                }
            }
        }
        return mergedBatches;
    }

    private PriceBounds createBounds(
            TradeBatch batch, List<Transition> supplyTransitions, List<BaseLoadChange> changes, long slotSeconds) {
        List<List<Tranche>> candidates = new ArrayList<>();
        for (int index = 0; index < publications.size(); index++) {
            boolean published = index == 0 || supplyTransitions.get(index - 1).startMillis <= batch.lastMillis;
            boolean superseded =
                    index < supplyTransitions.size() && supplyTransitions.get(index).endMillis < batch.firstMillis;
            if (published && !superseded) {
                candidates.add(publications.get(index).tranches);
            }
        }
        long lowestWatts = 0;
        long highestWatts = 0;
        for (BaseLoadChange change : changes) {
            if (change.transition.startMillis <= batch.lastMillis) {
                boolean complete = change.transition.endMillis < batch.firstMillis;
                lowestWatts += complete ? change.deltaWatts : Math.min(0, change.deltaWatts);
                highestWatts += complete ? change.deltaWatts : Math.max(0, change.deltaWatts);
            }
        }
        return new PriceBounds(candidates, lowestWatts, highestWatts, slotSeconds);
    }
}
