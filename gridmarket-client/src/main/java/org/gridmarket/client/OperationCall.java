package org.gridmarket.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ChangeServiceGrpc;
import org.gridmarket.protocol.v1.GetVersionsRequest;
import org.gridmarket.protocol.v1.GetVersionsResponse;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;
import org.gridmarket.protocol.v1.OperationServiceGrpc;
import org.gridmarket.protocol.v1.OutdatedValues;
import org.gridmarket.protocol.v1.PreviewPublicationsRequest;

/**
 * One call of {@link Operations}. Every attempt at an operation carries the same header, on whichever shard its market is by
 * then, so a delayed or repeated attempt does not execute over a later change.
 */
final class OperationCall {
    /** Small enough that applying one request does not delay a shard's ticks. */
    private static final int TARGET_REQUEST_BYTES = 256 << 10;

    private final Routing routing;
    private final String token;
    private final ChangeOrigin origin;
    private final ChangeHeader header;
    private final List<Operation> operations;
    private boolean isLoad;

    /** Each operation's position among those of its market. With other content, a reused key then fails and skips nothing. */
    private final int[] marketPositions;

    private final Map<String, MarketState> statesByMarketId = new ConcurrentHashMap<>();
    private final SortedMap<Integer, Operation.Publication> outdatedByIndex = new ConcurrentSkipListMap<>();

    /** A market at the start of the call. It {@code hasChanged} if it had a later version when the call read that. */
    private record MarketState(long version, long uploadMillis, boolean hasChanged) {}

    /** The operations of one request, with their indexes in the call. */
    private record Batch(List<Integer> indexes, List<OperationProto.Operation> messages) {}

    OperationCall(Routing routing, String token, ChangeOptions options, List<? extends Operation> operations) {
        this.routing = routing;
        this.token = token;
        origin = options.origin().startCall();
        this.operations = List.copyOf(operations);
        header = options.createHeader();
        Multiset<String> marketIds = HashMultiset.create();
        marketPositions = this.operations.stream()
                .mapToInt(operation ->
                        operation instanceof Operation.OnMarket onMarket ? marketIds.add(onMarket.marketId(), 1) : 0)
                .toArray();
    }

    CompletableFuture<List<Operation.Publication>> applyByRoutingTable() {
        return applyByRoutingTable(listIndexes());
    }

    CompletableFuture<List<Operation.Publication>> applyAsLoad() {
        isLoad = true;
        return applyByRoutingTable();
    }

    /** Applies the operations at {@code indexes}. The parts of a call must keep the order of each market's operations. */
    CompletableFuture<List<Operation.Publication>> applyByRoutingTable(List<Integer> indexes) {
        Queue<Integer> unapplied = new ConcurrentLinkedQueue<>(indexes);
        return callWithTable(table -> {
            Map<Integer, List<Integer>> indexesByShardId = groupByShard(unapplied, table);
            return Futures.gather(
                            indexesByShardId.keySet(),
                            shardId -> sendOperations(shardId, indexesByShardId.getOrDefault(shardId, List.of())))
                    .thenAccept(remainders -> {
                        unapplied.clear();
                        remainders.values().stream()
                                .flatMap(List::stream)
                                .sorted()
                                .forEach(unapplied::add);
                        if (!unapplied.isEmpty()) {
                            throw new MarketMovedException(describeMove(unapplied.element()));
                        }
                    });
        });
    }

    CompletableFuture<Void> applyOnShard(int shardId) {
        return routing.resolve(token, List.of())
                .thenCompose(table -> sendOperations(shardId, listIndexes()))
                .thenAccept(remainder -> {
                    if (!remainder.isEmpty()) {
                        throw new InvalidInputException(describeMove(remainder.get(0)));
                    }
                });
    }

    CompletableFuture<List<Operation.Publication>> preview() {
        return callWithTable(table -> {
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            groupByShard(listIndexes(), table).forEach((shardId, indexes) -> {
                CompletableFuture<Void> previous = CompletableFuture.allOf();
                for (Batch batch : splitIntoBatches(indexes)) {
                    PreviewPublicationsRequest request = PreviewPublicationsRequest.newBuilder()
                            .setShardId(shardId)
                            .addAllOperations(batch.messages())
                            .build();
                    previous = previous.thenCompose(done ->
                                    callLeader(shardId, ChangeServiceGrpc.getPreviewPublicationsMethod(), request))
                            .thenAccept(response -> collectOutdated(batch, response.getOutdatedList()));
                }
                calls.add(previous);
            });
            return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
        });
    }

