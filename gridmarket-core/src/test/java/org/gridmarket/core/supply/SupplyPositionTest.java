package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;
import org.junit.jupiter.api.Test;

/** Compares the position's cached tranches with a search of the curves. */
class SupplyPositionTest {
    private static final long FIRST_SLOT = 1001;
    private static final int SUPPLIED_SLOT_COUNT = 3;

    /** The second slot has a tranche of no width, and the third a single tranche. */
    private static final SupplyCurves CURVES =
            new SupplyCurves(FIRST_SLOT, new int[] {0, 3, 6, 7}, new int[] {10, 20, 30, 11, 21, 31, 12}, new int[] {
                -8, 12, 99, 4, 4, 99, 99
            });

    private final SupplyPosition position = new SupplyPosition(SUPPLIED_SLOT_COUNT + 1);

    @Test
    void cachedPricesEqualThoseOfTheCurves() {
        Random random = new Random(1);
        position.addShare(SupplyCurves.WHOLE_SHARE / 4, 1);
        position.setCurves(CURVES, CurvePeriods.NONE);
        for (int step = 0; step < 5000; step++) {
            int[] oldCosts = position.getCosts(FIRST_SLOT).clone();
            long oldVersion = position.getVersion();
            for (int count = random.nextInt(4); count >= 0; count--) {
                changePosition(random);
            }

            BitSet newPriceSlots = position.findNewPrices(FIRST_SLOT, oldVersion);
            for (int row = 0; row < SUPPLIED_SLOT_COUNT * Horizon.ROWS_PER_SLOT; row++) {
                assertRowEqualsCurves(row, random.nextInt(12));
                assertThat(newPriceSlots.get(Horizon.toSlot(row))
                                || position.getCosts(FIRST_SLOT)[row] == oldCosts[row])
                        .as("row %d is listed or unchanged in step %d", row, step)
                        .isTrue();
            }
            assertThat(position.getCosts(FIRST_SLOT)).endsWith(AllowanceState.NO_PRICE, AllowanceState.NO_PRICE);
        }
    }

    @Test
    void tradeListsOnlyItsOwnSlotAndOnlyAtAnEdge() {
        position.addShare(SupplyCurves.WHOLE_SHARE, 1);
        position.setCurves(CURVES, CurvePeriods.NONE);
        long version = position.getVersion();

        position.addLoad(FIRST_SLOT, 11);
        position.addLoad(FIRST_SLOT + 1, 5);

        assertThat(position.findNewPrices(FIRST_SLOT, version).stream()).containsExactly(1);
    }

    private void changePosition(Random random) {
        long epochSlot = FIRST_SLOT + random.nextInt(SUPPLIED_SLOT_COUNT);
        switch (random.nextInt(20)) {
            case 0 -> position.addShare(random.nextInt(SupplyCurves.WHOLE_SHARE) - position.getShare(), 0);
            case 1, 2 -> {
                long offeredWh = position.getWorstLoadWh(epochSlot, Direction.IMPORT) - position.getLoadWh(epochSlot);
                position.addOffer(epochSlot, -Math.max(offeredWh, 3), offeredWh == 0 ? 1 : -1);
            }
            default -> position.addLoad(epochSlot, random.nextInt(-12, 13) - position.getLoadWh(epochSlot));
        }
    }

    private void assertRowEqualsCurves(int row, long energyWh) {
        long epochSlot = FIRST_SLOT + Horizon.toSlot(row);
        Direction direction = Horizon.toDirection(row);
        int sign = direction.getSign();
        int share = position.getShare();
        long loadWh = position.getWorstLoadWh(epochSlot, direction);
        long nextWh = direction == Direction.IMPORT ? loadWh : loadWh - 1;
        int tranche = CURVES.findTranche(epochSlot, share, nextWh);

        assertThat(position.getCosts(FIRST_SLOT)[row]).isEqualTo(sign * CURVES.getPrice(tranche));
        assertThat(position.findPrice(epochSlot, direction, energyWh))
                .isEqualTo(CURVES.findPrice(epochSlot, share, nextWh + sign * energyWh));
        assertThat(position.computeAmount(epochSlot, direction, energyWh))
                .isEqualTo(CURVES.computeCost(epochSlot, share, loadWh, loadWh + sign * energyWh));
        assertThat(position.findTrancheEndWh(epochSlot, direction, 0))
                .isEqualTo(sign * (CURVES.getEndWh(epochSlot, share, tranche, direction) - loadWh));
    }
}
