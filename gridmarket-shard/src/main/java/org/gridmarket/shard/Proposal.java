package org.gridmarket.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.LogEntry;

/** An entry in flight, with a future for each of its batches. */
public final class Proposal {
    final Sequencer sequencer;
    final LogEntry entry;
    final int commandCount;
    final List<CommandQueue.Submission> submissions;
    private final List<CompletableFuture<ApplyOperationsResponse>> operationResults;

    Proposal(
            Sequencer sequencer,
            LogEntry entry,
            List<CompletableFuture<ApplyOperationsResponse>> operationResults,
            List<CommandQueue.Submission> submissions) {
        this.sequencer = sequencer;
        this.entry = entry;
        this.commandCount = submissions.stream()
                .mapToInt(CommandQueue.Submission::commandCount)
                .sum();
        this.operationResults = operationResults;
        this.submissions = submissions;
    }

    void complete(EntryOutcome outcome) {
        sequencer.onApplied(this, outcome);
        for (int index = 0; index < operationResults.size(); index++) {
            operationResults.get(index).complete(outcome.operationResults().get(index));
        }
        for (int index = 0; index < submissions.size(); index++) {
            submissions.get(index).outcome().complete(outcome.batchOutcomes().get(index));
        }
    }

    void fail(RuntimeException cause) {
        sequencer.onFailed(this);
        operationResults.forEach(result -> result.completeExceptionally(cause));
        submissions.forEach(submission -> submission.outcome().completeExceptionally(cause));
    }
}
