package org.gridmarket.gateway.openadr;

import java.util.List;

/** An attribute of a resource, or a payload of an interval. */
record ValuesMap(String type, List<Object> values) {
    static ValuesMap of(String type, Object value) {
        return new ValuesMap(type, List.of(value));
    }
}
