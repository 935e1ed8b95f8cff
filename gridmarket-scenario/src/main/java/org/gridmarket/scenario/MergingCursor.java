package org.gridmarket.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sorted cursors. Of equal elements, the one from the source with the lower index is first. */
public final class MergingCursor<T> implements Cursor<T> {
    private record Head<T>(T element, int sourceIndex) {}

    private final List<? extends Cursor<? extends T>> sources;
    private final PriorityQueue<Head<T>> heads;

    public MergingCursor(List<? extends Cursor<? extends T>> sources, Comparator<? super T> order) {
        this.sources = sources;
        heads = new PriorityQueue<>((first, second) -> {
            int comparison = order.compare(first.element(), second.element());
            return comparison != 0 ? comparison : Integer.compare(first.sourceIndex(), second.sourceIndex());
        });
        for (int index = 0; index < sources.size(); index++) {
            readHead(index);
        }
    }

    @Override
    public @Nullable T readNext() {
        Head<T> head = heads.poll();
        if (head == null) {
            return null;
        }
        readHead(head.sourceIndex());
        return head.element();
    }

    @Override
    public void close() {
        sources.forEach(Cursor::close);
    }

    private void readHead(int sourceIndex) {
        T element = sources.get(sourceIndex).readNext();
        if (element != null) {
            heads.add(new Head<>(element, sourceIndex));
        }
    }
}
