package org.gridmarket.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.view.MarketDetail;

/** Compares what each market believes that it holds with what it has promised and with what its parent believes. */
final class EscrowChecker {
    private EscrowChecker() {}

    static void checkAllowances(Map<String, MarketDetail> marketsById) {
        marketsById.forEach((marketId, market) -> {
            for (MarketDetail.Slot slot : market.slots()) {
                for (Direction direction : Direction.BOTH) {
                    MarketDetail.Flow flow = slot.getFlow(direction);
                    Invariant.ESCROW.check(
                            market.overview().node().parentId() == null
                                    || flow.exposureWatts() <= flow.allowanceWatts(),
                            () -> "'" + marketId + "' has promised more than its allowance: " + flow);
                    List<MarketDetail.Slot> childSlots = new ArrayList<>();
                    market.childIds()
                            .forEach(id -> findSlot(marketsById.get(id), slot.startMillis())
                                    .ifPresent(childSlots::add));
                    long heldWatts = childSlots.stream()
                            .mapToLong(childSlot -> childSlot.getFlow(direction).allowanceWatts())
                            .sum();
                    // Under clock skew, a child's horizon can lack the parent's first or last slot.
                    Invariant.ESCROW.check(
                            childSlots.isEmpty()
                                    || childSlots.size() < market.childIds().size()
                                    || heldWatts <= flow.exposureWatts(),
                            () -> "the children of '" + marketId + "' hold " + heldWatts + " W, above " + flow);
                }
            }
        });
    }

    private static Optional<MarketDetail.Slot> findSlot(MarketDetail market, long startMillis) {
        for (MarketDetail.Slot slot : market.slots()) {
            if (slot.startMillis() == startMillis) {
                return Optional.of(slot);
            }
        }
        return Optional.empty();
    }
}
