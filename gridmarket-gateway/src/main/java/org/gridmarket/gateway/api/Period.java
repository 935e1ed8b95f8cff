package org.gridmarket.gateway.api;

import java.time.Instant;
import org.gridmarket.core.InputBounds;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Request;

/** The interval {@code [fromMillis, toMillis)} that the query parameters {@code from} and {@code to} select. */
record Period(long fromMillis, long toMillis) {
    /** Reads the period. An absent parameter leaves that side open. */
    static Period read(Request request) {
        long fromMillis = request.getQueryParameter("from").asTimeMillisOrElse(0);
        Field to = request.getQueryParameter("to");
        long toMillis = to.asTimeMillisOrElse(InputBounds.MAX_TIME_MILLIS);
        if (toMillis <= fromMillis) {
            throw to.reject("expected a time after " + Instant.ofEpochMilli(fromMillis));
        }
        return new Period(fromMillis, toMillis);
    }
}
