package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.function.IntPredicate;
import org.gridmarket.core.policy.AllocationPolicy;

/** Orders by rank, highest first. Most passes read only the first few, so it sorts lazily. It is scratch space. */
final class RankedOrders {
    /** The low bits of a key, which hold the order's row. The level and the rank lie above them. */
    private static final int ORDER_BITS = 29;

    /** A heap of the unsorted keys, followed by the sorted ones in reverse. */
    private final LongArrayList keys = new LongArrayList();

    private int heapSize;

    /** Replaces the contents with the rows of the book's order table that pass {@code filter}. */
    void select(Book book, IntPredicate filter) {
        select(book, filter, false);
    }

    /** Like {@link #select}, but a higher service level precedes any rank. */
    void selectByLevel(Book book, IntPredicate filter) {
        select(book, filter, true);
    }

    private void select(Book book, IntPredicate filter, boolean byLevel) {
        book.prefetchOrders();
        keys.clear();
        AllocationPolicy.Ranker ranker = book.policy.createRanker();
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            if (filter.test(order)) {
                long level = byLevel ? book.orders.getLevel(order) : 0;
                keys.add((((level << Integer.SIZE) - ranker.computeRank(order)) << ORDER_BITS) | order);
            }
        }
        heapSize = keys.size();
        LongHeaps.makeHeap(keys.elements(), heapSize, null);
    }

    /** Drops the orders that {@link #get} has not reached and that fail {@code filter}. */
    void retainUnsorted(IntPredicate filter) {
        long[] heap = keys.elements();
        int keptCount = 0;
        for (int index = 0; index < heapSize; index++) {
            if (filter.test(toOrder(heap[index]))) {
                heap[keptCount++] = heap[index];
            }
        }
        keys.removeElements(keptCount, heapSize);
        heapSize = keptCount;
        LongHeaps.makeHeap(heap, heapSize, null);
    }

    /** Drops all orders that fail {@code filter}. */
    void retainAll(IntPredicate filter) {
        heapSize = size();
        retainUnsorted(filter);
    }

    int size() {
        return keys.size();
    }

    int get(int index) {
        long[] heap = keys.elements();
        while (size() - heapSize <= index) {
            long best = heap[0];
            heap[0] = heap[--heapSize];
            heap[heapSize] = best;
            if (heapSize > 0) {
                LongHeaps.downHeap(heap, heapSize, 0, null);
            }
        }
        return toOrder(heap[size() - 1 - index]);
    }

    private static int toOrder(long key) {
        return (int) (key & ((1 << ORDER_BITS) - 1));
    }
}
