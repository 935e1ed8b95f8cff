package org.gridmarket.protocol;

import java.util.List;
import java.util.function.Function;

/** Maps the elements of repeated fields. */
final class Lists {
    private Lists() {}

    static <S, T> List<T> map(List<S> source, Function<S, T> mapper) {
        return source.stream().map(mapper).toList();
    }
}
