package org.gridmarket.core.pricing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/** The published tranches of a root. They take the place of a parent's signal: they open, price and bound each slot. */
public final class Supply {
    /** A map entry, its key and a list. */
    private static final long SLOT_BYTES = 104;

    private static final long TRANCHE_BYTES = 28;

    private final NavigableMap<Long, List<Tranche>> tranchesByStartMillis = new TreeMap<>();
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private long allocatedBytes;

    public Supply(AllowanceState allowanceState) {
        this.allowanceState = allowanceState;
        horizon = allowanceState.getHorizon();
    }

    public void publish(List<SlotSupply> slots) {
        for (SlotSupply slot : slots) {
            if (slot.startMillis() % (horizon.getSlotSeconds() * 1000L) != 0) {
                throw new InvalidInputException("supply start " + Instant.ofEpochMilli(slot.startMillis())
                        + " is not the start of a " + horizon.getSlotSeconds() / 60 + "-minute slot");
            }
        }
        for (SlotSupply slot : slots) {
            allocatedBytes += estimateGrowthBytes(slot);
            tranchesByStartMillis.put(slot.startMillis(), slot.tranches());
        }
    }

    public @Nullable SlotSupply findSlot(long startMillis) {
        List<Tranche> tranches = tranchesByStartMillis.get(startMillis);
        return tranches == null ? null : new SlotSupply(startMillis, tranches);
    }

    public List<Long> listStartsMillis() {
        return List.copyOf(tranchesByStartMillis.keySet());
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the memory that publishing {@code slot} adds, which is negative if it has fewer tranches than before. */
    public long estimateGrowthBytes(SlotSupply slot) {
        return estimateBytes(slot.tranches())
                - estimateBytes(tranchesByStartMillis.getOrDefault(slot.startMillis(), List.of()));
    }

    public static long estimateBytes(List<Tranche> tranches) {
        return tranches.isEmpty() ? 0 : SLOT_BYTES + TRANCHE_BYTES * tranches.size();
    }

    /** Opens and bounds every published slot, and sets the supply curves. Returns whether they changed. */
    public boolean updateBoundary(Allocator allocator, AllowanceState.PriceListener listener) {
        if (!allowanceState.isRoot()) {
            return false;
        }
        while (tranchesByStartMillis.lowerKey(horizon.getStartMillis(0)) != null) {
            allocatedBytes -=
                    estimateBytes(tranchesByStartMillis.pollFirstEntry().getValue());
        }
        BitSet changedRows = new BitSet();
        int[] firstTranches = new int[horizon.getSlotCount() + 1];
        IntArrayList prices = new IntArrayList();
        IntArrayList upperEdgesWh = new IntArrayList();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            List<Tranche> tranches = tranchesByStartMillis.get(horizon.getStartMillis(slot));
            if (tranches != null) {
                int importRow = Horizon.toRow(slot, Direction.IMPORT);
                int exportRow = Horizon.toOppositeRow(importRow);
                long flexibleWatts = -allowanceState.getCapacity().getBaseWatts(importRow);
                for (Tranche tranche : tranches) {
                    flexibleWatts += tranche.quantityWatts();
                    prices.add(tranche.price());
                    upperEdgesWh.add(
                            IntegerMath.saturate(Units.computeEnergyWh(flexibleWatts, horizon.getSlotSeconds())));
                }
                changedRows.set(importRow, allowanceState.setSupply(importRow, (int)
                        IntegerMath.clamp(flexibleWatts, 0, InputBounds.MAX_FLEXIBLE_WATTS)));
                changedRows.set(exportRow, allowanceState.setSupply(exportRow, InputBounds.MAX_FLEXIBLE_WATTS));
            }
            firstTranches[slot + 1] = prices.size();
        }
        SupplyCurves curves =
                new SupplyCurves(horizon.toEpochSlot(0), firstTranches, prices.toIntArray(), upperEdgesWh.toIntArray());
        boolean curvesChanged = !curves.isEqualTo(allowanceState.getLink().getCurves());
        if (curvesChanged) {
            allowanceState.getLink().setCurves(curves);
        }
        allocator.applySupply(listener);
        changedRows.stream().forEach(allocator::invalidate);
        return curvesChanged;
    }

    public void readOrWriteFields(Codec codec) {
        codec.readOrWriteMap(
                tranchesByStartMillis,
                List.of(),
                tranches -> codec.readOrWriteList(
                        tranches,
                        new Tranche(0, 0),
                        tranche -> new Tranche(
                                codec.readOrWriteField(tranche.price()),
                                codec.readOrWriteField(tranche.quantityWatts()))));
        allocatedBytes = tranchesByStartMillis.values().stream()
                .mapToLong(Supply::estimateBytes)
                .sum();
    }
}
