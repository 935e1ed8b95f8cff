package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Objects;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.change.ChangeLedger;
import org.gridmarket.protocol.change.ChangeSubjects;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.handoff.ShardHandoff;
import org.jspecify.annotations.Nullable;

/** Decodes and executes a batch of operations, at most once for each ticket and never after a later change. */
final class OperationExecutor {

    /** Each restore or forced recovery skips the orders that lost entries may have issued. */
    private static final int ORDER_BITS_PER_RECOVERY = 40;

    /** Higher counts come from the clock, and each skips only 2^32 orders, so that the orders fit in a long. */
    private static final int MAX_CONSECUTIVE_RECOVERY_COUNT = 2047;

    private static final String LOCKED_MESSAGE =
            "a relief trade has locked an order of a device that the operation removes";

    private static final String UNRECORDED_MESSAGE =
            "the row did not execute, because it could lift a restriction that has no change record from before the upgrade";

    private final MarketShard markets;
    private final ShardHandoff handoff;
    private final ChangeLedger changes;
    private final InputGuard guard;
    private final OutputCollector output;

    OperationExecutor(
            MarketShard markets, ShardHandoff handoff, ChangeLedger changes, InputGuard guard, OutputCollector output) {
        this.markets = markets;
        this.handoff = handoff;
        this.changes = changes;
        this.guard = guard;
        this.output = output;
    }

    private static long computeOrderFloor(int recoveryCount) {
        long consecutiveCount = Math.min(recoveryCount, MAX_CONSECUTIVE_RECOVERY_COUNT);
        return (consecutiveCount << ORDER_BITS_PER_RECOVERY) + ((recoveryCount - consecutiveCount) << Integer.SIZE);
    }

    ApplyOperationsResponse execute(OperationBatch batch, int recoveryCount) {
        if (batch.hasHandoffStep()) {
            applyHandoffStep(batch.getHandoffStep());
        }
        if (batch.getIssuesOrder()) {
            return ApplyOperationsResponse.newBuilder()
                    .setIssuedOrder(changes.issueOrder(computeOrderFloor(recoveryCount)))
                    .build();
        }
        ChangeRecord executed = batch.hasTicket() ? changes.findRecord(batch.getTicket()) : null;
        if (executed != null) {
            return ChangeLedger.parseResponse(executed);
        }
        ChangeRecord.Builder record = ChangeRecord.newBuilder().setTicket(batch.getTicket());
        ApplyOperationsResponse response = applyOperations(batch, record);
        // A deferral that has changed nothing is no result, so a retry with the same ticket may execute.
        boolean isDeferred =
                response.getAppliedCount() == 0 && response.getError().equals(LOCKED_MESSAGE);
        if (batch.hasTicket() && !isDeferred) {
            changes.addRecord(record.setResponse(response.toByteString()).build());
        }
        return response;
    }

    private ApplyOperationsResponse applyOperations(OperationBatch batch, ChangeRecord.Builder record) {
        ApplyOperationsResponse.Builder result = ApplyOperationsResponse.newBuilder();
        for (ByteString bytes : batch.getOperationsList()) {
            if (!guard.admitNext(bytes.asReadOnlyByteBuffer(), OutputCollector::hashBytes)) {
                return result.setError(InputGuard.QUARANTINE_MESSAGE).build();
            }
            try {
                OperationProto.Operation message = OperationProto.Operation.parseFrom(bytes);
                Operation operation = OperationCodec.decode(message);
                if (operation instanceof Operation.OnMarket onMarket && handoff.hasDeparted(onMarket.marketId())) {
                    return result.setMarketMoved(true)
                            .setError("market '" + onMarket.marketId() + "' has left this shard")
                            .build();
                }
                long slotMillis = markets.getQueries().getParameters().getSlotMillis();
                List<ChangeSubject> subjects = ChangeSubjects.listSubjects(message, slotMillis);
                // A row that equals the present value undoes no change.
                List<ChangeSubject> overwritten = batch.getTicket().getFromTimetable()
                        ? ChangeSubjects.listSubjects(
                                OperationCodec.encode(markets.getQueries().removeUnchangedValues(operation)),
                                slotMillis)
                        : subjects;
                String conflict = batch.hasTicket() ? findConflict(batch.getTicket(), overwritten) : null;
                List<ChangeSubject> unrecorded = batch.getTicket().getFromTimetable() && !overwritten.isEmpty()
                        ? changes.listUnrecordedParts(batch.getTicket(), listRelaxedSubjects(operation, slotMillis))
                        : List.of();
                if (conflict != null || !unrecorded.isEmpty()) {
                    return result.setSuperseded(true)
                            .setError(Objects.requireNonNullElse(conflict, UNRECORDED_MESSAGE))
                            .addAllChangedSubjects(changes.listChangedParts(batch.getTicket(), overwritten))
                            .addAllChangedSubjects(unrecorded)
                            .build();
                }
                if (!markets.apply(operation)) {
                    // As for a deferred command, the response to a move makes every client retry.
                    return result.setMarketMoved(true).setError(LOCKED_MESSAGE).build();
                }
                output.onOperation(operation, bytes);
                record.addAllSubjects(subjects);
            } catch (InvalidInputException | InvalidProtocolBufferException exception) {
                return result.setError(String.valueOf(exception.getMessage())).build();
            }
            result.setAppliedCount(result.getAppliedCount() + 1);
        }
        return result.build();
    }

    private List<ChangeSubject> listRelaxedSubjects(Operation operation, long slotMillis) {
        return operation instanceof Operation.OnMarket change
                ? ChangeSubjects.listSubjects(markets.getQueries().getRelaxedPeriods(change), slotMillis)
                : List.of();
    }

    private @Nullable String findConflict(ChangeTicket ticket, List<ChangeSubject> subjects) {
        long nowMillis = markets.getQueries().getMarketMillis();
        // A half hour consists of whole slots.
        changes.removeEndedPeriods(subjects, nowMillis - nowMillis % BaseLoad.PERIOD_MILLIS);
        return changes.findConflict(ticket, subjects);
    }

    private void applyHandoffStep(HandoffStep step) {
        if (guard.admitNext()) {
            handoff.applyStep(step);
        } else {
            handoff.skipStep(step);
        }
    }
}
