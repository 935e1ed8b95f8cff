package org.gridmarket.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.OperationServiceGrpc;

/**
 * Applies an operator's changes. A future completes when they are committed. It fails with {@link
 * InvalidInputException} for an operation that a shard rejects, or with {@link ClientException}.
 *
 * <p>A call executes at most once. It fails as {@code SUPERSEDED} instead of overwriting what a later call has set. Calls
 * are not otherwise ordered: wait for one future before making a call that depends on it.
 */
public final class Operations {
    /** Small enough that applying one request does not delay a shard's ticks. */
    private static final int TARGET_REQUEST_BYTES = 256 << 10;

    private final Routing routing;
    private final String token;
    private final Supplier<ChangeOrigin> origins;
    private final UnaryOperator<ChangeTicket> ticketCustomizer;

    Operations(Routing routing, String token, Supplier<ChangeOrigin> origins) {
        this(routing, token, origins, UnaryOperator.identity());
    }

    private Operations(
            Routing routing,
            String token,
            Supplier<ChangeOrigin> origins,
            UnaryOperator<ChangeTicket> ticketCustomizer) {
        this.ticketCustomizer = ticketCustomizer;
        this.routing = routing;
        this.token = token;
        this.origins = origins;
    }

    /** Applies {@code operation} on the shard of its market, or on every shard if it names no market. */
    public CompletableFuture<Void> apply(Operation operation) {
        return applyAll(List.of(operation));
    }

    /** Applies each shard's operations in order, up to its first invalid one. Shards proceed independently. */
    public CompletableFuture<Void> applyAll(List<? extends Operation> operations) {
        ChangeOrigin origin = origins.get();
        List<Operation> copy = List.copyOf(operations);
        List<String> marketIds = copy.stream()
                .filter(Operation.OnMarket.class::isInstance)
                .map(operation -> ((Operation.OnMarket) operation).marketId())
                .toList();
        Queue<Operation> unapplied = new ConcurrentLinkedQueue<>(copy);
        return (marketIds.size() < copy.size() ? routing.refresh(token) : routing.resolve(token, marketIds))
                .thenCompose(resolved -> routing.callWithTable(token, table -> applyByTable(origin, unapplied, table)));
    }

    /**
     * Applies an operation from a scenario file, which may be overdue or repeated, except where an operator or a later row has
     * changed the same value since. Returns the parts that it left out: slots, half hours, periods of one direction of a limit, or a margin.
     *
     * @param timeFunction returns the earliest market time at which a value of the operation, or of a part of it, was known
     */
    public CompletableFuture<List<Operation.OnMarket>> applyFromTimetable(
            Operation.OnMarket operation, ToLongFunction<Operation.OnMarket> timeFunction) {
        return new TimetableSender(this::applyRows).sendOperation(operation, timeFunction);
    }

    private CompletableFuture<Void> applyRows(Operation.OnMarket operation, long timeMillis) {
        UnaryOperator<ChangeTicket> dating = ticket -> ticket.toBuilder()
                .setFromTimetable(true)
                .setStartMillis(Math.min(timeMillis, ticket.getStartMillis()))
                .build();
        return new Operations(routing, token, origins, dating).apply(operation);
    }

    /** Sends {@code unapplied}, and leaves in it the operations that a moved market has held up. */
    private CompletableFuture<Void> applyByTable(ChangeOrigin origin, Queue<Operation> unapplied, RoutingTable table) {
        Map<Integer, List<Operation>> operationsByShardId = groupByShard(List.copyOf(unapplied), table);
        return Futures.gather(
                        operationsByShardId.keySet(),
                        shardId ->
                                sendOperations(origin, shardId, operationsByShardId.getOrDefault(shardId, List.of())))
                .thenAccept(remainders -> {
                    unapplied.clear();
                    remainders.values().forEach(unapplied::addAll);
                    if (!unapplied.isEmpty()) {
                        throw new MarketMovedException(describeMove(unapplied.element()));
                    }
                });
    }

    /** Applies {@code operations} on one shard, in order, whether or not the routing table lists their markets. */
    public CompletableFuture<Void> applyOnShard(int shardId, List<? extends Operation> operations) {
        return sendOperations(origins.get(), shardId, List.copyOf(operations)).thenAccept(remainder -> {
            if (!remainder.isEmpty()) {
                throw new InvalidInputException(describeMove(remainder.get(0)));
            }
        });
    }

