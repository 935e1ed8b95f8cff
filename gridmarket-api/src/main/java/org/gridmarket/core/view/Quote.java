package org.gridmarket.core.view;

import java.util.List;

/**
 * A market's prices at the shard's last tick, in pence per MWh.
 *
 * @param boundaryAgeMillis the time since the last signal from the parent; 0 at a root or beside the parent
 * @param slots the open slots, in time order
 */
public record Quote(String marketId, long version, long ageMillis, long boundaryAgeMillis, List<SlotPrice> slots) {
    /** The price of one slot by component. */
    public record SlotPrice(long startMillis, int energyPrice, int importRent, int exportRent) {
        public int price() {
            return energyPrice + importRent - exportRent;
        }
    }
}
