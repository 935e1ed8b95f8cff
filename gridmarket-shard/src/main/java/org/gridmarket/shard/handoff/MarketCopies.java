package org.gridmarket.shard.handoff;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.HandoffPackage;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.jspecify.annotations.Nullable;

/**
 * What a shard needs to repair a move that a forced recovery has lost: the move that brought each of its markets, and the package
 * of each departed market that some replica of the destination may still lack.
 */
final class MarketCopies {
    private final Map<String, Long> arrivalMoveIdsByMarketId;
    private final Map<String, HandoffPackage> packagesByMarketId = new TreeMap<>();

    MarketCopies(HandoffState state) {
        arrivalMoveIdsByMarketId = new TreeMap<>(state.getArrivalMoveIdsMap());
        state.getRetainedPackagesList().forEach(this::retainPackage);
    }

    HandoffState.Builder createState() {
        return HandoffState.newBuilder()
                .putAllArrivalMoveIds(arrivalMoveIdsByMarketId)
                .addAllRetainedPackages(packagesByMarketId.values());
    }

    /** {@code contents} must hold one market. */
    void retainPackage(HandoffPackage contents) {
        packagesByMarketId.put(contents.getRecord().getMove().getMarketIds(0), contents);
    }

    void recordDeparture(MarketMove move) {
        move.getMarketIdsList().forEach(arrivalMoveIdsByMarketId::remove);
    }

    void recordArrival(MarketMove move) {
        for (String marketId : move.getMarketIdsList()) {
            arrivalMoveIdsByMarketId.put(marketId, move.getId());
            packagesByMarketId.remove(marketId);
        }
    }

    /** Returns null if the market has returned or left again since {@code copy} was listed. */
    @Nullable
    HandoffPackage findPackage(MarketCopy copy) {
        HandoffPackage contents = packagesByMarketId.get(copy.getMarketId());
        return contents != null && contents.getRecord().getMove().getId() == copy.getMoveId() ? contents : null;
    }

    void discardPackage(MarketCopy copy) {
        if (findPackage(copy) != null) {
            packagesByMarketId.remove(copy.getMarketId());
        }
    }

    long countRetainedBytes() {
        return packagesByMarketId.values().stream()
                .mapToLong(HandoffPackage::getSerializedSize)
                .sum();
    }

    List<MarketCopy> listCopies(List<String> runningMarketIds) {
        List<MarketCopy> copies = new ArrayList<>();
        runningMarketIds.forEach(marketId -> copies.add(MarketCopy.newBuilder()
                .setMarketId(marketId)
                .setMoveId(arrivalMoveIdsByMarketId.getOrDefault(marketId, 0L))
                .build()));
        packagesByMarketId.forEach((marketId, contents) -> copies.add(MarketCopy.newBuilder()
                .setMarketId(marketId)
                .setMoveId(contents.getRecord().getMove().getId())
                .setRetained(true)
                .build()));
        return copies;
    }
}
