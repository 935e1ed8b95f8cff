package org.gridmarket.faultcheck.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.gridmarket.client.CommandOutcomes;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.UndecidedOutcome;

/** The unanswered commands of a {@link GatewayStream}, which it repeats as docs/reference/client.md requires. It is not thread-safe. */
final class StreamedCommands {
    private static final int MAX_BATCH_SIZE = 500;

    private static final class Entry {
        final Command command;
        final String feederId;
        final Consumer<CommandResult> callback;
        boolean isInFlight;

        /** Whether an earlier command of the device was unanswered at the last attempt, which makes a gap temporary. */
        boolean hasPredecessor;

        Entry(Command command, String feederId, Consumer<CommandResult> callback) {
            this.command = command;
            this.feederId = feederId;
            this.callback = callback;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, Entry> entriesByNumber = new HashMap<>();
    private long nextNumber;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void addCommand(Command command, String feederId, Consumer<CommandResult> callback) {
        entries.add(new Entry(command, feederId, callback));
    }

    /** Makes every unanswered command due on a new stream. */
    void resetStream() {
        entries.forEach(entry -> entry.isInFlight = false);
        entriesByNumber.clear();
        nextNumber = 0;
    }

    /** Sends the commands that are not in flight, in the order of their addition. */
    void sendDueCommands(Consumer<GatewayRequest> stream) {
        GatewayRequest.Builder request = GatewayRequest.newBuilder();
        List<Command> commands = new ArrayList<>();
        Map<String, Long> minSequencesByDeviceId = new HashMap<>();
        for (Entry entry : entries) {
            long minSequence =
                    minSequencesByDeviceId.merge(entry.command.deviceId(), entry.command.sequence(), Math::min);
            if (!entry.isInFlight && commands.size() < MAX_BATCH_SIZE) {
                entry.isInFlight = true;
                entry.hasPredecessor = minSequence < entry.command.sequence();
                entriesByNumber.put(nextNumber++, entry);
                commands.add(entry.command);
                request.addFeederIds(entry.feederId);
            }
        }
        if (!commands.isEmpty()) {
            stream.accept(
                    request.setCommands(CommandBatchWriter.encode(commands)).build());
        }
    }

    /** Throws if {@code response} answers a command that is not in flight. */
    void handleResponse(GatewayResponse response) {
        List<DecodedEvent> decisions = DecodedEvent.decodeBatch(response.getDecisions());
        long number = 0;
        for (int index = 0; index < decisions.size(); index++) {
            number += response.getCommandNumberDeltas(index);
            completeCommand(takeEntry(number), new CommandResult.Decided(decisions.get(index), false));
        }
        for (UndecidedOutcome outcome : response.getUndecidedList()) {
            Entry entry = takeEntry(outcome.getCommandNumber());
            if (outcome.hasFinal()) {
                CommandResult result = CommandOutcomes.decodeUndecided(outcome.getFinal());
                if (!(result instanceof CommandResult.Gap && entry.hasPredecessor)) {
                    completeCommand(entry, result);
                }
            }
        }
    }

    private Entry takeEntry(long number) {
        Entry entry = Objects.requireNonNull(
                entriesByNumber.remove(number),
                () -> "an outcome names command " + number + ", which is not in flight");
        entry.isInFlight = false;
        return entry;
    }

    private void completeCommand(Entry entry, CommandResult result) {
        entries.remove(entry);
        entry.callback.accept(result);
    }
}
