package org.gridmarket.server.grpc;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.LimitProjection;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.shard.MarketMemory;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;

/** Reserves the memory that the operations of one request need until they are applied, and refuses those that do not fit. */
final class MemoryAdmission {
    private static final int UNCONDITIONAL_TRANCHE_COUNT = 8;

    private final ShardLeader leader;
    private final ShardHost host;
    private final MarketMemory memory;
    private final Map<String, LimitProjection> limitsByMarketId = new HashMap<>();

    /** A limit's growth takes a pass over its market's schedule, so it is computed after the shard's lock is released. */
    private final List<Supplier<Growth>> growthsByIndex;

    private final long maxTrancheCount;
    private long reservedBytes;
    private long requiredBytes;

    /** @param nearTermBytes the supply and limits within the next week, which {@code bytes} omits */
    private record Growth(long bytes, long nearTermBytes) {
        static final Growth NONE = new Growth(0, 0);
    }

    MemoryAdmission(ShardLeader leader, ShardHost host, List<OperationProto.Operation> operations) {
        this.leader = leader;
        this.host = host;
        memory = host.getCellMemory();
        maxTrancheCount = operations.stream().anyMatch(OperationProto.Operation::hasPublishSupply)
                ? computeMaxTrancheCount(host.computeCurveBytesPerMarket())
                : InputBounds.MAX_TRANCHES_PER_SLOT;
        growthsByIndex = needsState(operations)
                ? leader.getState()
                        .query(view -> operations.stream()
                                .map(operation -> prepareEstimate(view.queries(), operation))
                                .toList())
                : Collections.nCopies(operations.size(), () -> Growth.NONE);
    }

    private long computeMaxTrancheCount(long bytesPerMarket) {
        long trancheBytes = MemoryModel.estimateTrancheBytes(leader.getState().getParameters());
        return Math.max(UNCONDITIONAL_TRANCHE_COUNT, bytesPerMarket / trancheBytes);
    }

    /** Returns whether the constructor blocks on the shard's state. */
    static boolean needsState(List<OperationProto.Operation> operations) {
        return operations.stream()
                .anyMatch(operation -> operation.hasAddMarket()
                        || operation.hasEnrolDevices()
                        || operation.hasSetBaseLoad()
                        || changesLimits(operation)
                        || operation.hasPublishSupply());
    }

    static boolean changesLimits(OperationProto.Operation operation) {
        return operation.hasAddLimit() || operation.hasRemoveLimit() || operation.hasSetLimit();
    }

    /** Returns the scheduled limits of a market after the operations so far, or 0 if the request sets none there. */
    int countLimits(String marketId) {
        LimitProjection limits = limitsByMarketId.get(marketId);
        return limits == null ? 0 : limits.getEntryCount();
    }

    /** Must be called once for each operation, in the order of the request. */
    Optional<String> findRefusal(int index, OperationProto.Operation operation) {
        Growth growth = growthsByIndex.get(index).get();
        if (growth.equals(Growth.NONE)) {
            return Optional.empty();
        }
        reservedBytes += growth.bytes + growth.nearTermBytes;
        // Another request's reservation ends only after the used bytes include it, so those are read last.
        requiredBytes = host.reserveMemory(growth.bytes + growth.nearTermBytes)
                + host.getCellMemory().usedBytes();
        if (operation.hasAddMarket()) {
            return describeRefusal(exceedsLimit(memory.limitBytes(), MemoryState.MEMORY_CRITICAL), "markets");
        }
        if (operation.getPublishSupply().getSlotsList().stream()
                .anyMatch(slot -> slot.getTranchesCount() > maxTrancheCount)) {
            return describeRefusal(true, "than " + maxTrancheCount + " tranches in a slot");
        }
        String subject =
                changesLimits(operation) ? "scheduled limits" : operation.hasPublishSupply() ? "supply" : "base load";
        if (growth.bytes == 0) {
            return describeRefusal(exceedsLimit(memory.getOperatorLimitBytes(), MemoryState.MEMORY_EXHAUSTED), subject);
        }
        return describeRefusal(
                exceedsLimit(memory.getEnrolmentLimitBytes(), MemoryState.MEMORY_LOW),
                operation.hasEnrolDevices() ? "devices" : subject + " beyond the next week");
    }

    /** Must follow the result of the request. */
    void releaseReservation() {
        host.reserveMemory(-reservedBytes);
    }

    /** Returns the number of new devices that {@link #findRefusal} would admit now. */
    static long countRemainingDevices(ShardLeader leader, ShardHost host) {
        long reservedBytes = host.reserveMemory(0);
        MarketMemory memory = host.getCellMemory();
        return leader.getReplica().getResources().getMemoryState() == MemoryState.MEMORY_OK
                ? Math.max(0, memory.getEnrolmentLimitBytes() - memory.usedBytes() - reservedBytes)
                        / MemoryModel.TRADING_DEVICE_BYTES
                : 0;
    }

    /** {@code state} is the one that any node of the shard reports from its own {@code limitBytes} on. */
    private boolean exceedsLimit(long limitBytes, MemoryState state) {
        return requiredBytes > limitBytes
                || leader.getReplica().getResources().getMemoryState().compareTo(state) >= 0;
    }

    /** An invalid operation adds nothing. The shard reports the error when it reaches the operation. */
    private Supplier<Growth> prepareEstimate(ShardQueries queries, OperationProto.Operation message) {
        try {
            Operation operation = OperationCodec.decode(message);
            if (operation instanceof Operation.LimitChange limit) {
                LimitProjection limits =
                        limitsByMarketId.computeIfAbsent(limit.marketId(), queries::createLimitProjection);
                long nowMillis = queries.getMarketMillis();
                return () -> projectLimit(limits, limit, nowMillis);
            }
            Growth growth = new Growth(
                    queries.estimateAddedBytes(operation),
                    operation instanceof Operation.PublishSupply supply ? queries.estimateNearTermBytes(supply) : 0);
            return () -> growth;
        } catch (InvalidInputException exception) {
            return () -> Growth.NONE;
        }
    }

    private static Growth projectLimit(LimitProjection limits, Operation.LimitChange limit, long nowMillis) {
        try {
            long bytes = MemoryModel.SCHEDULED_LIMIT_BYTES * limits.applyEdit(limit.toEdit());
            return limit instanceof Operation.NewLimit added
                            && MemoryModel.isBeyondNextWeek(added.startMillis(), nowMillis)
                    ? new Growth(bytes, 0)
                    : new Growth(0, bytes);
        } catch (InvalidInputException exception) {
            return Growth.NONE;
        }
    }

    private Optional<String> describeRefusal(boolean isRefused, String subject) {
        return isRefused
                ? Optional.of("the nodes of shard " + leader.getReplica().getShardId() + " have no memory for more "
                        + subject + "; raise their heap size, or move markets to another cell")
                : Optional.empty();
    }
}
