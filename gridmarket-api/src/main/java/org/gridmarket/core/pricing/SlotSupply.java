package org.gridmarket.core.pricing;

import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.Limits;

/** All tranches of the slot that starts at {@code startMillis}, sorted cheapest first. */
public record SlotSupply(long startMillis, List<Tranche> tranches) {
    public SlotSupply {
        Limits.checkTime("supply start", startMillis);
        Limits.checkRange("tranche count", tranches.size(), 1, Limits.MAX_TRANCHES_PER_SLOT);
        tranches = tranches.stream()
                .sorted(Comparator.comparingInt(Tranche::price))
                .toList();
    }
}
