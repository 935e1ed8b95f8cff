package org.gridmarket.shard.audit;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.protocol.v1.MarketMove;

/** Follows the owner of each market through the merged logs. It is not thread-safe. */
final class MoveAudit {
    /** The digest on a shard whose oldest events have expired. */
    static final long UNKNOWN_DIGEST = Long.MIN_VALUE;

    private final Violations violations;
    private final Map<String, Integer> shardIdsByMarketId = new HashMap<>();
    private final Map<Long, Step> departuresByMoveId = new HashMap<>();

    /** The markets whose departure a forced recovery has lost, and that have not arrived yet. */
    private final Set<String> droppedMarketIds = new HashSet<>();

    private final Set<Departure> departures = new HashSet<>();
    private final Set<Long> arrivedMoveIds = new HashSet<>();

    /** A repair names only the market's newest move, although the shard may have lost several of its departures. */
    private final Set<Departure> repairs = new HashSet<>();

    private record Departure(long moveId, int shardId, String marketId) {}

    /** A departure or an arrival, with the digest of the events that the shard then has for the markets. */
    record Step(MarketMove move, long eventDigest) {}

    MoveAudit(Violations violations) {
        this.violations = violations;
    }

    boolean isInTransit(MarketMove move) {
        return departuresByMoveId.containsKey(move.getId())
                || ((!Collections.disjoint(droppedMarketIds, move.getMarketIdsList()) || isCoveredByRepair(move))
                        && move.getMarketIdsList().stream().noneMatch(shardIdsByMarketId::containsKey));
    }

    /** Returns whether {@code move} has yet to arrive, and its source has repaired it or a later move of one of its markets. */
    private boolean isCoveredByRepair(MarketMove move) {
        return !arrivedMoveIds.contains(move.getId())
                && repairs.stream()
                        .anyMatch(repair -> repair.shardId() == move.getSourceShardId()
                                && repair.moveId() >= move.getId()
                                && move.getMarketIdsList().contains(repair.marketId()));
    }

    boolean hasUnownedMarket() {
        return departures.stream().anyMatch(departure -> !shardIdsByMarketId.containsKey(departure.marketId()));
    }

    void acceptCreation(int shardId, String marketId) {
        droppedMarketIds.remove(marketId);
        Integer ownerId = shardIdsByMarketId.put(marketId, shardId);
        if (ownerId != null && ownerId != shardId) {
            violations.add(Check.MOVES, "market '" + marketId + "' is on shards " + ownerId + " and " + shardId);
        }
    }

    void acceptStep(int shardId, Step step) {
        MarketMove move = step.move();
        if (move.getHasLostEvents()) {
            reportMove(
                    move,
                    "carries events of " + move.getMarketIdsList() + " that a forced recovery lost from shard "
                            + shardId);
        }

        if (shardId != move.getDestinationShardId()) {
            if (!move.getIsRepair()) {
                departuresByMoveId.put(move.getId(), step);
            } else if (!arrivedMoveIds.contains(move.getId())) {
                droppedMarketIds.addAll(move.getMarketIdsList());
            }
            for (String marketId : move.getMarketIdsList()) {
                Departure departure = new Departure(move.getId(), shardId, marketId);
                if (move.getIsRepair()) {
                    repairs.add(departure);
                }
                if (!departures.add(departure) && move.getIsRepair()) {
                    reportMove(
                            move,
                            "repairs a departure of market '" + marketId + "' that shard " + shardId
                                    + " has already logged");
                }
                // A shard that lost the arrival too logs a repair, whichever shard owns the market at that time.
                if (!shardIdsByMarketId.remove(marketId, shardId) && !move.getIsRepair()) {
                    reportMove(move, "takes market '" + marketId + "' from a shard that does not own it");
                }
            }
            return;
        }
        boolean isExpected = move.getIsRepair() || isInTransit(move);
        arrivedMoveIds.add(move.getId());
        Step departure = move.getIsRepair() ? null : departuresByMoveId.remove(move.getId());
        if (!isExpected) {
            reportMove(move, "arrives on shard " + shardId + " twice, or without a departure");
        } else if (departure != null
                && departure.eventDigest() != step.eventDigest()
                && departure.eventDigest() != UNKNOWN_DIGEST
                && step.eventDigest() != UNKNOWN_DIGEST) {
            reportMove(move, "has other events on shard " + shardId + " than on its source");
        }
        for (String marketId : move.getMarketIdsList()) {
            if (move.getIsRepair() && Objects.equals(shardIdsByMarketId.get(marketId), shardId)) {
                reportMove(
                        move, "reinstates market '" + marketId + "' on shard " + shardId + ", which already owns it");
            }
            acceptCreation(shardId, marketId);
        }
    }

    private void reportMove(MarketMove move, String problem) {
        violations.add(Check.MOVES, "move " + move.getId() + " " + problem);
    }
}
