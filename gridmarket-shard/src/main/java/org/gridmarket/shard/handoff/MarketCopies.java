package org.gridmarket.shard.handoff;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.v1.log.HandoffPackage;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.MarketHistory;
import org.jspecify.annotations.Nullable;

/**
 * What a shard needs to repair a move that a forced recovery has lost: the move that brought each of its markets, and the package
 * of each departed market that some replica of the destination may still lack.
 */
final class MarketCopies {
    private final Map<String, MarketCopy> arrivalsByMarketId = new TreeMap<>();
    private final Map<String, HandoffPackage> packagesByMarketId = new TreeMap<>();

    MarketCopies(HandoffState state) {
        state.getArrivedCopiesList().forEach(this::recordArrival);
        state.getRetainedPackagesList().forEach(this::retainPackage);
    }

    HandoffState.Builder createState() {
        return HandoffState.newBuilder()
                .addAllArrivedCopies(arrivalsByMarketId.values())
                .addAllRetainedPackages(packagesByMarketId.values());
    }

    /** {@code contents} must hold one market. */
    void retainPackage(HandoffPackage contents) {
        packagesByMarketId.put(contents.getRecord().getMove().getMarketIds(0), contents);
    }

    void recordArrival(MarketCopy copy) {
        arrivalsByMarketId.put(copy.getMarketId(), copy);
        packagesByMarketId.remove(copy.getMarketId());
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
            arrivalsByMarketId.remove(copy.getMarketId());
        }
    }

    List<MarketHistory> listRetainedHistories() {
        return packagesByMarketId.values().stream()
                .flatMap(contents -> contents.getHistoriesList().stream())
                .toList();
    }

    long countRetainedBytes() {
        return packagesByMarketId.values().stream()
                .mapToLong(HandoffPackage::getSerializedSize)
                .sum();
    }

    List<MarketCopy> listCopies(List<String> runningMarketIds) {
        List<MarketCopy> copies = new ArrayList<>();
        runningMarketIds.forEach(
                marketId -> copies.add(describeArrival(marketId).build()));
        packagesByMarketId.forEach((marketId, contents) -> copies.add(describeArrival(marketId)
                .setMoveId(contents.getRecord().getMove().getId())
                .setRetained(true)
                .build()));
        return copies;
    }

    MarketCopy.Builder describeArrival(String marketId) {
        return arrivalsByMarketId.getOrDefault(marketId, MarketCopy.getDefaultInstance()).toBuilder()
                .setMarketId(marketId);
    }
}
