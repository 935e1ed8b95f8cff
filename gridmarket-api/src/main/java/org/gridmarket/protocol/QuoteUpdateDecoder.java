package org.gridmarket.protocol;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.view.Quote;
import org.gridmarket.core.view.Quote.SlotPrice;
import org.gridmarket.protocol.v1.QuoteUpdate;

/** Turns the updates of one stream into whole quotes. It remembers each market's last quote, and is not thread-safe. */
public final class QuoteUpdateDecoder {

    static final SlotPrice ZERO = new SlotPrice(0, 0, 0, 0);

    private static final int VALUES_PER_SLOT = 4;

    private final Map<String, Slots> slotsByMarketId = new HashMap<>();

    /** A market's last prices. A quote's list shares the array, so a change copies it. */
    private static final class Slots {
        SlotPrice[] array = new SlotPrice[0];
        List<SlotPrice> list = List.of();
    }

    public Quote decode(QuoteUpdate update) {
        if (update.getSlotsCount() % VALUES_PER_SLOT != 0) {
            throw new InvalidInputException("quote update has " + update.getSlotsCount() + " values, not 4 per slot");
        }
        Slots slots = slotsByMarketId.computeIfAbsent(update.getMarketId(), id -> new Slots());
        if (update.getComplete() || update.getSlotsCount() > 0) {
            slots.array = applyUpdate(slots.array, update);
            slots.list = Collections.unmodifiableList(Arrays.asList(slots.array));
        }
        return new Quote(
                update.getMarketId(),
                update.getVersion(),
                update.getAgeMillis(),
                update.getBoundaryAgeMillis(),
                slots.list);
    }

    private static SlotPrice[] applyUpdate(SlotPrice[] lastSlots, QuoteUpdate update) {
        SlotPrice[] slots =
                update.getComplete() ? new SlotPrice[update.getSlotsCount() / VALUES_PER_SLOT] : lastSlots.clone();
        SlotPrice slot = ZERO;
        int index = 0;
        for (int offset = 0; offset < update.getSlotsCount(); offset += VALUES_PER_SLOT) {
            slot = new SlotPrice(
                    slot.startMillis() + update.getSlots(offset),
                    (int) (slot.energyPrice() + update.getSlots(offset + 1)),
                    (int) (slot.importRent() + update.getSlots(offset + 2)),
                    (int) (slot.exportRent() + update.getSlots(offset + 3)));
            index = update.getComplete() ? offset / VALUES_PER_SLOT : findSlot(slots, index, slot.startMillis());
            slots[index] = slot;
        }
        return slots;
    }

    private static int findSlot(SlotPrice[] slots, int fromIndex, long startMillis) {
        for (int index = fromIndex; index < slots.length; index++) {
            if (slots[index].startMillis() == startMillis) {
                return index;
            }
        }
        throw new InvalidInputException("quote update changes the unknown slot at " + startMillis);
    }
}
