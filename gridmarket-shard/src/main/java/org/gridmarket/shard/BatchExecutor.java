package org.gridmarket.shard;

import java.util.ArrayList;
import java.util.List;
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

/** Decodes, authorizes and executes the commands of a batch. This is the only place where a server decodes them. */
final class BatchExecutor {
    private final MarketShard markets;
    private final ShardHandoff handoff;
    private final InputGuard guard;
    private final RecordBuffer records;
    private final ShardObserver observer;
    private final List<Command> window = new ArrayList<>();
    private final List<UndecidedCommand> rejections = new ArrayList<>();
    private final List<BatchOutcome.Repeat> repeats = new ArrayList<>();

    BatchExecutor(
            MarketShard markets, ShardHandoff handoff, InputGuard guard, RecordBuffer records, ShardObserver observer) {
        this.markets = markets;
        this.handoff = handoff;
        this.guard = guard;
        this.records = records;
        this.observer = observer;
    }

    BatchOutcome execute(ScopedCommandBatch batch) {
        rejections.clear();
        repeats.clear();
        long startPosition = records.getEndPosition();
        CommandRights rights = new CommandRights(
                new DeviceScope(batch.getDeviceIdPrefixesList(), batch.getAggregatorId()), batch.getForbiddenLevels());
        String requiredOwner = rights.scope().findRequiredOwner();
        CommandBatchReader reader = new CommandBatchReader(batch.getCommands());
        for (int index = 0; index < reader.getCount(); ) {
            InvalidInputException failure = readWindow(reader, reader.getCount() - index, requiredOwner);
            markets.prefetch(window);
            for (Command command : window) {
                admitCommand(index++, command, rights);
            }
            if (failure != null) {
                reject(index++, UndecidedCommand.newBuilder().setMalformed(String.valueOf(failure.getMessage())));
            }
        }
        return new BatchOutcome(
                reader.getCount(),
                startPosition,
                records.getEndPosition(),
                List.copyOf(rejections),
                List.copyOf(repeats));
    }

    /** Refills the window, and returns the error of a malformed command that ends it early. */
    private @Nullable InvalidInputException readWindow(
            CommandBatchReader reader, int remainingCount, @Nullable String requiredOwner) {
        window.clear();
        try {
            while (window.size() < Math.min(remainingCount, MarketShard.PREFETCH_WINDOW_SIZE)) {
                window.add(reader.readNext(requiredOwner));
            }
            return null;
        } catch (InvalidInputException exception) {
            return exception;
        }
    }

    private void admitCommand(int index, Command command, CommandRights rights) {
        if (!rights.permits(command)) {
            reject(index, UndecidedCommand.newBuilder().setForbidden(true));
        } else if (guard.admitNext(command, BatchExecutor::computeFingerprint)) {
            executeCommand(index, command);
        } else {
            reject(index, UndecidedCommand.newBuilder().setMalformed(InputGuard.QUARANTINE_MESSAGE));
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
