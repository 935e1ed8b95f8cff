package org.gridmarket.core.clearing;

import java.util.TreeMap;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Keeps the headroom with which a parent unwinds {@linkplain Pledges pledges} in both rows of a slot, as an upgrade can leave them.
 * Its own derating would remove that headroom. The allowances that were out when the excess began fit the limits in effect, so
 * their sum stays safe until the change is confirmed.
 */
final class TwoSidedSlots {
    private final Boundary boundary;
    private final Horizon horizon;
    private final Clearing clearing;
    private final TreeMap<Long, Long> safeWattsByRowId = new TreeMap<>();
    private boolean hadExcess;

    TwoSidedSlots(Boundary boundary, Clearing clearing) {
        this.boundary = boundary;
        this.clearing = clearing;
        horizon = boundary.getHorizon();
    }

    /** Must run after each confirmation of changes, before any grant. */
    void trackExcess() {
        boolean hasExcess = boundary.getCapacity().hasExcess();
        if (hasExcess != hadExcess) {
            hadExcess = hasExcess;
            safeWattsByRowId.clear();
            for (int row = 0; hasExcess && row < horizon.getRowCount(); row++) {
                if (boundary.getRecoveryPhase() == RecoveryPhase.NONE
                        && clearing.getPledges().isTwoSided(row)) {
                    safeWattsByRowId.put(
                            horizon.toRowId(row), clearing.getEscrow().sumAllowances(row));
                }
            }
        }
    }

    /** Returns the sum of allowances in {@code row} that curtailments may use whatever the capacity, or {@link Long#MIN_VALUE}. */
    long getSafeWatts(int row) {
        Long watts = safeWattsByRowId.isEmpty() ? null : safeWattsByRowId.get(horizon.toRowId(row));
        return watts == null || !clearing.getPledges().isTwoSided(row)
                ? Long.MIN_VALUE
                : Math.min(watts, boundary.getAllowance(row));
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 3) {
            hadExcess = codec.transfer(hadExcess);
            codec.transferMap(safeWattsByRowId, 0L, watts -> codec.transfer((long) watts));
        }
    }
}
