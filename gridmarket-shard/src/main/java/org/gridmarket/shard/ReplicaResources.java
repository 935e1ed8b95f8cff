package org.gridmarket.shard;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.Supplier;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MemoryState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk and memory states that limit what one shard accepts. It is thread-safe. */
public final class ReplicaResources {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaResources.class);

    private final int shardId;
    private final Supplier<MarketMemory> nodeMemory;
    private volatile DiskState diskState = DiskState.DISK_OK;
    private volatile MemoryState memoryState = MemoryState.MEMORY_OK;

    private volatile List<String> memberIds = List.of();

    ReplicaResources(int shardId, Supplier<MarketMemory> nodeMemory) {
        this.shardId = shardId;
        this.nodeMemory = nodeMemory;
    }

    /** Returns a recent sample of the nodes that take part in a commit, or none before the first. It takes no lock of the log. */
    List<String> getMemberIds() {
        return memberIds;
    }

    void setMemberIds(List<String> nodeIds) {
        memberIds = nodeIds;
    }

    /** Returns the state of the fullest disk that a commit needs. */
    public DiskState getDiskState() {
        return diskState;
    }

    void setDiskState(DiskState newState) {
        if (newState != diskState) {
            LOGGER.warn("The disk state of shard {} changes from {} to {}", shardId, diskState, newState);
        }
        diskState = newState;
    }

    /** Returns the state of the fullest heap among the shard's nodes. This node's is current, and its peers' are sampled. */
    public MemoryState getMemoryState() {
        return Comparators.max(memoryState, nodeMemory.get().getState());
    }

    /** Orders stop at the memory limit, and those in flight on a node's three shards must fit between that and the operator's limit. */
    int computeMaxInFlightOrderCount(MarketParameters parameters) {
        MarketMemory memory = nodeMemory.get();
        long freeBytes = memory.getOperatorLimitBytes() - Math.min(memory.usedBytes(), memory.limitBytes());
        return Math.max(1, Ints.saturatedCast(freeBytes / 3 / MemoryModel.estimateMaxOrderBytes(parameters)));
    }

    void setMemoryState(MemoryState newState) {
        if (newState != memoryState) {
            LOGGER.warn("The memory state of shard {} changes from {} to {}", shardId, memoryState, newState);
        }
        memoryState = newState;
    }
}
