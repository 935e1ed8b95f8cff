package org.gridmarket.scenario;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sequence that is read once, by one thread, and may hold open files. */
public interface Cursor<T> extends AutoCloseable {
    static <T> Cursor<T> of(List<T> elements) {
        Iterator<T> iterator = elements.iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    /** Returns the next element, or null after the last. */
    @Nullable
    T readNext();

    default void forEachRemaining(Consumer<? super T> action) {
        for (T element = readNext(); element != null; element = readNext()) {
            action.accept(element);
        }
    }

    @Override
    default void close() {}
}