    private static String describeMove(Operation operation) {
        return "market '" + ((Operation.OnMarket) operation).marketId() + "' is moving or has moved to another shard"
                + (operation instanceof Operation.RemoveDevices
                        ? ", or a relief trade has locked an order of the device"
                        : "");
    }

    /** Returns the operations from the first whose market has left the shard, or none if all were applied. */
    private CompletableFuture<List<Operation>> sendOperations(
            ChangeOrigin origin, int shardId, List<Operation> operations) {
        CompletableFuture<Integer> appliedCount =
                routing.resolve(token, List.of()).thenApply(table -> 0);
        int requestedCount = 0;
        for (ApplyOperationsRequest request : splitIntoRequests(shardId, operations)) {
            int offset = requestedCount;
            appliedCount = appliedCount.thenCompose(count -> count < offset
                    ? CompletableFuture.completedFuture(count)
                    : sendRequest(origin, request).thenApply(newCount -> offset + newCount));
            requestedCount += request.getOperationsCount();
        }
        return appliedCount.thenApply(count -> operations.subList(count, operations.size()));
    }

    private CompletableFuture<Integer> sendRequest(ChangeOrigin origin, ApplyOperationsRequest request) {
        Limits.checkRange(
                "encoded size of an operation in bytes", request.getSerializedSize(), 0, WireLimits.MAX_REQUEST_BYTES);
        int shardId = request.getShardId();
        OrderedCall change = new OrderedCall(
                routing.getConnections().getClientId(),
                origin,
                begin -> routing.callLeader(
                        shardId,
                        new UnaryRequest<>(
                                token,
                                OperationServiceGrpc.getBeginChangeMethod(),
                                begin.setShardId(shardId).build())));
        return change.start(ticket -> routing.callLeader(
                        shardId,
                        new UnaryRequest<>(
                                token,
                                OperationServiceGrpc.getApplyOperationsMethod(),
                                request,
                                ticketCustomizer.apply(ticket))))
                .thenCompose(response -> {
                    if (response.getTruncated()) {
                        return sendRemainder(origin, request, response.getAppliedCount());
                    }
                    if (response.getSuperseded()) {
                        throw ClientException.createSuperseded(response.getError(), response.getChangedSubjectsList());
                    }
                    if (response.getAppliedCount() < request.getOperationsCount() && !response.getMarketMoved()) {
                        throw new InvalidInputException(response.getError());
                    }
                    return CompletableFuture.completedFuture(response.getAppliedCount());
                });
    }

    private CompletableFuture<Integer> sendRemainder(
            ChangeOrigin origin, ApplyOperationsRequest request, int appliedCount) {
        ApplyOperationsRequest remainder = request.toBuilder()
                .clearOperations()
                .addAllOperations(request.getOperationsList().subList(appliedCount, request.getOperationsCount()))
                .build();
        return sendRequest(origin, remainder).thenApply(count -> appliedCount + count);
    }

    private static Map<Integer, List<Operation>> groupByShard(List<Operation> operations, RoutingTable table) {
        Map<Integer, List<Operation>> operationsByShardId = new HashMap<>();
        for (Operation operation : operations) {
            Set<Integer> shardIds = operation instanceof Operation.OnMarket onMarket
                    ? Set.of(table.getShardId(onMarket.marketId()))
                    : table.shards().keySet();
            shardIds.forEach(shardId -> operationsByShardId
                    .computeIfAbsent(shardId, id -> new ArrayList<>())
                    .add(operation));
        }
        return operationsByShardId;
    }

    private static List<ApplyOperationsRequest> splitIntoRequests(int shardId, List<? extends Operation> operations) {
        List<ApplyOperationsRequest.Builder> requests = new ArrayList<>();
        int byteCount = 0;
        for (Operation operation : operations) {
            OperationProto.Operation message = OperationCodec.encode(operation);
            if (requests.isEmpty() || byteCount + message.getSerializedSize() > TARGET_REQUEST_BYTES) {
                requests.add(ApplyOperationsRequest.newBuilder().setShardId(shardId));
                byteCount = 0;
            }
            requests.get(requests.size() - 1).addOperations(message);
            byteCount += message.getSerializedSize();
        }
        return requests.stream().map(ApplyOperationsRequest.Builder::build).toList();
    }
}
