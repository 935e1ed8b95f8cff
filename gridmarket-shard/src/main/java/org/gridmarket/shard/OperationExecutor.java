package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeKind;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryConfirmation;
import org.gridmarket.shard.handoff.ShardHandoff;

/** Decodes and executes a batch of operations under the conditions of their headers, and records each change. */
final class OperationExecutor {
    private final MarketShard markets;
    private final ShardHandoff handoff;
    private final FailedInputFilter guard;
    private final OutputCollector output;

    OperationExecutor(MarketShard markets, ShardHandoff handoff, FailedInputFilter guard, OutputCollector output) {
        this.markets = markets;
        this.handoff = handoff;
        this.guard = guard;
        this.output = output;
    }

    ApplyOperationsResponse execute(OperationBatch batch) {
        if (batch.hasHandoffStep()) {
            applyHandoffStep(batch.getHandoffStep());
        }
        ApplyOperationsResponse.Builder result = ApplyOperationsResponse.newBuilder();
        for (int index = 0; index < batch.getOperationsCount(); index++) {
            ByteString bytes = batch.getOperations(index);
            if (!guard.admitNext(bytes.asReadOnlyByteBuffer(), OutputCollector::hashBytes)) {
                return result.setError(FailedInputFilter.QUARANTINE_MESSAGE).build();
            }
            try {
                Operation operation = OperationCodec.decode(OperationProto.Operation.parseFrom(bytes));
                ChangeHeader header =
                        index < batch.getHeadersCount() ? batch.getHeaders(index) : ChangeHeader.getDefaultInstance();
                if (!batch.getIsLoad() || !hasOpenMarket(operation)) {
                    executeOperation(operation, bytes, header, result);
                }
            } catch (InvalidInputException | InvalidProtocolBufferException exception) {
                result.setError(String.valueOf(exception.getMessage()));
            }
            if (!result.getError().isEmpty()) {
                break;
            }
            result.setAppliedCount(index + 1);
        }
        return result.build();
    }

    /** An open market has all that the load gives it, and operators may since have changed that. */
    private boolean hasOpenMarket(Operation operation) {
        return operation instanceof Operation.OnMarket onMarket
                && markets.getQueries().hasMarket(onMarket.marketId())
                && markets.getQueries().getSettings(onMarket.marketId()).isOpen();
    }

    private void executeOperation(
            Operation operation, ByteString bytes, ChangeHeader header, ApplyOperationsResponse.Builder result) {
        if (operation instanceof Operation.OnMarket onMarket && handoff.hasDeparted(onMarket.marketId())) {
            result.setMarketMoved(true).setError("market '" + onMarket.marketId() + "' has left this shard");
            return;
        }
        MarketChange change = MarketChange.find(operation, bytes, header, markets.getQueries());
        if (change == null) {
            markets.apply(operation);
            output.onOperation(operation, bytes);
            return;
        }
        List<Long> numbers = change.findFirstResult();
        if (numbers == null) {
            if (change.reportRefusal(result)) {
                return;
            }
            numbers = change.execute(markets, output);
        }
        if (operation instanceof Operation.Publication && !numbers.isEmpty()) {
            result.addOutdatedBuilder()
                    .setOperationIndex(result.getAppliedCount())
                    .addAllStartsMillis(numbers);
        }
    }

    private void applyHandoffStep(HandoffStep step) {
        if (!guard.admitNext()) {
            handoff.skipStep(step);
        } else if (step.hasConfirmation()) {
            confirmRecovery(step.getConfirmation());
        } else {
            handoff.applyStep(step);
        }
    }

    private void confirmRecovery(RecoveryConfirmation confirmation) {
        for (String marketId : markets.confirmRecovery(confirmation.getEpochsByMarketIdMap())) {
            ChangeRecord record = ChangeRecord.newBuilder()
                    .setMarketId(marketId)
                    .setCaller(confirmation.getCaller())
                    .setReason(confirmation.getReason())
                    .setAction(ChangeRecord.Action.CONFIRM_RECOVERY)
                    .setOldValue(ChangeValue.newBuilder()
                            .putNumbers("unconfirmedEpoch", confirmation.getEpochsByMarketIdOrThrow(marketId)))
                    .setNewValue(ChangeValue.newBuilder().putNumbers("unconfirmedEpoch", 0))
                    .build();
            markets.recordChange(
                    marketId,
                    new Change(ChangeKind.RECOVERY, List.of(), Change.NO_CALL_ID, 0, 0),
                    markets.getQueries().getSettings(marketId).getVersion(),
                    record.toByteArray(),
                    List.of());
        }
    }
}
