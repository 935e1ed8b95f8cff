package org.gridmarket.core.pricing;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.gridmarket.core.view.Quote;

/**
 * A quote's prices in one array. A leader retains the latest list of every market, so each young collection would otherwise copy an
 * object for each of their slots.
 */
final class SlotPriceList extends AbstractList<Quote.SlotPrice> implements RandomAccess {
    private static final int START_SECOND = 0;
    private static final int ENERGY_PRICE = 1;
    private static final int IMPORT_RENT = 2;
    private static final int EXPORT_RENT = 3;
    private static final int STRIDE = 4;

    private final int[] cells;
    private int size;

    SlotPriceList(int maxSize) {
        cells = new int[maxSize * STRIDE];
    }

    /** Must not be called once the list is published. */
    void appendPrice(Quote.SlotPrice price) {
        int offset = size++ * STRIDE;
        cells[offset + START_SECOND] = (int) (price.startMillis() / 1000);
        cells[offset + ENERGY_PRICE] = price.energyPrice();
        cells[offset + IMPORT_RENT] = price.importRent();
        cells[offset + EXPORT_RENT] = price.exportRent();
    }

    @Override
    public Quote.SlotPrice get(int index) {
        int offset = Objects.checkIndex(index, size) * STRIDE;
        return new Quote.SlotPrice(
                Integer.toUnsignedLong(cells[offset + START_SECOND]) * 1000,
                cells[offset + ENERGY_PRICE],
                cells[offset + IMPORT_RENT],
                cells[offset + EXPORT_RENT]);
    }

    @Override
    public int size() {
        return size;
    }
}
