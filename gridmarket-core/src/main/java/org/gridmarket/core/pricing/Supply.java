package org.gridmarket.core.pricing;

import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** The published tranches of a root. They take the place of a parent's signal: they open, price and bound each slot. */
public final class Supply {
    private final NavigableMap<Long, List<Tranche>> tranchesByStartMillis = new TreeMap<>();
    private final Boundary boundary;
    private final Horizon horizon;

    public Supply(Boundary boundary) {
        this.boundary = boundary;
        horizon = boundary.getHorizon();
    }

    public void publish(List<SlotSupply> slots) {
        for (SlotSupply slot : slots) {
            if (slot.startMillis() % (horizon.getSlotSeconds() * 1000L) != 0) {
                throw new InvalidInputException("supply start " + Instant.ofEpochMilli(slot.startMillis())
                        + " is not the start of a " + horizon.getSlotSeconds() / 60 + "-minute slot");
            }
        }
        slots.forEach(slot -> tranchesByStartMillis.put(slot.startMillis(), slot.tranches()));
    }

    /** Sets the boundary of every published slot from the root's own summary. */
    public void updateBoundary(Allocator allocator, Boundary.PriceListener listener) {
        if (tranchesByStartMillis.isEmpty()) {
            return;
        }
        tranchesByStartMillis.headMap(horizon.getStartMillis(0)).clear();
        BitSet changedRows = new BitSet();
        int[] prices = new int[horizon.getSlotCount()];
        Arrays.fill(prices, Boundary.NO_PRICE);
        tranchesByStartMillis.headMap(horizon.getStartMillis(prices.length)).forEach((startMillis, tranches) -> {
            int slot = horizon.getSlot(startMillis / 1000);
            int importRow = Horizon.toRow(slot, Direction.IMPORT);
            int exportRow = Horizon.toOppositeRow(importRow);
            long baseWatts = boundary.getCapacity().getBaseWatts(importRow);
            prices[slot] = findMarginalPrice(tranches, baseWatts + getMeanWatts(importRow) - getMeanWatts(exportRow));
            long flexibleWatts = -baseWatts;
            for (Tranche tranche : tranches) {
                flexibleWatts += tranche.quantityWatts();
            }
            changedRows.set(importRow, boundary.setSupply(importRow, (int)
                    IntegerMath.clamp(flexibleWatts, 0, Limits.MAX_FLEXIBLE_WATTS)));
            changedRows.set(exportRow, boundary.setSupply(exportRow, Limits.MAX_FLEXIBLE_WATTS));
        });
        boundary.setPrices(prices, listener);
        allocator.invalidateAll(changedRows);
    }

    private long getMeanWatts(int row) {
        return boundary.getLink().getOutgoing(row, Summary.MEAN_WATTS);
    }

    /** Returns the price of the tranche that supplies the next watt: the cheapest under net export, and at most the last. */
    private static int findMarginalPrice(List<Tranche> tranches, long loadWatts) {
        long coveredWatts = 0;
        for (Tranche tranche : tranches) {
            coveredWatts += tranche.quantityWatts();
            if (loadWatts < coveredWatts) {
                return tranche.price();
            }
        }
        return tranches.get(tranches.size() - 1).price();
    }

    public void transfer(Codec codec) {
        codec.transferMap(
                tranchesByStartMillis,
                List.of(),
                tranches -> codec.transferList(
                        tranches,
                        new Tranche(0, 0),
                        tranche ->
                                new Tranche(codec.transfer(tranche.price()), codec.transfer(tranche.quantityWatts()))));
    }
}
