package org.gridmarket.shard.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.FlowAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.network.BaseLoad;

/**
 * Merges the shards' entries into one order, and checks the limits after each.
 *
 * <p>The order is causal: an entry follows those that produced its messages, and a market arrives after it has left. Market time only orders the rest. Every
 * prefix is therefore a state that the cluster could have been in, whatever the skew between the shards' clocks.
 */
final class FlowMerger {
    private static final int QUEUED_STEPS_PER_SHARD = 32;
    private static final FlowStep END = new FlowStep();

    /** The time that markets get, after a recovery, to curtail the fills whose headroom is gone. */
    private static final long RECONCILIATION_MILLIS = 60_000;

    private final Violations violations;
    private final FlowAudit flows;
    private final MoveAudit moves;
    private final PendingAudit pendingChanges;
    private final Map<Integer, Input> inputsByShardId = new HashMap<>();
    private final TreeSet<Input> inputsByTime =
            new TreeSet<>(Comparator.<Input>comparingLong(input -> input.nextStep.marketMillis)
                    .thenComparingInt(input -> input.shardId));

    /** The steps of one shard, which that shard's thread supplies. */
    static final class Input {
        private final int shardId;
        private final BlockingQueue<FlowStep> steps = new ArrayBlockingQueue<>(QUEUED_STEPS_PER_SHARD);
        private FlowStep nextStep = END;
        private long mergedIndex;
        private volatile long logStartMillis;
        private volatile long reconciledMillis;
        private volatile boolean backup;

        private Input(int shardId) {
            this.shardId = shardId;
        }

        /** Declares, before the first step, the market time at which the retained log starts. */
        void setLogStartMillis(long marketMillis) {
            logStartMillis = marketMillis;
        }

        /** Declares, before the first step, the market time at which the shard last lost committed entries, or 0. */
        void setRecoveryMillis(long marketMillis) {
            reconciledMillis = marketMillis == 0 ? 0 : marketMillis + RECONCILIATION_MILLIS;
        }

        /** Declares, before the first step, whether the log is a backup's, which may end while other shards go on. */
        void setBackup(boolean backup) {
            this.backup = backup;
        }

        void add(FlowStep step) {
            try {
                steps.put(step);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new CancellationException("the audit was cancelled");
            }
        }

        void end() {
            add(END);
        }
    }

    FlowMerger(List<Integer> shardIds, Violations violations) {
        this.violations = violations;
        this.flows = new FlowAudit(violations);
        this.moves = new MoveAudit(violations);
        this.pendingChanges = new PendingAudit(violations);
        shardIds.forEach(shardId -> inputsByShardId.put(shardId, new Input(shardId)));
    }

    Input getInput(int shardId) {
        return Objects.requireNonNull(inputsByShardId.get(shardId));
    }

    boolean hasBackup() {
        return inputsByShardId.values().stream().anyMatch(input -> input.backup);
    }

    /** Consumes every input to its end. Returns the market time from which all logs are retained, or 0 if all are whole. */
    long mergeAll() {
        inputsByShardId.values().forEach(this::takeNextStep);
        long logStartMillis = inputsByShardId.values().stream()
                .mapToLong(input -> Math.max(input.logStartMillis, input.reconciledMillis))
                .max()
                .orElse(0);
        long fromMillis =
                (logStartMillis + BaseLoad.PERIOD_MILLIS - 1) / BaseLoad.PERIOD_MILLIS * BaseLoad.PERIOD_MILLIS;
        long latestMillis = 0;
        while (!inputsByTime.isEmpty() && !hasPassedBackup()) {
            flows.closeSlots(inputsByTime.first().nextStep.marketMillis);
            Input input = removeNextInput();
            FlowStep step = input.nextStep;
            step.applyTo(moves, input.shardId);
            step.applyTo(flows, fromMillis);
            latestMillis = Math.max(latestMillis, step.marketMillis);
            for (String marketId : step.effectiveMarketIds) {
                flows.markEffective(marketId, latestMillis);
            }
            for (MeasuredReduction reduction : step.reductions) {
                flows.acceptReduction(reduction, latestMillis);
            }
            if (step.marketMillis >= fromMillis) {
                flows.checkCommit();
            }
            if (step.pendingSample != null) {
                pendingChanges.acceptSample(input.shardId, step.pendingSample);
            }
            input.mergedIndex = step.index;
            takeNextStep(input);
        }
        flows.finish();
        while (!inputsByTime.isEmpty()) {
            takeNextStep(Objects.requireNonNull(inputsByTime.pollFirst()));
        }
        return fromMillis;
    }

    /** Returns whether an entry depends on one after the end of a backup, so that no later state of the cluster is known. */
    private boolean hasPassedBackup() {
        return inputsByTime.size() < inputsByShardId.size()
                && inputsByTime.stream().anyMatch(this::needsEntryAfterBackup);
    }

    private boolean needsEntryAfterBackup(Input input) {
        return input.nextStep.sourceIndexesByShardId.entrySet().stream().anyMatch(source -> {
            Input sourceInput = inputsByShardId.get(source.getKey());
            return sourceInput != null
                    && sourceInput.backup
                    && sourceInput.nextStep == END
                    && sourceInput.mergedIndex < source.getValue()
                    && input.nextStep.marketMillis >= sourceInput.reconciledMillis;
        });
    }

    private Input removeNextInput() {
        Input input =
                inputsByTime.stream().filter(this::areSourcesMerged).findFirst().orElseGet(this::reportLostSource);
        inputsByTime.remove(input);
        return input;
    }

    private boolean areSourcesMerged(Input input) {
        if (input.nextStep.hasRepair()) {
            // It replaces a lost departure, and its messages may follow the arrival that waits for it.
            return true;
        }
        if (!input.nextStep.streamArrivingMoves().allMatch(moves::isInTransit)) {
            return false;
        }
        return input.nextStep.sourceIndexesByShardId.entrySet().stream().allMatch(source -> {
            Input sourceInput = inputsByShardId.get(source.getKey());
            return sourceInput != null
                    && (sourceInput.mergedIndex >= source.getValue()
                            || input.nextStep.marketMillis < sourceInput.reconciledMillis);
        });
    }

    private Input reportLostSource() {
        Input input = inputsByTime.first();
        violations.add(
                Check.REPLICA_LOGS,
                "entry " + input.nextStep.index + " of shard " + input.shardId
                        + " holds messages or markets from an entry that is in no log; its sources by shard are "
                        + input.nextStep.sourceIndexesByShardId);
        return input;
    }

    private void takeNextStep(Input input) {
        input.nextStep = Uninterruptibles.takeUninterruptibly(input.steps);
        if (input.nextStep != END) {
            inputsByTime.add(input);
        }
    }
}
