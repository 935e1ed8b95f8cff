package org.gridmarket.core.audit;

import java.math.BigInteger;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.gridmarket.core.Units;
import org.gridmarket.core.pricing.Tranche;

/** The lowest and highest price of each Wh of a slot's net import, over some publications and a range of base loads. */
final class PriceBounds {
    private final List<List<Tranche>> publications;
    private final long lowestBaseWatts;
    private final long highestBaseWatts;
    private final long slotSeconds;
    private final NavigableSet<Long> edgesWh = new TreeSet<>();

    /** A range of amounts, in 10^-8 pounds. */
    record CostRange(BigInteger lowest, BigInteger highest) {
        static final CostRange ZERO = new CostRange(BigInteger.ZERO, BigInteger.ZERO);

        CostRange plus(CostRange other) {
            return new CostRange(lowest.add(other.lowest), highest.add(other.highest));
        }
    }

    PriceBounds(List<List<Tranche>> publications, long lowestBaseWatts, long highestBaseWatts, long slotSeconds) {
        this.publications = publications;
        this.lowestBaseWatts = lowestBaseWatts;
        this.highestBaseWatts = highestBaseWatts;
        this.slotSeconds = slotSeconds;
        for (List<Tranche> tranches : publications) {
            long edgeWatts = 0;
            for (Tranche tranche : tranches) {
                edgeWatts += tranche.quantityWatts();
                edgesWh.add(Units.computeEnergyWh(edgeWatts - lowestBaseWatts, slotSeconds));
                edgesWh.add(Units.computeEnergyWh(edgeWatts - highestBaseWatts, slotSeconds));
            }
        }
    }

    /** Returns the cost of importing {@code importWh} and exporting {@code exportWh}, in any order, from a net {@code startWh}. */
    CostRange computeCost(long startWh, long importWh, long exportWh) {
        long endWh = startWh + importWh - exportWh;
        BigInteger lowCost = BigInteger.ZERO;
        BigInteger highCost = BigInteger.ZERO;
        long maxDifference = 0;
        for (long fromWh = startWh - exportWh; fromWh < startWh + importWh; ) {
            Long edgeWh = edgesWh.higher(fromWh);
            long toWh = edgeWh == null ? startWh + importWh : edgeWh;
            long lowPrice = Long.MAX_VALUE;
            long highPrice = Long.MIN_VALUE;
            for (List<Tranche> tranches : publications) {
                lowPrice = Math.min(lowPrice, findPrice(tranches, lowestBaseWatts, fromWh));
                highPrice = Math.max(highPrice, findPrice(tranches, highestBaseWatts, fromWh));
            }
            BigInteger netWh = BigInteger.valueOf(
                    Math.min(toWh, Math.max(fromWh, endWh)) - Math.min(toWh, Math.max(fromWh, startWh)));
            lowCost = lowCost.add(netWh.multiply(BigInteger.valueOf(lowPrice)));
            highCost = highCost.add(netWh.multiply(BigInteger.valueOf(highPrice)));
            maxDifference = Math.max(maxDifference, highPrice - lowPrice);
            fromWh = toWh;
        }
        // Each Wh of a round trip may have been bought on one curve and sold on another.
        BigInteger roundTrips =
                BigInteger.valueOf(Math.min(importWh, exportWh)).multiply(BigInteger.valueOf(maxDifference));
        return new CostRange(
                lowCost.min(highCost).subtract(roundTrips),
                lowCost.max(highCost).add(roundTrips));
    }

    /** The first tranche also takes net export, and the last any load beyond the published quantity. */
    private int findPrice(List<Tranche> tranches, long baseWatts, long importWh) {
        long edgeWatts = -baseWatts;
        for (Tranche tranche : tranches) {
            edgeWatts += tranche.quantityWatts();
            if (importWh < Units.computeEnergyWh(edgeWatts, slotSeconds)) {
                return tranche.price();
            }
        }
        return tranches.get(tranches.size() - 1).price();
    }
}
