package org.gridmarket.core.pricing;

import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.InputBounds;

/** All tranches of the slot that starts at {@code startMillis}, sorted cheapest first. */
public record SlotSupply(long startMillis, List<Tranche> tranches) {
    public SlotSupply {
        InputBounds.checkTime("supply start", startMillis);
        InputBounds.checkRange("tranche count", tranches.size(), 1, InputBounds.MAX_TRANCHES_PER_SLOT);
        tranches = tranches.stream()
                .sorted(Comparator.comparingInt(Tranche::price))
                .toList();
    }
}
