package org.gridmarket.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchReader;
import org.gridmarket.protocol.access.CommandRights;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.shard.handoff.ShardHandoff;
import org.gridmarket.shard.history.RecordBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes, authorizes and executes the commands of a log entry. This is the only place where a server decodes them. */
final class BatchExecutor {
    /** One batch of the entry, of which the first {@code decodedCount} commands have been decoded. */
    private static final class Batch {
        final CommandRights rights;
        final @Nullable String requiredOwner;
        final CommandBatchReader reader;

        /** The messages of the malformed commands. */
        final Map<Integer, String> errorsByIndex = new HashMap<>();

        int decodedCount;

        Batch(ScopedCommandBatch batch) {
            rights = new CommandRights(
                    new DeviceScope(batch.getDeviceIdPrefixesList(), batch.getAggregatorId()),
                    batch.getForbiddenLevels());
            requiredOwner = rights.scope().findRequiredOwner();
            reader = new CommandBatchReader(batch.getCommands());
        }
    }

    private final MarketShard markets;
    private final ShardHandoff handoff;
    private final FailedInputFilter guard;
    private final RecordBuffer records;
    private final ShardObserver observer;

    /** The next well-formed commands, in order. A whole entry's would leave the cache before their turn. */
    private final List<Command> window = new ArrayList<>();

    private int nextCommandIndex;

    private final List<UndecidedCommand> rejections = new ArrayList<>();
    private final List<BatchOutcome.Repeat> repeats = new ArrayList<>();

    BatchExecutor(
            MarketShard markets,
            ShardHandoff handoff,
            FailedInputFilter guard,
            RecordBuffer records,
            ShardObserver observer) {
        this.markets = markets;
        this.handoff = handoff;
        this.guard = guard;
        this.records = records;
        this.observer = observer;
    }

    List<BatchOutcome> execute(List<ScopedCommandBatch> encodedBatches) {
        Queue<Batch> batches = new ArrayDeque<>(encodedBatches.size());
        for (ScopedCommandBatch batch : encodedBatches) {
            batches.add(new Batch(batch));
        }
        List<BatchOutcome> outcomes = new ArrayList<>(batches.size());
        for (; !batches.isEmpty(); batches.remove()) {
            outcomes.add(executeFirstBatch(batches));
        }
        return outcomes;
    }

    private BatchOutcome executeFirstBatch(Queue<Batch> batches) {
        Batch batch = batches.element();
        rejections.clear();
        repeats.clear();
        long startPosition = records.getEndPosition();
        int count = batch.reader.getCount();
        for (int index = 0; index < count; index++) {
            if (index == batch.decodedCount) {
                loadWindow(batches);
            }
            String error = batch.errorsByIndex.isEmpty() ? null : batch.errorsByIndex.get(index);
            if (error == null) {
                admitCommand(index, window.get(nextCommandIndex++), batch.rights);
            } else {
                reject(index, UndecidedCommand.newBuilder().setMalformed(error));
            }
        }
        return new BatchOutcome(
                count, startPosition, records.getEndPosition(), List.copyOf(rejections), List.copyOf(repeats));
    }

    /** Decodes and prefetches the next commands. A batch often has only a few, so a window spans batches. */
    private void loadWindow(Queue<Batch> batches) {
        window.clear();
        nextCommandIndex = 0;
        for (Iterator<Batch> remaining = batches.iterator(); remaining.hasNext() && !isWindowFull(); ) {
            Batch batch = remaining.next();
            for (; batch.decodedCount < batch.reader.getCount() && !isWindowFull(); batch.decodedCount++) {
                try {
                    window.add(batch.reader.readNext(batch.requiredOwner));
                } catch (InvalidInputException exception) {
                    batch.errorsByIndex.put(batch.decodedCount, String.valueOf(exception.getMessage()));
                }
            }
        }
        markets.prefetch(window);
    }

    private boolean isWindowFull() {
        return window.size() == MarketShard.PREFETCH_WINDOW_SIZE;
    }

    private void admitCommand(int index, Command command, CommandRights rights) {
        if (!rights.permits(command)) {
            reject(index, UndecidedCommand.newBuilder().setForbidden(true));
        } else if (guard.admitNext(command, BatchExecutor::computeFingerprint)) {
            executeCommand(index, command);
        } else {
            reject(index, UndecidedCommand.newBuilder().setMalformed(FailedInputFilter.QUARANTINE_MESSAGE));
        }
    }

    private void executeCommand(int index, Command command) {
        CommandOutcome outcome = markets.execute(command);
        observer.onCommand(command, outcome);
        if (outcome instanceof CommandOutcome.Repeated repeated) {
            repeats.add(new BatchOutcome.Repeat(index, command, repeated.lastPosition()));
        } else if (outcome instanceof CommandOutcome.Forbidden) {
            reject(index, UndecidedCommand.newBuilder().setForbidden(true));
        } else if (outcome instanceof CommandOutcome.Gap gap) {
            reject(index, UndecidedCommand.newBuilder().setExpectedSequence(gap.expectedSequence()));
        } else if (outcome instanceof CommandOutcome.UnknownDevice && handoff.hasMovingMarkets()) {
            reject(index, UndecidedCommand.newBuilder().setMoving(true));
        } else if (outcome instanceof CommandOutcome.UnknownDevice) {
            reject(index, UndecidedCommand.newBuilder().setUnknownDevice(true));
        }
    }

    private void reject(int index, UndecidedCommand.Builder rejection) {
        rejections.add(rejection.setIndex(index).build());
    }

    private static long computeFingerprint(Command command) {
        long hash = Hashing.combine(Hashing.hashText(command.deviceId()), command.sequence());
        return Hashing.combine(hash, command.computeFingerprint());
    }
}
