package org.gridmarket.server.grpc;

import java.util.List;
import java.util.Optional;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.shard.MarketMemory;
import org.gridmarket.shard.ShardLeader;

/** Adds up the memory that the operations of one request need, and refuses those that do not fit. */
final class MemoryAdmission {
    private final ShardLeader leader;
    private final MarketMemory memory;
    private final long[] addedBytesByIndex;
    private long requiredBytes;

    MemoryAdmission(ShardLeader leader, MarketMemory memory, List<OperationProto.Operation> operations) {
        this.leader = leader;
        this.memory = memory;
        requiredBytes = memory.usedBytes();
        addedBytesByIndex = needsState(operations)
                ? leader.getState()
                        .query(view -> operations.stream()
                                .mapToLong(operation -> estimateAddedBytes(view.queries(), operation))
                                .toArray())
                : new long[operations.size()];
    }

    /** Returns whether the constructor blocks on the shard's state. */
    static boolean needsState(List<OperationProto.Operation> operations) {
        return operations.stream()
                .anyMatch(operation -> operation.hasAddMarket()
                        || operation.hasEnrolDevices()
                        || operation.hasSetBaseLoad()
                        || operation.hasPublishSupply());
    }

    Optional<String> findRefusal(int index, OperationProto.Operation operation) {
        long addedBytes = addedBytesByIndex[index];
        if (addedBytes == 0) {
            return Optional.empty();
        }
        requiredBytes += addedBytes;
        if (operation.hasAddMarket()) {
            return describeRefusal(
                    requiredBytes > memory.limitBytes()
                            || leader.getReplica().getMemoryState() == MemoryState.MEMORY_CRITICAL,
                    "markets");
        }
        return describeRefusal(
                requiredBytes > memory.getEnrolmentLimitBytes()
                        || leader.getReplica().getMemoryState() != MemoryState.MEMORY_OK,
                operation.hasEnrolDevices()
                        ? "devices"
                        : (operation.hasPublishSupply() ? "supply" : "base load") + " beyond the next week");
    }

    private static long estimateAddedBytes(ShardQueries queries, OperationProto.Operation operation) {
        try {
            return queries.estimateAddedBytes(OperationCodec.decode(operation));
        } catch (InvalidInputException exception) {
            // The shard reports the error when it reaches the operation.
            return 0;
        }
    }

    private Optional<String> describeRefusal(boolean isRefused, String subject) {
        return isRefused
                ? Optional.of("the nodes of shard " + leader.getReplica().getShardId() + " have no memory for more "
                        + subject + "; raise their heap size, or move markets to another cell")
                : Optional.empty();
    }
}
