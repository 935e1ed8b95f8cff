package org.gridmarket.control;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.shard.MarketMemory;

/** Decides whether nodes have memory for more markets. It is thread-safe, and blocks for the nodes' reports. */
final class MemoryAdmission {
    private final Function<String, NodeStatus> statusReader;
    private final Map<Long, Long> reservedBytesByMoveId = new ConcurrentHashMap<>();

    MemoryAdmission(Function<String, NodeStatus> statusReader) {
        this.statusReader = statusReader;
    }

    /** Returns, by move id, the bytes of this node's moves. It can include moves that have ended. */
    Map<Long, Long> getReservations() {
        return Map.copyOf(reservedBytesByMoveId);
    }

    void checkMemory(List<String> nodeIds, long addedBytes) {
        checkMemory(nodeIds, addedBytes, /* isUrgent= */ false);
    }

    private void checkMemory(List<String> nodeIds, long addedBytes, boolean isUrgent) {
        Optional<String> shortage = findShortage(nodeIds, addedBytes, isUrgent);
        if (shortage.isPresent()) {
            throw new InvalidInputException(shortage.get());
        }
    }

    /**
     * Reserves {@code marketBytes} before it reads the other reservations, so that at least one of two concurrent moves counts the other.
     *
     * @throws InvalidInputException if {@code move} alone does not fit
     * @throws IOException if it fits only without some of the {@code runningMoves}, and must be checked again later
     */
    void admitMove(
            MarketMove move, long marketBytes, List<MarketMove> runningMoves, IntFunction<List<String>> replicaNodeIds)
            throws IOException {
        List<String> nodeIds = listReceivingNodeIds(move, replicaNodeIds);
        checkMemory(nodeIds, marketBytes, move.getIsUrgent());

        long firstRunningId =
                runningMoves.stream().mapToLong(MarketMove::getId).min().orElse(0);
        reservedBytesByMoveId.keySet().removeIf(moveId -> moveId < firstRunningId);
        reservedBytesByMoveId.put(move.getId(), marketBytes);

        NavigableMap<Long, Long> otherBytesByMoveId = new TreeMap<>();
        for (MarketMove other : runningMoves) {
            if (other.getId() != move.getId()
                    && !Collections.disjoint(nodeIds, listReceivingNodeIds(other, replicaNodeIds))) {
                replicaNodeIds.apply(other.getSourceShardId()).stream()
                        .mapToLong(nodeId -> statusReader.apply(nodeId).getReservedMoveBytesOrDefault(other.getId(), 0))
                        .filter(bytes -> bytes > 0)
                        .findFirst()
                        .ifPresent(bytes -> otherBytesByMoveId.put(other.getId(), bytes));
            }
        }

        long otherBytes =
                otherBytesByMoveId.values().stream().mapToLong(Long::longValue).sum();
        if (findShortage(nodeIds, marketBytes + otherBytes, move.getIsUrgent()).isPresent()) {
            // The earliest move keeps its reservation, so that the moves cannot block each other in turn.
            if (otherBytesByMoveId.lowerKey(move.getId()) != null) {
                reservedBytesByMoveId.remove(move.getId());
            }
            throw new IOException("the destination's memory is reserved for moves " + otherBytesByMoveId.keySet());
        }
    }

    private static List<String> listReceivingNodeIds(MarketMove move, IntFunction<List<String>> replicaNodeIds) {
        List<String> nodeIds = new ArrayList<>(replicaNodeIds.apply(move.getDestinationShardId()));
        nodeIds.removeAll(replicaNodeIds.apply(move.getSourceShardId()));
        return nodeIds;
    }

    private Optional<String> findShortage(List<String> nodeIds, long addedBytes, boolean isUrgent) {
        for (String id : nodeIds) {
            NodeStatus status = statusReader.apply(id);
            MarketMemory memory = new MarketMemory(status.getMemoryUsedBytes(), status.getCellMemoryLimitBytes());
            long maxBytes = isUrgent ? memory.getOperatorLimitBytes() : memory.getEnrolmentLimitBytes();
            if (memory.limitBytes() > 0 && memory.usedBytes() + addedBytes > maxBytes) {
                return Optional.of(id + " has no memory for " + (addedBytes >> 10)
                        + " KiB more: its markets take " + (memory.usedBytes() >> 20) + " of "
                        + (maxBytes >> 20) + " MiB");
            }
        }
        return Optional.empty();
    }
}
