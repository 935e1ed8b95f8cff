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
import java.util.function.ToLongFunction;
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

    /** The longest time after a recovery in which messages may come from lost entries. */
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
        private boolean isReconciled;
        private volatile long recoveryMillis;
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
            recoveryMillis = marketMillis;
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

    /**
     * Consumes every input to its end. After a recovery, the limits are checked from the second in which every market has reconciled.
     *
     * @return the market time from which all logs are retained and every recovery should have ended, or 0 if all logs are whole
     */
    long mergeAll() {
        inputsByShardId.values().forEach(this::takeNextStep);
        long fromMillis = roundUpToPeriod(findLatestMillis(input -> input.logStartMillis));
        long recoveryMillis = findLatestMillis(input -> input.recoveryMillis);
        long reconciledMillis = roundUpToPeriod(findLatestMillis(input -> input.reconciledMillis));
        long checkedFromMillis = reconciledMillis;
        flows.setCheckedFromMillis(checkedFromMillis);
        long latestMillis = 0;
        while (!inputsByTime.isEmpty() && !hasPassedBackup()) {
            flows.closeSlots(inputsByTime.first().nextStep.marketMillis);
            Input input = removeNextInput();
            FlowStep step = input.nextStep;
            step.applyTo(moves, input.shardId);
            step.applyTo(flows, fromMillis, recoveryMillis);
            latestMillis = Math.max(latestMillis, step.marketMillis);
            for (String marketId : step.effectiveMarketIds) {
                flows.markEffective(marketId, latestMillis);
            }
            for (MeasuredReduction reduction : step.reductions) {
                flows.acceptReduction(reduction, latestMillis);
            }
            input.isReconciled = !step.isRecovering && step.marketMillis >= input.recoveryMillis;
            if (latestMillis < checkedFromMillis && checkedFromMillis == reconciledMillis && isReconciled()) {
                checkedFromMillis = FlowAudit.toCurtailmentStartMillis(latestMillis);
                flows.setCheckedFromMillis(checkedFromMillis);
            }
            if (step.marketMillis >= Math.max(fromMillis, checkedFromMillis)) {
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
        return Math.max(fromMillis, reconciledMillis);
    }

    private long findLatestMillis(ToLongFunction<Input> getMillis) {
        return inputsByShardId.values().stream().mapToLong(getMillis).max().orElse(0);
    }

    private static long roundUpToPeriod(long millis) {
        return (millis + BaseLoad.PERIOD_MILLIS - 1) / BaseLoad.PERIOD_MILLIS * BaseLoad.PERIOD_MILLIS;
    }

    /** A market whose arrival was lost begins its recovery only once it is reinstated. */
    private boolean isReconciled() {
        return inputsByShardId.values().stream().allMatch(input -> input.isReconciled) && !moves.hasUnownedMarket();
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
