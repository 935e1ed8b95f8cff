package org.gridmarket.core.network;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;

/**
 * An open switch of a feeder to another parent. Both paths run from the root to the parent.
 *
 * @param versionsByMarketId for each ancestor on one path only, the version that is effective once it fits with and without the feeder. It is empty
 *     until the feeder is transferred
 */
public record FeederSwitch(
        Phase phase, List<String> oldAncestorIds, List<String> newAncestorIds, Map<String, Long> versionsByMarketId) {
    /** Ends the error of a step that a move has overtaken. The step can be repeated once the markets are on one shard again. */
    public static final String NOT_ON_ONE_SHARD = " is not on the feeder's shard";

    public enum Phase {
        /** The feeder trades below its old parent, which stops relying on its opposite flow. */
        PREPARING,
        /** The feeder is a child of its new parent and makes no fill. The old ancestors reserve its flow. */
        TRANSFERRED,
        /** The operator has abandoned the switch, and the feeder has yet to return. */
        RETURNING
    }

    public FeederSwitch {
        oldAncestorIds = List.copyOf(oldAncestorIds);
        newAncestorIds = List.copyOf(newAncestorIds);
        versionsByMarketId = Collections.unmodifiableMap(new TreeMap<>(versionsByMarketId));
    }

    /** Returns a new switch, or throws {@link InvalidInputException} if no switch can join the two paths. */
    public static FeederSwitch create(String feederId, List<String> oldAncestorIds, List<String> newAncestorIds) {
        FeederSwitch result = new FeederSwitch(Phase.PREPARING, oldAncestorIds, newAncestorIds, Map.of());
        String problem = null;
        if (oldAncestorIds.isEmpty() || newAncestorIds.isEmpty()) {
            throw new InvalidInputException("feeder '" + feederId + "' needs an old and a new parent for a switch");
        } else if (oldAncestorIds.equals(newAncestorIds)) {
            problem = "is already its parent";
        } else if (!oldAncestorIds.get(0).equals(newAncestorIds.get(0))) {
            problem = "is below the supply point '" + newAncestorIds.get(0) + "', and a switch must stay below '"
                    + oldAncestorIds.get(0) + "'";
        } else if (oldAncestorIds.size() != newAncestorIds.size()) {
            problem = "has " + (newAncestorIds.size() - 1) + " ancestors, and a switch needs as many as '"
                    + result.getOldParentId() + "' has, " + (oldAncestorIds.size() - 1);
        }
        if (problem != null) {
            throw new InvalidInputException(
                    "feeder '" + feederId + "' cannot switch: parentId '" + result.getNewParentId() + "' " + problem);
        }
        return result;
    }

    public String getOldParentId() {
        return oldAncestorIds.get(oldAncestorIds.size() - 1);
    }

    public String getNewParentId() {
        return newAncestorIds.get(newAncestorIds.size() - 1);
    }

    /** Returns the depth of the lowest ancestor on both paths. */
    public int findCommonDepth() {
        int depth = 0;
        while (oldAncestorIds.get(depth + 1).equals(newAncestorIds.get(depth + 1))) {
            depth++;
        }
        return depth;
    }

    /** Returns the ancestors that stay on the feeder's shard until the switch ends: both paths from the lowest common ancestor down. */
    public List<String> listInvolvedIds() {
        return Stream.of(oldAncestorIds, newAncestorIds)
                .flatMap(ids -> ids.stream().skip(findCommonDepth()))
                .distinct()
                .toList();
    }

    public FeederSwitch withPhase(Phase newPhase, Map<String, Long> newVersionsByMarketId) {
        return new FeederSwitch(newPhase, oldAncestorIds, newAncestorIds, newVersionsByMarketId);
    }
}
