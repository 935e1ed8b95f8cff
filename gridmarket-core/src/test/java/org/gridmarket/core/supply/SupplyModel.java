package org.gridmarket.core.supply;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.gridmarket.core.pricing.Tranche;

/** The merit order of a half hour above a base load, computed without the engine's curves. */
record SupplyModel(List<Tranche> tranches, long baseWatts) {
    /** Returns up to six tranches whose edges lie within about 15 kWh of the base load. */
    static SupplyModel createRandom(Random random, long baseWatts) {
        List<Tranche> tranches = new ArrayList<>();
        int price = random.nextInt(-5000, 10_000);
        for (int count = random.nextInt(6); count > 0; count--) {
            tranches.add(new Tranche(price, 2L * random.nextInt(1, 12_500)));
            price += random.nextInt(1, 20_000);
        }
        tranches.add(new Tranche(price, 50_000_000));
        return new SupplyModel(tranches, baseWatts);
    }

    /** Returns 30 tranches of up to 1.5 kWh, of which one order can cross a dozen. */
    static SupplyModel createNarrow(Random random, long baseWatts) {
        List<Tranche> tranches = new ArrayList<>();
        int price = random.nextInt(-5000, 10_000);
        for (int count = 0; count < 30; count++) {
            tranches.add(new Tranche(price, count == 29 ? 50_000_000 : 2L * random.nextInt(100, 1500)));
            price += random.nextInt(1, 2000);
        }
        return new SupplyModel(tranches, baseWatts);
    }

    /** Returns the cost of changing the net import from {@code fromWh} to {@code toWh}. */
    long computeCost(long fromWh, long toWh) {
        return computeTotalCost(toWh) - computeTotalCost(fromWh);
    }

    /** Returns the price of the Wh that follows {@code importWh}. */
    long findPrice(long importWh) {
        return computeCost(importWh, importWh + 1);
    }

    private long computeTotalCost(long importWh) {
        long remainingWatts = baseWatts + 2 * importWh;
        long cost = 0;
        for (Tranche tranche : tranches) {
            long watts = Math.min(remainingWatts, tranche.quantityWatts());
            cost += watts * tranche.price();
            remainingWatts -= watts;
        }
        return cost / 2;
    }

    long computePriceRange() {
        return (long) tranches.get(tranches.size() - 1).price()
                - tranches.get(0).price();
    }
}
