package org.gridmarket.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Maps the elements of repeated fields. */
final class Lists {
    private Lists() {}

    static <S, T> List<T> map(List<S> source, Function<S, T> mapper) {
        // An export maps millions of short lists, for each of which a stream costs more than its elements.
        List<T> result = new ArrayList<>(source.size());
        for (int index = 0; index < source.size(); index++) {
            result.add(mapper.apply(source.get(index)));
        }
        return Collections.unmodifiableList(result);
    }
}
