package org.gridmarket.server.launcher;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.shard.ShardDirectory;

/** Identifies the snapshots of a backup by their markets, because a snapshot does not name its shard. */
final class BackupSnapshots {
    private BackupSnapshots() {}

    /**
     * Throws {@link InvalidInputException} if a directory holds another shard's snapshot. A lost move can leave a second copy of a
     * market, so a foreign market counts only if one of the two shards lacks a market of its own.
     */
    static void checkDirectories(Path shardsDirectory, ControlView view) throws IOException {
        SetMultimap<Integer, String> marketIdsByShardId = TreeMultimap.create();
        for (int shardId : view.getMarketShardIds()) {
            marketIdsByShardId.putAll(
                    shardId, ShardDirectory.of(shardsDirectory, shardId).readSnapshotMarketIds());
        }

        Set<Integer> incompleteShardIds = view.getState().getMarketsList().stream()
                .filter(market -> !marketIdsByShardId.containsEntry(
                        market.getShardId(), market.getMarket().getId()))
                .map(MarketAssignment::getShardId)
                .collect(Collectors.toSet());
        for (Map.Entry<Integer, String> entry : marketIdsByShardId.entries()) {
            int shardId = entry.getKey();
            MarketAssignment market = view.findMarket(entry.getValue());
            if (market != null
                    && market.getShardId() != shardId
                    && (incompleteShardIds.contains(shardId) || incompleteShardIds.contains(market.getShardId()))) {
                throw new InvalidInputException("directory "
                        + ShardDirectory.of(shardsDirectory, shardId).path()
                        + " does not hold the snapshot of shard " + shardId + ": it has market '" + entry.getValue()
                        + "', which belongs to shard " + market.getShardId());
            }
        }
    }
}
