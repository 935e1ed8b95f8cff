package org.gridmarket.core.audit;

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

    private record Publication(long marketMillis, List<Tranche> tranches) {}

    private static final class TradeBatch {
        final long firstMillis;
        long lastMillis;
        long importWh;
        long exportWh;

        TradeBatch(long firstMillis) {
            this.firstMillis = firstMillis;
        }

        void addTrade(long tradeMillis, long netWh) {
            lastMillis = Math.max(lastMillis, tradeMillis);
            importWh += Math.max(0, netWh);
            exportWh += Math.max(0, -netWh);
        }

        void addAll(TradeBatch other) {
            lastMillis = Math.max(lastMillis, other.lastMillis);
            importWh += other.importWh;
            exportWh += other.exportWh;
        }
    }

    private final List<Publication> publications = new ArrayList<>(1);
    private final List<TradeBatch> batches = new ArrayList<>();

    void addPublication(long marketMillis, List<Tranche> tranches) {
        publications.add(new Publication(marketMillis, tranches));
    }

    void addTrade(long tradeMillis, long importWh) {
        TradeBatch batch = batches.isEmpty() ? null : batches.get(batches.size() - 1);
        if (batch == null || tradeMillis / BATCH_MILLIS != batch.firstMillis / BATCH_MILLIS) {
            batch = new TradeBatch(tradeMillis);
            batches.add(batch);
        }
        batch.addTrade(tradeMillis, importWh);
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
        IntSummaryStatistics prices = publications.stream()
                .flatMap(publication -> publication.tranches.stream())
                .mapToInt(Tranche::price)
                .summaryStatistics();
        return (long) prices.getMax() - prices.getMin();
    }

    /** Prices each trade on the supply and base load of its time, and on both sides of a transition that it may lie in. */
    CostRange computeCost(List<BaseLoadChange> changes, LongFunction<Transition> findTransition, long slotSeconds) {
        List<Transition> supplyTransitions = listSupplyTransitions(findTransition);
        List<Transition> transitions = new ArrayList<>(supplyTransitions);
        changes.stream().map(BaseLoadChange::transition).distinct().forEach(transitions::add);
        CostRange cost = CostRange.ZERO;
        long netWh = 0;
        for (TradeBatch batch : mergeBatches(transitions)) {
            PriceBounds bounds = createBounds(batch, supplyTransitions, changes, slotSeconds);
            cost = cost.plus(bounds.computeCost(netWh, batch.importWh, batch.exportWh));
            netWh += batch.importWh - batch.exportWh;
        }
        return cost;
    }

    /** Returns the energy of the trades that may lie in a change of supply or base load, or in one of {@code otherTransitions}. */
    long sumWhInTransitions(
            List<BaseLoadChange> changes, List<Transition> otherTransitions, LongFunction<Transition> findTransition) {
        List<Transition> transitions = new ArrayList<>(otherTransitions);
        transitions.addAll(listSupplyTransitions(findTransition));
        changes.forEach(change -> transitions.add(change.transition));
        return batches.stream()
                .filter(batch -> transitions.stream()
                        .anyMatch(transition -> transition.startMillis <= batch.lastMillis
                                && batch.firstMillis <= transition.endMillis))
                .mapToLong(batch -> batch.importWh + batch.exportWh)
                .sum();
    }

    private List<Transition> listSupplyTransitions(LongFunction<Transition> findTransition) {
        return publications.stream()
                .skip(1)
                .map(publication -> findTransition.apply(publication.marketMillis))
                .toList();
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
