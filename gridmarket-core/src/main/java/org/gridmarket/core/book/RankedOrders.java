package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Orders sorted by rank, highest first. It is scratch space. */
final class RankedOrders {
    private final LongArrayList keys = new LongArrayList();

    /** Replaces the contents with the rows of the book's order table that pass {@code filter}. */
    void select(Book book, IntPredicate filter) {
        keys.clear();
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            if (filter.test(order)) {
                keys.add(((long) -book.rationing.computeRank(order) << 32) | order);
            }
        }
        Arrays.sort(keys.elements(), 0, keys.size());
    }

    int size() {
        return keys.size();
    }

    int get(int index) {
        return (int) keys.getLong(index);
    }
}
