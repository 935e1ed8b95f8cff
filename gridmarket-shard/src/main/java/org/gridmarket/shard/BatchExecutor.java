package org.gridmarket.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

/** Decodes, authorizes and executes the commands of a log entry. This is the only place where a server decodes them. */
final class BatchExecutor {
    /** {@code errorsByIndex} has the messages of the malformed commands, which {@code count} includes. */
    private record DecodedBatch(CommandRights rights, int count, Map<Integer, String> errorsByIndex) {}

    private final MarketShard markets;
    private final ShardHandoff handoff;
    private final FailedInputFilter guard;
    private final RecordBuffer records;
    private final ShardObserver observer;

    /** The entry's well-formed commands, in order. */
    private final List<Command> commands = new ArrayList<>();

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

    /** A batch often has only a few commands, so the prefetch windows span the batches. */
    List<BatchOutcome> execute(List<ScopedCommandBatch> batches) {
        List<DecodedBatch> decodedBatches = new ArrayList<>(batches.size());
        for (ScopedCommandBatch batch : batches) {
            decodedBatches.add(decodeBatch(batch));
        }
        List<BatchOutcome> outcomes = new ArrayList<>(batches.size());
        for (DecodedBatch batch : decodedBatches) {
            outcomes.add(executeBatch(batch));
        }
        commands.clear();
        nextCommandIndex = 0;
        return outcomes;
    }

    private DecodedBatch decodeBatch(ScopedCommandBatch batch) {
        CommandRights rights = new CommandRights(
                new DeviceScope(batch.getDeviceIdPrefixesList(), batch.getAggregatorId()), batch.getForbiddenLevels());
        String requiredOwner = rights.scope().findRequiredOwner();
        CommandBatchReader reader = new CommandBatchReader(batch.getCommands());
        Map<Integer, String> errorsByIndex = new HashMap<>();
        for (int index = 0; index < reader.getCount(); index++) {
            try {
                commands.add(reader.readNext(requiredOwner));
            } catch (InvalidInputException exception) {
                errorsByIndex.put(index, String.valueOf(exception.getMessage()));
            }
        }
        return new DecodedBatch(rights, reader.getCount(), errorsByIndex);
    }

    private BatchOutcome executeBatch(DecodedBatch batch) {
        rejections.clear();
        repeats.clear();
        long startPosition = records.getEndPosition();
        for (int index = 0; index < batch.count(); index++) {
            String error = batch.errorsByIndex().isEmpty()
                    ? null
                    : batch.errorsByIndex().get(index);
            if (error == null) {
                admitCommand(index, pollCommand(), batch.rights());
            } else {
                reject(index, UndecidedCommand.newBuilder().setMalformed(error));
            }
        }
        return new BatchOutcome(
                batch.count(), startPosition, records.getEndPosition(), List.copyOf(rejections), List.copyOf(repeats));
    }

    /** Returns the next command, and prefetches a window if it is the first of one. */
    private Command pollCommand() {
        if (nextCommandIndex % MarketShard.PREFETCH_WINDOW_SIZE == 0) {
            markets.prefetch(commands.subList(
                    nextCommandIndex, Math.min(commands.size(), nextCommandIndex + MarketShard.PREFETCH_WINDOW_SIZE)));
        }
        return commands.get(nextCommandIndex++);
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
