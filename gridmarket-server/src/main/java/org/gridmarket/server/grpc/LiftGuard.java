package org.gridmarket.server.grpc;

import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.SettingQueries;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.LimitEdit;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.shard.ShardLeader;

/**
 * Lets operations lift a restriction only with a token that the control shard has just confirmed. All others, such as deratings, need no
 * control shard.
 *
 * @param callerConfirmer completes once the token of the present call is confirmed
 */
public record LiftGuard(Supplier<CompletableFuture<?>> callerConfirmer) {
    /** For shards without a control shard. */
    public static final LiftGuard NONE = new LiftGuard(CompletableFuture::allOf);

    private static final long MEASUREMENT_TIMEOUT_MILLIS = 1000;

    /** Returns whether {@link #checkOperations} reads the shard's state, which an event loop must not wait for. */
    static boolean needsState(List<OperationProto.Operation> operations) {
        return operations.stream().anyMatch(LiftGuard::changesRestriction);
    }

    /** Returns the operations to execute. A measurement may show an overload, so it is marked instead of refused. */
    CompletableFuture<List<OperationProto.Operation>> checkOperations(
            ShardLeader leader, List<OperationProto.Operation> operations) {
        boolean liftsRestriction =
                operations.stream().anyMatch(operation -> operation.hasSetBaseLoad() || operation.hasPublishSupply())
                        || operations.stream()
                                .filter(LiftGuard::changesRestriction)
                                .anyMatch(operation ->
                                        leader.getState().query(view -> liftsRestriction(operation, view.queries())));
        if (liftsRestriction) {
            return callerConfirmer.get().thenApply(confirmed -> operations);
        }
        if (operations.stream().noneMatch(OperationProto.Operation::hasReportMeasurement)) {
            return CompletableFuture.completedFuture(operations);
        }
        return callerConfirmer
                .get()
                .thenApply(confirmed -> operations)
                .orTimeout(MEASUREMENT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> Status.fromThrowable(failure).getCode() == Status.Code.UNAUTHENTICATED
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(operations.stream()
                                .map(LiftGuard::markUnconfirmed)
                                .toList()));
    }

    private static OperationProto.Operation markUnconfirmed(OperationProto.Operation operation) {
        return operation.hasReportMeasurement()
                ? operation.toBuilder()
                        .setReportMeasurement(
                                operation.getReportMeasurement().toBuilder().setIsUnconfirmed(true))
                        .build()
                : operation;
    }

    private static boolean changesRestriction(OperationProto.Operation operation) {
        return operation.hasAddLimit()
                || operation.hasRemoveLimit()
                || operation.hasSetLimit()
                || operation.hasSetRating()
                || operation.hasRetireMarket()
                || operation.hasConfirmSwitch()
                || operation.hasAbandonSwitch()
                || operation.hasChangeDevice()
                || operation.hasEndMetering()
                || operation.hasSetMargin();
    }

    private static boolean liftsRestriction(OperationProto.Operation message, ShardQueries queries) {
        if (message.hasRemoveLimit()
                || message.hasEndMetering()
                || message.hasRetireMarket()
                || message.hasConfirmSwitch()
                || message.hasAbandonSwitch()
                || message.getAddLimit().getReplace()) {
            return true;
        }
        if (!queries.hasMarket(message.getMarketId())) {
            return false;
        }
        SettingQueries settings = queries.getSettings(message.getMarketId());
        Operation operation;
        try {
            operation = OperationCodec.decode(message);
        } catch (InvalidInputException invalid) {
            // The shard refuses it, and reports its index in the batch.
            return false;
        }
        if (operation instanceof Operation.SetMargin margin) {
            return margin.marginWatts() < settings.getMarginWatts();
        }
        if (operation instanceof Operation.ChangeDevice change) {
            DeviceDetail detail = queries.findDeviceWithoutOrders(change.deviceId());
            return detail != null && detail.device().hasLowerRatingThan(change.applyTo(detail.device()));
        }
        NetworkNode node = settings.getNode();
        if (operation instanceof Operation.SetRating rating) {
            return rating.raisesRatingOf(node);
        }
        LimitEdit edit = ((Operation.LimitChange) operation).toEdit();
        List<ScheduledLimit> replaced = settings.listLimits(edit::replaces);
        return edit.limits().stream()
                .anyMatch(limit -> limit.watts() == ScheduledLimit.NORMAL
                        || limit.watts() > node.getRatingWatts(limit.direction())
                        || replaced.stream()
                                .anyMatch(stored -> stored.overlaps(limit) && stored.watts() < limit.watts()));
    }
}
