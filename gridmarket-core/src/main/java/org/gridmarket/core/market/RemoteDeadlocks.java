package org.gridmarket.core.market;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;

/** Finds the markets on other shards that a {@link JointReduction} in {@code slot} lacks. */
record RemoteDeadlocks(MarketRegistry markets, int slot, boolean curtailing) {
    static List<String> listMarketIds(MarketRegistry markets) {
        Set<String> marketIds = new LinkedHashSet<>();
        for (Market parent : Arrays.copyOf(markets.listParentsFirst(), markets.getParentCount())) {
            if (!parent.isOpen() || parent.isRecovering()) {
                continue;
            }
            Clearing clearing = (Clearing) parent.getAllocator();
            Horizon horizon = parent.getBoundary().getHorizon();
            for (int slot = Horizon.toSlot(horizon.getFirstTradingRow()); slot < horizon.getSlotCount(); slot++) {
                boolean curtailing = clearing.hasOppositeCurtailments(slot);
                if (curtailing || clearing.hasOppositeReleases(slot)) {
                    marketIds.addAll(new RemoteDeadlocks(markets, slot, curtailing).listRemoteIds(clearing));
                }
            }
        }
        return List.copyOf(marketIds);
    }

    /** The direction with fewer local feeders goes first. A deadlock inside one child is that child's to resolve. */
    private List<String> listRemoteIds(Clearing parent) {
        List<String> importIds = listWaitingChildIds(parent, Direction.IMPORT);
        List<String> exportIds = listWaitingChildIds(parent, Direction.EXPORT);
        if (importIds.isEmpty() || exportIds.isEmpty() || (importIds.size() == 1 && importIds.equals(exportIds))) {
            return List.of();
        }
        return Direction.BOTH.stream()
                .map(direction -> streamWaitingLeafIds(parent, direction).toList())
                .sorted(Comparator.comparingLong(ids ->
                        ids.stream().filter(id -> markets.find(id) != null).count()))
                .flatMap(List::stream)
                .filter(id -> markets.find(id) == null)
                .toList();
    }

    /** Follows the waiting children down to the feeders, or to the first markets on other shards. */
    private Stream<String> streamWaitingLeafIds(Clearing parent, Direction direction) {
        return listWaitingChildIds(parent, direction).stream().flatMap(id -> {
            Market child = markets.find(id);
            return child != null && child.getAllocator() instanceof Clearing clearing
                    ? streamWaitingLeafIds(clearing, direction)
                    : Stream.of(id);
        });
    }

    private List<String> listWaitingChildIds(Clearing parent, Direction direction) {
        int row = Horizon.toRow(slot, direction);
        return curtailing ? parent.listCurtailingChildIds(row) : parent.listReleasingChildIds(row);
    }
}
