package org.gridmarket.gateway.openadr;

import java.util.Collection;
import java.util.List;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Request;

/** The query parameters that all collections share. Empty {@code targets} select every object of the caller. */
record Search(List<String> targets, int skip, int limit) {
    private static final int MAX_LIMIT = 50;

    static Search read(Request request) {
        return new Search(
                request.listQueryParameters("targets").stream()
                        .map(Field::asId)
                        .distinct()
                        .toList(),
                (int) request.getQueryParameter("skip").asLongOrElse(0, Integer.MAX_VALUE, 0),
                (int) request.getQueryParameter("limit").asLongOrElse(0, MAX_LIMIT, MAX_LIMIT));
    }

    static Search ofTarget(String target) {
        return new Search(List.of(target), 0, MAX_LIMIT);
    }

    <T> List<T> selectPage(Collection<T> matches) {
        return matches.stream().skip(skip).limit(limit).toList();
    }

    /** Returns the search for the rest of this page among the matches after the first {@code matchCount}. */
    Search advancePast(int matchCount) {
        int selectedCount = Math.min(limit, Math.max(0, matchCount - skip));
        return new Search(targets, Math.max(0, skip - matchCount), limit - selectedCount);
    }
}
