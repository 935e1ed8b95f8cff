package org.gridmarket.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.view.Quote;
import org.gridmarket.core.view.Quote.SlotPrice;
import org.gridmarket.protocol.v1.QuoteUpdate;

/**
 * Converts between quotes and their differences on one stream. It remembers each market's last quote, so each end of
 * each stream needs an instance of its own, and every encoded update must be sent. It is not thread-safe.
 */
public final class QuoteUpdateCodec {
    private static final int VALUES_PER_SLOT = 4;
    private static final SlotPrice ZERO = new SlotPrice(0, 0, 0, 0);

    private final Map<String, List<SlotPrice>> lastSlotsByMarketId = new HashMap<>();

    public QuoteUpdate encode(Quote quote) {
        return encodeDifference(
                Objects.requireNonNullElse(lastSlotsByMarketId.put(quote.marketId(), quote.slots()), List.of()), quote);
    }

    public static QuoteUpdate encodeDifference(List<SlotPrice> lastSlots, Quote quote) {
        List<SlotPrice> slots = quote.slots();
        boolean complete = !hasSameStarts(lastSlots, slots);
        QuoteUpdate.Builder update = QuoteUpdate.newBuilder()
                .setMarketId(quote.marketId())
                .setVersion(quote.version())
                .setAgeMillis(quote.ageMillis())
                .setBoundaryAgeMillis(quote.boundaryAgeMillis())
                .setComplete(complete);
        SlotPrice previous = ZERO;
        for (int index = 0; index < slots.size(); index++) {
            SlotPrice slot = slots.get(index);
            if (complete || !slot.equals(lastSlots.get(index))) {
                update.addSlots(slot.startMillis() - previous.startMillis())
                        .addSlots((long) slot.energyPrice() - previous.energyPrice())
                        .addSlots((long) slot.importRent() - previous.importRent())
                        .addSlots((long) slot.exportRent() - previous.exportRent());
                previous = slot;
            }
        }
        return update.build();
    }

    public Quote decode(QuoteUpdate update) {
        List<SlotPrice> listed = decodeSlots(update);
        List<SlotPrice> slots = List.copyOf(
                update.getComplete()
                        ? listed
                        : replaceSlots(lastSlotsByMarketId.getOrDefault(update.getMarketId(), List.of()), listed));
        lastSlotsByMarketId.put(update.getMarketId(), slots);
        return new Quote(
                update.getMarketId(), update.getVersion(), update.getAgeMillis(), update.getBoundaryAgeMillis(), slots);
    }

    private static boolean hasSameStarts(List<SlotPrice> first, List<SlotPrice> second) {
        if (first.size() != second.size()) {
            return false;
        }
        for (int index = 0; index < first.size(); index++) {
            if (first.get(index).startMillis() != second.get(index).startMillis()) {
                return false;
            }
        }
        return true;
    }

    private static List<SlotPrice> decodeSlots(QuoteUpdate update) {
        if (update.getSlotsCount() % VALUES_PER_SLOT != 0) {
            throw new InvalidInputException("quote update has " + update.getSlotsCount() + " values, not 4 per slot");
        }
        List<SlotPrice> slots = new ArrayList<>(update.getSlotsCount() / VALUES_PER_SLOT);
        SlotPrice slot = ZERO;
        for (int index = 0; index < update.getSlotsCount(); index += VALUES_PER_SLOT) {
            slot = new SlotPrice(
                    slot.startMillis() + update.getSlots(index),
                    (int) (slot.energyPrice() + update.getSlots(index + 1)),
                    (int) (slot.importRent() + update.getSlots(index + 2)),
                    (int) (slot.exportRent() + update.getSlots(index + 3)));
            slots.add(slot);
        }
        return slots;
    }

    private static List<SlotPrice> replaceSlots(List<SlotPrice> lastSlots, List<SlotPrice> changed) {
        if (changed.isEmpty()) {
            return lastSlots;
        }
        List<SlotPrice> slots = new ArrayList<>(lastSlots);
        int index = 0;
        for (SlotPrice slot : changed) {
            while (index < slots.size() && slots.get(index).startMillis() != slot.startMillis()) {
                index++;
            }
            if (index == slots.size()) {
                throw new InvalidInputException("quote update changes the unknown slot at " + slot.startMillis());
            }
            slots.set(index, slot);
        }
        return slots;
    }
}
