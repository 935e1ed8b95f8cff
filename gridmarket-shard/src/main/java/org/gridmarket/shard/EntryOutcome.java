package org.gridmarket.shard;

import java.util.List;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.shard.history.RecordBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one log entry produced. The results are in the order of the entry's batches.
 *
 * @param records the new history records, valid until the next entry
 * @param stateHash the hash after this entry, if the entry is a checkpoint
 * @param tickNanos the real time that the tick took, which paces later entries and never enters the state
 * @param commandNanos the same for the commands
 * @param priceRoundNanos the same for the messages, and for the scans that follow the commands
 */
public record EntryOutcome(
        RecordBuffer records,
        List<MarketMessage> messages,
        List<ApplyOperationsResponse> operationResults,
        List<BatchOutcome> batchOutcomes,
        @Nullable StateHash stateHash,
        long tickNanos,
        long commandNanos,
        long priceRoundNanos) {

    public int getCommandCount() {
        return batchOutcomes.stream().mapToInt(BatchOutcome::commandCount).sum();
    }
}
