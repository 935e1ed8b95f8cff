package org.gridmarket.client;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gridmarket.core.order.Command;
import org.jspecify.annotations.Nullable;

/**
 * Sends the commands whose feeder or sequence must first be looked up. Each device has one such command in flight and
 * the others wait in order, so a command that consumes no sequence never leaves a gap for its successors.
 *
 * <p>Another writer may use the same sequence for an equal command. A random submission id keeps the market from answering
 * with that writer's decision.
 */
final class DeviceSequencer {

    /** How often a command takes a new sequence because another writer has used the device's. */
    private static final int MAX_RENUMBERINGS = 8;

    /** An id below this takes five bytes in the log and in the history. */
    private static final long SUBMISSION_ID_BOUND = 1L << 35;

    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * A command for the sequencer.
     *
     * @param numbered whether the sequence in {@code command} is final; otherwise the sequencer replaces it
     */
    record Submission(
            Command command,
            boolean numbered,
            @Nullable String feederId,
            long deadlineNanos,
            Consumer<CommandResult> callback) {}

    private final Connections connections;
    private final DeviceLocator locator;
    private final StreamGroup streams;

    /** Has an entry, possibly empty, for each device with a command in flight. */
    private final Map<String, Queue<Submission>> waitingByDeviceId = new HashMap<>();

    DeviceSequencer(Connections connections, DeviceLocator locator, StreamGroup streams) {
        this.connections = connections;
        this.locator = locator;
        this.streams = streams;
    }

    void submit(Submission submission) {
        synchronized (this) {
            Queue<Submission> waiting =
                    waitingByDeviceId.putIfAbsent(submission.command().deviceId(), new ArrayDeque<>(0));
            if (waiting != null) {
                waiting.add(submission);
                return;
            }
        }
        start(submission, 0);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles the failure.
    private void start(Submission submission, int renumberings) {
        String deviceId = submission.command().deviceId();
        long sequence = submission.command().sequence();
        if (submission.deadlineNanos() - System.nanoTime() <= 0) {
            finish(
                    submission,
                    new CommandResult.Failed(new ClientException(
                            ClientException.Kind.UNAVAILABLE,
                            "the command timed out behind earlier commands of device '" + deviceId + "'")));
        } else if (submission.numbered() && submission.feederId() != null) {
            send(submission, submission.feederId(), sequence, renumberings);
        } else {
            CompletableFuture<Void> sent = !submission.numbered()
                    ? locator.locate(streams.getToken(), deviceId, submission.feederId())
                            .thenAccept(device ->
                                    send(submission, device.getFeederId(), device.getNextSequence(), renumberings))
                    : locator.findFeederId(streams.getToken(), deviceId)
                            .thenAccept(feederId -> send(submission, feederId, sequence, renumberings));
            sent.whenComplete((done, failure) -> {
                if (failure != null) {
                    finish(submission, Futures.toCommandResult(failure));
                }
            });
        }
    }

    private void send(Submission submission, String feederId, long sequence, int renumberings) {
        Command draft = submission.command();
        long submissionId = submission.numbered() ? draft.submissionId() : RANDOM.nextLong(1, SUBMISSION_ID_BOUND);
        Command command = new Command(
                draft.deviceId(),
                sequence,
                draft.action(),
                draft.orderId(),
                draft.terms(),
                draft.quoteVersion(),
                submissionId,
                draft.requiredOwner());
        streams.route(new PendingCommand(command, feederId, submission.deadlineNanos(), result -> {
            boolean wrongSequence =
                    result instanceof CommandResult.Gap || result instanceof CommandResult.PayloadConflict;
            if (wrongSequence && !submission.numbered() && renumberings < MAX_RENUMBERINGS) {
                start(submission, renumberings + 1);
            } else {
                finish(submission, result);
            }
        }));
    }

    private void finish(Submission submission, CommandResult result) {
        submission.callback().accept(result);
        Submission next = takeNext(submission.command().deviceId());
        if (next != null && result instanceof CommandResult.Decided) {
            start(next, 0);
        } else if (next != null) {
            // A long queue of commands that fail at once would otherwise overflow the stack.
            connections.runCallback(() -> start(next, 0));
        }
    }

    private synchronized @Nullable Submission takeNext(String deviceId) {
        Submission next =
                Objects.requireNonNull(waitingByDeviceId.get(deviceId)).poll();
        if (next == null) {
            waitingByDeviceId.remove(deviceId);
        }
        return next;
    }
}
