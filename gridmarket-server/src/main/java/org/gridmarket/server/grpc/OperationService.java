package org.gridmarket.server.grpc;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.BeginChangeRequest;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.OperationServiceGrpc;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.rpc.Statuses;

/** Passes an operator's operations to a shard's log. */
final class OperationService extends OperationServiceGrpc.OperationServiceImplBase {
    private final ShardHost host;
    private final EnrolmentGuard guard;
    private final LiftGuard liftGuard;
    private final Executor admissionExecutor;

    OperationService(ShardHost host, EnrolmentGuard guard, LiftGuard liftGuard, Executor admissionExecutor) {
        this.liftGuard = liftGuard;
        this.admissionExecutor = admissionExecutor;
        this.host = host;
        this.guard = guard;
    }

    @Override
    public void beginChange(BeginChangeRequest request, StreamObserver<BeginChangeRequest> observer) {
        observer.onError(Statuses.toStatusException(new InvalidInputException(ChangeHeaders.NO_TICKETS_MESSAGE)));
    }

    @Override
    public void applyOperations(ApplyOperationsRequest request, StreamObserver<ApplyOperationsResponse> observer) {
        Statuses.respond(observer, () -> {
            Caller caller = Caller.getCurrent();
            OperationAccess.checkOperations(caller, request.getOperationsList());
            if (request.getOperationsList().stream().anyMatch(OperationProto.Operation::hasConfigure)) {
                throw new InvalidInputException(
                        "a shard takes its parameters from the control state; call SetParameters");
            }
            if (request.getOperationsList().stream()
                    .anyMatch(operation ->
                            operation.hasSetLimit() && operation.getSetLimit().getRowNumber() < 1)) {
                throw new InvalidInputException("SetLimit is for the numbered rows of a scenario; send AddLimit, which"
                        + " supersedes no other limit, and RemoveLimit with the id of a limit to lift it");
            }
            ShardLeader leader = host.requireLeader(request.getShardId());
            EnrolmentCheck enrolments = new EnrolmentCheck(leader, caller, request.getOperationsList());
            Executor executor =
                    MemoryAdmission.needsState(request.getOperationsList()) ? admissionExecutor : Runnable::run;
            Executor liftExecutor = Context.currentContextExecutor(
                    LiftGuard.needsState(request.getOperationsList()) ? admissionExecutor : Runnable::run);
            return CompletableFuture.completedFuture(request.getOperationsList())
                    .thenComposeAsync(operations -> liftGuard.checkOperations(leader, operations), liftExecutor)
                    .thenCompose(checked -> guard.runExclusively(
                            enrolments.createSearch(),
                            request.getIsLoad(),
                            locations -> CompletableFuture.completedFuture(request.getOperationsList())
                                    .thenComposeAsync(
                                            operations -> request.getDryRun()
                                                    ? CompletableFuture.completedFuture(enrolments.runDry(
                                                            locations,
                                                            MemoryAdmission.countRemainingDevices(leader, host)))
                                                    : applyUpToDuplicate(
                                                            leader,
                                                            caller,
                                                            request.toBuilder()
                                                                    .clearOperations()
                                                                    .addAllOperations(checked)
                                                                    .build(),
                                                            enrolments,
                                                            locations),
                                            executor)));
        });
    }

    private CompletableFuture<ApplyOperationsResponse> applyUpToDuplicate(
            ShardLeader leader,
            Caller caller,
            ApplyOperationsRequest request,
            EnrolmentCheck enrolments,
            EnrolmentGuard.Locations locations) {
        enrolments.checkQuota(locations);
        MemoryAdmission admission = new MemoryAdmission(leader, host, request.getOperationsList());
        return CompletableFuture.completedFuture(admission)
                .thenCompose(unused -> applyAdmitted(caller, request, enrolments, locations, admission))
                .whenComplete((response, failure) -> admission.releaseReservation());
    }

    private static CompletableFuture<ApplyOperationsResponse> applyAdmitted(
            Caller caller,
            ApplyOperationsRequest request,
            EnrolmentCheck enrolments,
            EnrolmentGuard.Locations locations,
            MemoryAdmission admission) {
        ShardLeader leader = enrolments.leader();
        List<OperationProto.Operation> operations = request.getOperationsList();
        OperationBatch.Builder batch = OperationBatch.newBuilder().setIsLoad(request.getIsLoad());
        OperationBudget budget = new OperationBudget(leader.getState().getParameters());
        for (OperationProto.Operation operation : operations) {
            if (!budget.tryAdd(operation, admission.countLimits(operation.getMarketId()))) {
                break;
            }
            Optional<String> error = enrolments
                    .findDuplicate(operation, locations)
                    .or(() -> findDuplicateStart(operation))
                    .or(() -> admission.findRefusal(batch.getOperationsCount(), operation));
            if (error.isPresent()) {
                return offerBatch(leader, batch.build())
                        .thenApply(response -> response.getError().isEmpty()
                                ? response.toBuilder().setError(error.get()).build()
                                : response);
            }
            batch.addOperations(operation.toBuilder().clearHeader().build().toByteString())
                    .addHeaders(ChangeHeaders.addCaller(operation.getHeader(), caller));
        }
        return offerBatch(leader, batch.build()).thenApply(response -> markIfTruncated(response, operations.size()));
    }

    private static ApplyOperationsResponse markIfTruncated(ApplyOperationsResponse response, int operationCount) {
        return response.getAppliedCount() < operationCount
                        && response.getError().isEmpty()
                ? response.toBuilder()
                        .setTruncated(true)
                        .setError("the request would stall the shard; send the operations from index "
                                + response.getAppliedCount() + " in a new request")
                        .build()
                : response;
    }

    /** The engine lets the last value win, because the logs of earlier releases may hold such an operation. */
    private static Optional<String> findDuplicateStart(OperationProto.Operation operation) {
        Set<Long> startsMillis = new HashSet<>();
        return Stream.concat(
                        operation.getSetBaseLoad().getLoadsList().stream().map(OperationProto.BaseLoad::getStartMillis),
                        operation.getPublishSupply().getSlotsList().stream()
                                .map(OperationProto.SlotSupply::getStartMillis))
                .dropWhile(startsMillis::add)
                .findFirst()
                .map(startMillis -> "market '" + operation.getMarketId() + "': start "
                        + Instant.ofEpochMilli(startMillis) + " is listed twice");
    }

    private static CompletableFuture<ApplyOperationsResponse> offerBatch(ShardLeader leader, OperationBatch batch) {
        CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
        if (!leader.offerOperations(batch, result)) {
            throw Statuses.createOverload(
                    "the operation queue of shard " + leader.getReplica().getShardId() + " is full");
        }
        return result;
    }
}
