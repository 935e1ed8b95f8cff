package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.function.IntPredicate;
import org.gridmarket.core.order.OrderTable;

/** Orders by rank, highest first. Most passes read only the first few, so it sorts lazily. It is scratch space. */
final class RankedOrders {
    /** A heap of the unsorted keys, followed by the sorted ones in reverse. */
    private final LongArrayList keys = new LongArrayList();

    private int heapSize;

    /** Replaces the contents with the rows of the book's order table that pass {@code filter}. */
    void select(Book book, IntPredicate filter) {
        book.prefetchOrders();
        keys.clear();
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            if (filter.test(order)) {
                keys.add(toKey(book, order));
            }
        }
        heapSize = keys.size();
        LongHeaps.makeHeap(keys.elements(), heapSize, null);
    }

    private static long toKey(Book book, int order) {
        return ((long) -book.rationing.computeRank(order) << 32) | order;
    }

    /** Returns the last order that {@link #get} reached to the unsorted ones, at its current rank. */
    void reinsertLast(Book book) {
        long[] heap = keys.elements();
        heap[heapSize] = toKey(book, (int) heap[heapSize]);
        heapSize++;
        LongHeaps.upHeap(heap, heapSize, heapSize - 1, null);
    }

    /** Drops the orders that {@link #get} has not reached and that fail {@code filter}. */
    void retainUnsorted(IntPredicate filter) {
        long[] heap = keys.elements();
        int keptCount = 0;
        for (int index = 0; index < heapSize; index++) {
            if (filter.test((int) heap[index])) {
                heap[keptCount++] = heap[index];
            }
        }
        keys.removeElements(keptCount, heapSize);
        heapSize = keptCount;
        LongHeaps.makeHeap(heap, heapSize, null);
    }

    /** Keeps the orders that pass {@code filter}, and sorts them by earliest start and then by rank. */
    void retainByStart(OrderTable orders, IntPredicate filter) {
        keys.removeIf((long key) -> !filter.test((int) key));
        keys.sort((long left, long right) -> {
            int result = Long.compare(orders.getEarliestStart((int) right), orders.getEarliestStart((int) left));
            return result != 0 ? result : Long.compare(right, left);
        });
        heapSize = 0;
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
        return (int) heap[size() - 1 - index];
    }
}