    private CompletableFuture<List<Operation.Publication>> callWithTable(
            Function<RoutingTable, CompletableFuture<Void>> attempt) {
        List<String> marketIds = operations.stream()
                .filter(Operation.OnMarket.class::isInstance)
                .map(operation -> ((Operation.OnMarket) operation).marketId())
                .toList();
        return (marketIds.size() < operations.size() ? routing.refresh(token) : routing.resolve(token, marketIds))
                .thenCompose(resolved -> routing.callWithTable(token, attempt))
                .thenApply(done -> List.copyOf(outdatedByIndex.values()));
    }

    private List<Integer> listIndexes() {
        return IntStream.range(0, operations.size()).boxed().toList();
    }

    private Map<Integer, List<Integer>> groupByShard(Collection<Integer> indexes, RoutingTable table) {
        Map<Integer, List<Integer>> indexesByShardId = new HashMap<>();
        for (int index : indexes) {
            Set<Integer> shardIds = operations.get(index) instanceof Operation.OnMarket onMarket
                    ? Set.of(table.getShardId(onMarket.marketId()))
                    : table.shards().keySet();
            shardIds.forEach(shardId -> indexesByShardId
                    .computeIfAbsent(shardId, id -> new ArrayList<>())
                    .add(index));
        }
        return indexesByShardId;
    }

    private String describeMove(int index) {
        Operation operation = operations.get(index);
        return "market '" + ((Operation.OnMarket) operation).marketId() + "' is moving or has moved to another shard";
    }

    /** Returns the indexes from the first operation that a move has held up, or none if all were applied. */
    private CompletableFuture<List<Integer>> sendOperations(int shardId, List<Integer> indexes) {
        return readMarketStates(shardId, indexes).thenCompose(hasStates -> {
            if (!hasStates) {
                return CompletableFuture.completedFuture(indexes);
            }
            origin.checkNotAbandoned();
            CompletableFuture<Integer> appliedCount = CompletableFuture.completedFuture(0);
            int requestedCount = 0;
            for (Batch batch : splitIntoBatches(indexes)) {
                int offset = requestedCount;
                appliedCount = appliedCount.thenCompose(count -> count < offset
                        ? CompletableFuture.completedFuture(count)
                        : sendBatch(shardId, batch).thenApply(newCount -> offset + newCount));
                requestedCount += batch.indexes().size();
            }
            return appliedCount.thenApply(count -> indexes.subList(count, indexes.size()));
        });
    }

