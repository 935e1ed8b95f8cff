package org.gridmarket.simulation.device;

import java.util.List;
import org.gridmarket.core.view.Quote;

/** The quoted prices of a feeder's open slots, in time order and in pence per MWh. */
public record PriceOutlook(List<Quote.SlotPrice> slots, long slotMillis) {
    /** Returns the mean price of the open slots that overlap the interval, or NaN if none does. */
    double computeMeanPrice(long fromMillis, long toMillis) {
        double sum = 0;
        int count = 0;
        for (Quote.SlotPrice slot : slots) {
            if (slot.startMillis() + slotMillis > fromMillis && slot.startMillis() < toMillis) {
                sum += slot.price();
                count++;
            }
        }
        return sum / count;
    }
}
