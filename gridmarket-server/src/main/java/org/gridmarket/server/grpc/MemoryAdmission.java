package org.gridmarket.server.grpc;

import java.util.Optional;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.shard.MarketMemory;
import org.gridmarket.shard.ShardLeader;

/** Adds up the memory that the operations of one request need, and refuses those that do not fit. */
final class MemoryAdmission {
    private final ShardLeader leader;
    private final MarketMemory memory;
    private long requiredBytes;

    MemoryAdmission(ShardLeader leader, MarketMemory memory) {
        this.leader = leader;
        this.memory = memory;
        requiredBytes = memory.usedBytes();
    }

    Optional<String> findRefusal(OperationProto.Operation operation) {
        if (operation.hasAddMarket()) {
            requiredBytes += MemoryModel.estimateMarketBytes(
                    leader.getState().getParameters(), operation.getAddMarket().getChildIdsCount());
            return describeRefusal(requiredBytes > memory.limitBytes(), "markets");
        }
        if (operation.hasEnrolDevices()) {
            requiredBytes += MemoryModel.TRADING_DEVICE_BYTES
                    * operation.getEnrolDevices().getDevicesCount();
            return describeRefusal(
                    requiredBytes > memory.getEnrolmentLimitBytes()
                            || leader.getReplica().getMemoryState() != MemoryState.MEMORY_OK,
                    "devices");
        }
        return Optional.empty();
    }

    private Optional<String> describeRefusal(boolean isRefused, String subject) {
        return isRefused
                ? Optional.of("the nodes of shard " + leader.getReplica().getShardId() + " have no memory for more "
                        + subject + "; raise their heap size, or move markets to another cell")
                : Optional.empty();
    }
}
