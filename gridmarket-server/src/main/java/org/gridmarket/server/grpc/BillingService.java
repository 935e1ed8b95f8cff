package org.gridmarket.server.grpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.v1.BillingServiceGrpc;
import org.gridmarket.protocol.v1.PlanChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesResponse;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.ShardView;
import org.gridmarket.shard.history.ChargeReader;
import org.gridmarket.shard.history.StatementReader;

/** Serves passes over a shard's history for invoices. It refuses a period that it cannot give whole. */
final class BillingService extends BillingServiceGrpc.BillingServiceImplBase {
    /** A page may exceed it by one statement block. */
    private static final int MAX_RESPONSE_BYTES = 512 << 10;

    private final QueryRunner runner;

    BillingService(QueryRunner runner) {
        this.runner = runner;
    }

    @Override
    public void planCharges(PlanChargesRequest request, StreamObserver<ReadChargesRequest> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            checkPermission(caller);
            ReadChargesRequest plan = leader.getState().query(view -> createPlan(request, view));
            checkRetention(leader.getState(), request);
            return plan;
        });
    }

    @Override
    public void readCharges(ReadChargesRequest request, StreamObserver<ReadChargesResponse> observer) {
        runner.runLinearizable(request.getPeriod().getShardId(), observer, (caller, leader) -> {
            checkPermission(caller);
            ShardState state = leader.getState();
            if (request.getEpochsHash() != state.getEpochs().hashCode()) {
                throw createExpiry("a restore or a forced recovery has interrupted the invoice; request it again");
            }
            InputBounds.checkRange(
                    "end_offset", request.getEndOffset(), 0, state.getHistory().getEndPosition());
            ReadChargesResponse page =
                    new ChargeReader(state.getHistory(), request, caller.getScope(), MAX_RESPONSE_BYTES).readPage();
            checkRetention(state, request.getPeriod());
            return page;
        });
    }

    static void checkPermission(Caller caller) {
        if (caller.canReadAllDevices()) {
            caller.require(Permission.BILLING);
        }
    }

    private static ReadChargesRequest createPlan(PlanChargesRequest period, ShardView view) {
        if (view.handoff().hasMovingMarkets()) {
            throw MovingMarkets.createFailure();
        }
        long slotMillis = view.queries().getParameters().getSlotMillis();
        checkBoundary("from", period.getFromMillis(), slotMillis);
        checkBoundary("to", period.getToMillis(), slotMillis);
        // A shard closes a slot in all its markets in the first log entry after the slot's end.
        long finalBeforeMillis = view.queries().getMarketMillis() / slotMillis * slotMillis;
        if (period.getToMillis() > finalBeforeMillis) {
            throw new InvalidInputException("the period is not final, so 'to' must be "
                    + Instant.ofEpochMilli(finalBeforeMillis) + " or earlier");
        }
        view.handoff()
                .getSettlementGaps()
                .describeGap(period.getFromMillis(), period.getToMillis())
                .ifPresent(gap -> {
                    throw createExpiry(gap);
                });
        ReadChargesRequest.Builder plan = ReadChargesRequest.newBuilder()
                .setPeriod(period)
                .setSlotMillis(slotMillis)
                .setEndOffset(view.historyPosition())
                .setEpochsHash(view.epochs().hashCode());
        for (String marketId : view.queries().listMarketIds()) {
            plan.putStartOffsetsByMarketId(
                    marketId,
                    view.handoff().getImportedMarkets().getArrival(marketId).getStartPosition());
        }
        return plan.build();
    }

    private static void checkBoundary(String name, long millis, long slotMillis) {
        InputBounds.checkTime(name, millis);
        if (millis % slotMillis != 0) {
            throw new InvalidInputException(name + " " + Instant.ofEpochMilli(millis) + " is not the start of a "
                    + TimeUnit.MILLISECONDS.toMinutes(slotMillis) + "-minute slot");
        }
    }

    private static void checkRetention(ShardState state, PlanChargesRequest period) throws IOException {
        long completeFromMillis = StatementReader.readCompleteFromMillis(
                state.getHistory(), state.getImportedMarkets().getMissingBeforeMillis());
        if (period.getFromMillis() < completeFromMillis) {
            throw createExpiry("the earlier charges are no longer retained, so 'from' must be "
                    + Instant.ofEpochMilli(completeFromMillis) + " or later");
        }
    }

    private static StatusRuntimeException createExpiry(String description) {
        return Status.OUT_OF_RANGE.withDescription(description).asRuntimeException();
    }
}
