package org.gridmarket.simulation.fleet;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.Operation.PublishSupply;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;

/** The loss of nine tenths of the cheapest tranche in every slot that starts before {@code endMillis}. */
record WindDrop(long endMillis) {
    static final WindDrop NONE = new WindDrop(0);

    Operation.OnMarket applyTo(Operation.OnMarket operation) {
        if (!(operation instanceof PublishSupply publication)) {
            return operation;
        }
        List<SlotSupply> slots =
                publication.slots().stream().map(this::reduceSupply).toList();
        // It is issued 1 ms after its row, because a rerun of the row would overwrite a value of the same time.
        return slots.equals(publication.slots())
                ? publication
                : new PublishSupply(publication.marketId(), slots, publication.issuedMillis() + 1);
    }

    private SlotSupply reduceSupply(SlotSupply slot) {
        if (slot.startMillis() >= endMillis) {
            return slot;
        }
        List<Tranche> tranches = new ArrayList<>(slot.tranches());
        tranches.set(0, new Tranche(tranches.get(0).price(), tranches.get(0).quantityWatts() / 10));
        return new SlotSupply(slot.startMillis(), tranches);
    }
}
