package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.List;

/** An unbounded queue that many threads add to, and that one thread empties in batches. */
final class BatchQueue<T> {
    private List<T> items = new ArrayList<>();

    synchronized void add(T item) {
        items.add(item);
    }

    synchronized List<T> takeAll() {
        List<T> taken = items;
        items = new ArrayList<>(taken.size());
        return taken;
    }
}
