package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.shard.BatchOutcome;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.history.ExpiredEventsException;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.UnreadableArchiveException;

/** Reads the original decisions of a batch's repeated commands from the history, in steps. It is not thread-safe. */
final class RepeatReader {

    private final ShardState state;
    private final List<UndecidedCommand> answers = new ArrayList<>();

    RepeatReader(ShardState state) {
        this.state = state;
    }

    /** Continues with {@code outcome} until {@code deadlineNanos}, but by at least one command. Returns whether it is complete. */
    boolean readAnswers(BatchOutcome outcome, long deadlineNanos) throws IOException {
        List<BatchOutcome.Repeat> repeats = outcome.repeats();
        if (repeats.isEmpty()) {
            return true;
        }
        try (HistoryReader reader = HistoryReader.createRandom(state.getHistory())) {
            do {
                answers.add(readAnswer(reader, repeats.get(answers.size())));
            } while (answers.size() < repeats.size() && System.nanoTime() - deadlineNanos < 0);
        }
        return answers.size() == repeats.size();
    }

    /** Returns the rejections and answers of the complete {@code outcome}, by index, and prepares for the next one. */
    List<UndecidedCommand> takeUndecided(BatchOutcome outcome) {
        if (answers.isEmpty()) {
            return outcome.rejections();
        }
        List<UndecidedCommand> undecided = new ArrayList<>(outcome.rejections());
        undecided.addAll(answers);
        undecided.sort(Comparator.comparingInt(UndecidedCommand::getIndex));
        answers.clear();
        return undecided;
    }

    private UndecidedCommand readAnswer(HistoryReader reader, BatchOutcome.Repeat repeat) throws IOException {
        Command command = repeat.command();
        UndecidedCommand.Builder answer = UndecidedCommand.newBuilder().setIndex(repeat.index());
        ByteString decision;
        try {
            decision = state.getDeviceHistory()
                    .readDecision(reader, command.deviceId(), repeat.lastPosition(), command.sequence());
        } catch (ExpiredEventsException exception) {
            return answer.setDecisionExpired(true).build();
        } catch (UnreadableArchiveException exception) {
            return answer.setDecisionUnavailable(String.valueOf(exception.getMessage()))
                    .build();
        }
        return DecodedEvent.decode(decision).isDecisionOf(command)
                ? answer.setRepeatedDecision(decision).build()
                : answer.setPayloadConflict(true).build();
    }
}
