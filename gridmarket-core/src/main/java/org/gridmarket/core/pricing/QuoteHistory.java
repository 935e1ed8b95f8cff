package org.gridmarket.core.pricing;

import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/**
 * A market's prices at the ticks whose quotes can still be valid. An entry is added only when a price changes, and it
 * stands for every later version, so a market with no change costs nothing.
 */
public final class QuoteHistory {
    public static final int NO_PRICE = Integer.MIN_VALUE;

    private static final int ENTRY_COUNT = ShardClock.VALID_QUOTE_COUNT;
    private static final int FIRST_VERSION = 0;
    private static final int START_SECOND = 2;
    private static final int PRICES = 3;

    private final Boundary boundary;
    private final Horizon horizon;

    /** A ring of entries, each with the price of every slot. */
    private final Table entries;

    /** The rent of each row in the latest entry. */
    private final Table rents;

    private int latestEntry;

    public QuoteHistory(Boundary boundary) {
        this.boundary = boundary;
        horizon = boundary.getHorizon();
        entries = new Table(ENTRY_COUNT, PRICES + horizon.getSlotCount());
        rents = new Table(horizon.getRowCount(), 1);
    }

    /** Records the allocator's prices as those of the current quote version. */
    public void record(Allocator allocator) {
        latestEntry = (latestEntry + 1) % ENTRY_COUNT;
        entries.setLong(latestEntry, FIRST_VERSION, horizon.getClock().getQuoteVersion());
        entries.set(latestEntry, START_SECOND, (int) horizon.getStartSecond(0));
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            int importRow = Horizon.toRow(slot, Direction.IMPORT);
            int exportRow = Horizon.toRow(slot, Direction.EXPORT);
            int price = NO_PRICE;
            if (boundary.isOpen(importRow)) {
                rents.set(importRow, 0, allocator.getRent(importRow));
                rents.set(exportRow, 0, allocator.getRent(exportRow));
                price = boundary.getEnergyPrice(importRow) + rents.get(importRow, 0) - rents.get(exportRow, 0);
            }
            entries.set(latestEntry, PRICES + slot, price);
        }
    }

    /** Returns the price of {@code slot} in the valid quote {@code version}, or {@link #NO_PRICE}. */
    public int getPrice(long version, int slot) {
        for (int age = 0; age < ENTRY_COUNT; age++) {
            int entry = Math.floorMod(latestEntry - age, ENTRY_COUNT);
            if (entries.getLong(entry, FIRST_VERSION) <= version) {
                return getEntryPrice(entry, toEntrySlot(entry, slot));
            }
        }
        return NO_PRICE;
    }

    /** Returns the price of {@code slot} in the latest quote, or null if it has none. */
    public Quote.@Nullable SlotPrice findLatestPrice(int slot) {
        int entrySlot = toEntrySlot(latestEntry, slot);
        int price = getEntryPrice(latestEntry, entrySlot);
        if (price == NO_PRICE) {
            return null;
        }
        int importRent = rents.get(Horizon.toRow(entrySlot, Direction.IMPORT), 0);
        int exportRent = rents.get(Horizon.toRow(entrySlot, Direction.EXPORT), 0);
        return new Quote.SlotPrice(
                horizon.getStartMillis(slot), price - importRent + exportRent, importRent, exportRent);
    }

    private int toEntrySlot(int entry, int slot) {
        return slot - horizon.getSlot(entries.getUnsigned(entry, START_SECOND));
    }

    private int getEntryPrice(int entry, int entrySlot) {
        boolean recorded = entries.getLong(entry, FIRST_VERSION) > 0 && entrySlot < horizon.getSlotCount();
        return recorded ? entries.get(entry, PRICES + entrySlot) : NO_PRICE;
    }

    public void transfer(Codec codec) {
        entries.transfer(codec);
        rents.transfer(codec);
        latestEntry = codec.transfer(latestEntry);
    }
}
