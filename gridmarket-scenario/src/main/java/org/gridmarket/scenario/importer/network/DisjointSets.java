package org.gridmarket.scenario.importer.network;

import java.util.HashMap;
import java.util.Map;

/** A union-find structure over ids. An id that was never merged is its own representative. */
final class DisjointSets {
    private final Map<String, String> parents = new HashMap<>();

    String findRepresentative(String id) {
        String current = id;
        for (String parent = parents.get(current); parent != null; parent = parents.get(current)) {
            String grandparent = parents.getOrDefault(parent, parent);
            parents.put(current, grandparent);
            current = grandparent;
        }
        return current;
    }

    /** Merges two sets. The representative of {@code targetId} represents the result. */
    void mergeInto(String id, String targetId) {
        String representative = findRepresentative(id);
        String target = findRepresentative(targetId);
        if (!representative.equals(target)) {
            parents.put(representative, target);
        }
    }
}