    /** Reads the versions and the upload time that the operations still lack. Returns false if a market has left the shard. */
    private CompletableFuture<Boolean> readMarketStates(int shardId, List<Integer> indexes) {
        List<String> marketIds = indexes.stream()
                .map(operations::get)
                .filter(operation -> needsVersion(operation) || needsUploadTime(operation))
                .map(operation -> ((Operation.OnMarket) operation).marketId())
                .filter(marketId -> !statesByMarketId.containsKey(marketId))
                .distinct()
                .toList();
        if (marketIds.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        GetVersionsRequest request = GetVersionsRequest.newBuilder()
                .setShardId(shardId)
                .addAllMarketIds(marketIds)
                .build();
        return origin.readVersion(
                        ageMillis -> callLeader(
                                shardId,
                                ChangeServiceGrpc.getGetVersionsMethod(),
                                request.toBuilder().setAgeMillis(ageMillis).build()),
                        GetVersionsResponse::getHandlingMillis)
                .thenApply(response -> {
                    if (!response.getMarketMoved()) {
                        Set<String> changedIds = Set.copyOf(response.getChangedMarketIdsList());
                        // A market that the call itself adds starts at version 0.
                        marketIds.forEach(id -> statesByMarketId.put(
                                id,
                                new MarketState(
                                        response.getVersionsByMarketIdOrDefault(id, 0),
                                        response.getUploadMillis(),
                                        changedIds.contains(id))));
                    }
                    return !response.getMarketMoved();
                });
    }

    /** Limits within the rating need none because they lift nothing, and publications because they have issue times. */
    private boolean needsVersion(Operation operation) {
        return !header.hasSeenVersion()
                && (operation instanceof Operation.SetMargin
                        || operation instanceof Operation.EndMetering
                        || (operation instanceof Operation.AddLimit limit && limit.aboveRating() && !limit.replace())
                        || operation instanceof Operation.NetworkChange
                        || operation instanceof Operation.EnrolDevices
                        || operation instanceof Operation.ChangeDevice
                        || operation instanceof Operation.RemoveDevices);
    }

    private static boolean needsUploadTime(Operation operation) {
        return operation instanceof Operation.Publication publication
                && publication.issuedMillis() == Operation.Publication.UPLOAD_TIME;
    }

    private List<Batch> splitIntoBatches(List<Integer> indexes) {
        List<Batch> batches = new ArrayList<>();
        int byteCount = 0;
        for (int index : indexes) {
            OperationProto.Operation message = encodeOperation(index);
            if (batches.isEmpty() || byteCount + message.getSerializedSize() > TARGET_REQUEST_BYTES) {
                batches.add(new Batch(new ArrayList<>(), new ArrayList<>()));
                byteCount = 0;
            }
            batches.get(batches.size() - 1).indexes().add(index);
            batches.get(batches.size() - 1).messages().add(message);
            byteCount += message.getSerializedSize();
        }
        return batches;
    }

    OperationProto.Operation encodeOperation(int index) {
        Operation operation = operations.get(index);
        OperationProto.Operation message = OperationCodec.encode(operation);
        ChangeHeader.Builder operationHeader = header.toBuilder().setIndex(marketPositions[index]);
        MarketState state = statesByMarketId.get(message.getMarketId());
        if (state != null && needsVersion(operation)) {
            operationHeader.setSeenVersion(state.version());
            if (operation instanceof Operation.SwitchStep) {
                // The step does not name its switch, so a version that the caller has not seen must not select one.
                operationHeader.setIsVersionImplicit(true);
            }
        } else if (state != null && needsUploadTime(operation)) {
            operationHeader.setUploadMillis(state.uploadMillis());
            if (state.hasChanged() && !header.hasSeenVersion()) {
                // The upload time follows a change that may have begun after this call.
                operationHeader.setSeenVersion(state.version()).setIsVersionImplicit(true);
            }
        }
        return message.toBuilder().setHeader(operationHeader).build();
    }

    /** Returns how many operations were applied before one whose market has left the shard. */
    private CompletableFuture<Integer> sendBatch(int shardId, Batch batch) {
        ApplyOperationsRequest request = ApplyOperationsRequest.newBuilder()
                .setShardId(shardId)
                .setIsLoad(isLoad)
                .addAllOperations(batch.messages())
                .build();
        InputBounds.checkRange(
                "encoded size of an operation in bytes", request.getSerializedSize(), 0, WireLimits.MAX_REQUEST_BYTES);
        return callLeader(shardId, OperationServiceGrpc.getApplyOperationsMethod(), request)
                .thenCompose(response -> {
                    collectOutdated(batch, response.getOutdatedList());
                    int appliedCount = response.getAppliedCount();
                    int size = batch.indexes().size();
                    if (response.getTruncated()) {
                        Batch remainder = new Batch(
                                batch.indexes().subList(appliedCount, size),
                                batch.messages().subList(appliedCount, size));
                        return sendBatch(shardId, remainder).thenApply(count -> appliedCount + count);
                    }
                    if (response.getSuperseded()) {
                        throw new ClientException(ClientException.Kind.SUPERSEDED, response.getError());
                    }
                    if (response.getForbidden()) {
                        throw new ClientException(ClientException.Kind.PERMISSION_DENIED, response.getError());
                    }
                    if (response.getNotFound()) {
                        throw new ClientException(ClientException.Kind.NOT_FOUND, response.getError());
                    }
                    if (appliedCount < size && !response.getMarketMoved()) {
                        throw new InvalidInputException(response.getError());
                    }
                    return CompletableFuture.completedFuture(appliedCount);
                });
    }

    private void collectOutdated(Batch batch, List<OutdatedValues> outdated) {
        for (OutdatedValues values : outdated) {
            int index = batch.indexes().get(values.getOperationIndex());
            Set<Long> startsMillis = Set.copyOf(values.getStartsMillisList());
            outdatedByIndex.put(
                    index, ((Operation.Publication) operations.get(index)).selectPeriods(startsMillis::contains));
        }
    }

    private <Q, R> CompletableFuture<R> callLeader(int shardId, MethodDescriptor<Q, R> method, Q request) {
        return routing.callLeader(shardId, new UnaryRequest<>(token, method, request));
    }
}
