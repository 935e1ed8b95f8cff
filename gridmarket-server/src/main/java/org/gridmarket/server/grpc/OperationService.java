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
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.change.ChangeTickets;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.BeginChangeRequest;
import org.gridmarket.protocol.v1.ChangeTicket;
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
    private final Executor admissionExecutor;

    OperationService(ShardHost host, EnrolmentGuard guard, Executor admissionExecutor) {
        this.admissionExecutor = admissionExecutor;
        this.host = host;
        this.guard = guard;
    }

    @Override
    public void beginChange(BeginChangeRequest request, StreamObserver<ChangeTicket> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireOperator();
            return issueTicket(host.requireLeader(request.getShardId()), request.getAgeMillis());
        });
    }

    @Override
    public void applyOperations(ApplyOperationsRequest request, StreamObserver<ApplyOperationsResponse> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireOperator();
            if (request.getOperationsList().stream().anyMatch(OperationProto.Operation::hasConfigure)) {
                throw new InvalidInputException(
                        "a shard takes its parameters from the control state; call SetParameters");
            }
            ShardLeader leader = host.requireLeader(request.getShardId());
            List<String> deviceIds = request.getOperationsList().stream()
                    .flatMap(OperationService::streamEnrolledIds)
                    .toList();
            List<String> homeIds = request.getOperationsList().stream()
                    .flatMap(OperationService::streamHomeIds)
                    .distinct()
                    .toList();
            Executor executor =
                    MemoryAdmission.needsState(request.getOperationsList()) ? admissionExecutor : Runnable::run;
            return obtainTicket(leader)
                    .thenCompose(ticket -> guard.runExclusively(
                            request.getShardId(),
                            deviceIds,
                            homeIds,
                            locations -> CompletableFuture.completedFuture(request.getOperationsList())
                                    .thenComposeAsync(
                                            operations -> applyUpToDuplicate(leader, ticket, operations, locations),
                                            executor)));
        });
    }

    private CompletableFuture<ChangeTicket> obtainTicket(ShardLeader leader) {
        ChangeTicket ticket = ChangeTickets.findCurrent();
        Context call = Context.current();
        return ticket != null
                ? CompletableFuture.completedFuture(ticket)
                : issueTicket(leader, 0).whenComplete((issued, failure) -> ChangeTickets.checkNotCancelled(call));
    }

    private CompletableFuture<ChangeTicket> issueTicket(ShardLeader leader, long ageMillis) {
        ChangeTicket.Builder ticket = host.startTicket(ageMillis);
        return offerBatch(
                        leader, OperationBatch.newBuilder().setIssuesOrder(true).build())
                .thenApply(
                        response -> ticket.setOrder(response.getIssuedOrder()).build());
    }

    private CompletableFuture<ApplyOperationsResponse> applyUpToDuplicate(
            ShardLeader leader,
            ChangeTicket ticket,
            List<OperationProto.Operation> operations,
            EnrolmentGuard.Locations locations) {
        OperationBatch.Builder batch = OperationBatch.newBuilder().setTicket(ticket);
        MemoryAdmission admission = new MemoryAdmission(leader, host, operations);
        OperationBudget budget = new OperationBudget(leader.getState().getParameters());
        for (OperationProto.Operation operation : operations) {
            if (!budget.tryAdd(operation, admission.countLimits(operation.getMarketId()))) {
                break;
            }
            Optional<String> error = findDuplicate(leader, operation, locations)
                    .or(() -> findDuplicateStart(operation))
                    .or(() -> admission.findRefusal(batch.getOperationsCount(), operation));
            if (error.isPresent()) {
                return offerBatch(leader, batch.build())
                        .thenApply(response -> response.getError().isEmpty()
                                ? response.toBuilder().setError(error.get()).build()
                                : response);
            }
            batch.addOperations(addDefaults(operation).toByteString());
        }
        return offerBatch(leader, batch.build()).thenApply(response -> markIfTruncated(response, operations.size()));
    }

    /** A repeat gets the stored count of the first attempt, whose batch may have been shorter than its own. */
    private static ApplyOperationsResponse markIfTruncated(ApplyOperationsResponse response, int operationCount) {
        return response.getAppliedCount() < operationCount
                        && response.getError().isEmpty()
                ? response.toBuilder()
                        .setTruncated(true)
                        // Clients of earlier releases send the remainder only for this flag.
                        .setMarketMoved(true)
                        .setError("the request would stall the shard; send the operations from index "
                                + response.getAppliedCount() + " in a new request")
                        .build()
                : response;
    }

    /** Returns the error for a device or home of {@code operation} that another shard holds. */
    private static Optional<String> findDuplicate(
            ShardLeader leader, OperationProto.Operation operation, EnrolmentGuard.Locations locations) {
        String feederId = operation.getMarketId();
        // An id on the operation's own feeder is no duplicate: that feeder has moved, which the shard reports.
        for (String deviceId : streamEnrolledIds(operation).toList()) {
            String otherId = locations.feederIdsByDeviceId().getOrDefault(deviceId, feederId);
            if (!otherId.equals(feederId)) {
                return Optional.of(Operation.EnrolDevices.describeDuplicate("device", deviceId, otherId));
            }
        }
        for (String homeId : streamHomeIds(operation).toList()) {
            String otherId = locations.feederIdsByHomeId().getOrDefault(homeId, feederId);
            if (!otherId.equals(feederId) && !hasHome(leader, feederId, homeId)) {
                return Optional.of(Operation.EnrolDevices.describeDuplicate("home", homeId, otherId));
            }
        }
        return Optional.empty();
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

    /** Stored data of earlier releases may have a home on this feeder and on another. */
    private static boolean hasHome(ShardLeader leader, String feederId, String homeId) {
        return leader.getState()
                .query(view -> view.queries().findHomeFeederIds(List.of(homeId)).values().stream()
                        .anyMatch(feederIds -> feederIds.contains(feederId)));
    }

    private static CompletableFuture<ApplyOperationsResponse> offerBatch(ShardLeader leader, OperationBatch batch) {
        CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
        if (!leader.offerOperations(batch, result)) {
            throw Statuses.createOverload(
                    "the operation queue of shard " + leader.getReplica().getShardId() + " is full");
        }
        return result;
    }

    /** In the log, a limit without {@code replace} is one of 0.1.0, which replaces. */
    private static OperationProto.Operation addDefaults(OperationProto.Operation operation) {
        if (!operation.hasSetLimit()) {
            return operation;
        }
        OperationProto.SetLimit limit = operation.getSetLimit();
        return operation.toBuilder()
                .setSetLimit(limit.toBuilder().setReplace(limit.getReplace()))
                .build();
    }

    private static Stream<String> streamEnrolledIds(OperationProto.Operation operation) {
        return operation.getEnrolDevices().getDevicesList().stream().map(device -> device.getId());
    }

    private static Stream<String> streamHomeIds(OperationProto.Operation operation) {
        return operation.getEnrolDevices().getDevicesList().stream().map(device -> device.getHomeId());
    }
}
