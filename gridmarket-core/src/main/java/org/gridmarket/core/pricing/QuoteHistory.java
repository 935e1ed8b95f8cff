package org.gridmarket.core.pricing;

import static org.gridmarket.core.allowance.AllowanceState.NO_PRICE;

import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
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

    private static final int ENTRY_COUNT = ShardClock.VALID_QUOTE_COUNT;
    private static final int FIRST_VERSION = 0;
    private static final int START_SECOND = 2;
    private static final int PRICES = 3;

    private final AllowanceState allowanceState;
    private final Horizon horizon;

    /** A ring of entries, each with the price of every slot. */
    private final Table entries;

    /** The rent of each row in the latest entry. */
    private final int[] latestRents;

    /** The entry and the rents that the next tick will record. */
    private final int[] nextEntry;

    private final int[] nextRents;
    private int latestEntry;
    private boolean changed;

    /** Kept between queries, because subscribers read every market at each tick, and few prices change. It is no part of the state. */
    private @Nullable List<Quote.SlotPrice> latestPrices;

    private long latestPricesStartSecond;

    public QuoteHistory(AllowanceState allowanceState) {
        this.allowanceState = allowanceState;
        horizon = allowanceState.getHorizon();
        nextEntry = new int[PRICES + horizon.getSlotCount()];
        Arrays.fill(nextEntry, NO_PRICE);
        entries = new Table(ENTRY_COUNT, nextEntry.length);
        latestRents = new int[horizon.getRowCount()];
        nextRents = new int[horizon.getRowCount()];
    }

    /** Sets the rent of the open {@code row} for the next quote, together with the boundary's energy price. */
    public void setRent(int row, int rent) {
        changed |= nextRents[row] != rent;
        nextRents[row] = rent;
        int slot = Horizon.toSlot(row);
        int price = allowanceState.getEnergyPrice(row)
                + Horizon.toDirection(row).getSign() * (rent - nextRents[Horizon.toOppositeRow(row)]);
        changed |= nextEntry[PRICES + slot] != price;
        nextEntry[PRICES + slot] = price;
    }

    /** Moves the price of {@code slot}, if it has one, by {@code change} in the next quote. */
    public void shiftPrice(int slot, int change) {
        if (change != 0 && nextEntry[PRICES + slot] != NO_PRICE) {
            nextEntry[PRICES + slot] += change;
            changed = true;
        }
    }

    public boolean hasChanges() {
        return changed;
    }

    /** Records the present prices as those of the current quote version. */
    public void record() {
        if (changed) {
            changed = false;
            latestPrices = null;
            latestEntry = (latestEntry + 1) % ENTRY_COUNT;
            entries.copyRowFrom(latestEntry, nextEntry, 0);
            entries.setLong(latestEntry, FIRST_VERSION, horizon.getClock().getQuoteVersion());
            entries.set(latestEntry, START_SECOND, (int) horizon.getStartSecond(0));
            System.arraycopy(nextRents, 0, latestRents, 0, nextRents.length);
        }
    }

    public void closeSlot() {
        System.arraycopy(nextEntry, PRICES + 1, nextEntry, PRICES, horizon.getSlotCount() - 1);
        nextEntry[nextEntry.length - 1] = NO_PRICE;
        System.arraycopy(nextRents, Horizon.ROWS_PER_SLOT, nextRents, 0, nextRents.length - Horizon.ROWS_PER_SLOT);
    }

    /** Returns the price of {@code slot} in the valid quote {@code version}, or {@link AllowanceState#NO_PRICE}. */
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
        int importRent = latestRents[Horizon.toRow(entrySlot, Direction.IMPORT)];
        int exportRent = latestRents[Horizon.toRow(entrySlot, Direction.EXPORT)];
        return new Quote.SlotPrice(
                horizon.getStartMillis(slot), price - importRent + exportRent, importRent, exportRent);
    }

    /** Returns the prices of the latest quote, in time order. It is the same immutable list until a price or the slots change. */
    public List<Quote.SlotPrice> listLatestPrices() {
        if (latestPrices == null || latestPricesStartSecond != horizon.getStartSecond(0)) {
            SlotPriceList prices = new SlotPriceList(horizon.getSlotCount());
            for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
                Quote.SlotPrice price = findLatestPrice(slot);
                if (price != null) {
                    prices.appendPrice(price);
                }
            }
            latestPrices = prices;
            latestPricesStartSecond = horizon.getStartSecond(0);
        }
        return latestPrices;
    }

    private int toEntrySlot(int entry, int slot) {
        return slot - horizon.getSlot(entries.getUnsigned(entry, START_SECOND));
    }

    private int getEntryPrice(int entry, int entrySlot) {
        boolean recorded = entries.getLong(entry, FIRST_VERSION) > 0 && entrySlot < horizon.getSlotCount();
        return recorded ? entries.get(entry, PRICES + entrySlot) : NO_PRICE;
    }

    public void readOrWriteFields(Codec codec) {
        latestPrices = null;
        entries.readOrWriteFields(codec);
        for (int[] values : List.of(latestRents, nextEntry, nextRents)) {
            codec.readOrWriteInts(values, values.length);
        }
        changed = codec.readOrWriteField(changed);
        latestEntry = codec.readOrWriteField(latestEntry);
    }
}
