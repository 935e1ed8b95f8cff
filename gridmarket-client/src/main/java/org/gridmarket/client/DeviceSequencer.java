package org.gridmarket.client;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gridmarket.core.order.Command;
import org.jspecify.annotations.Nullable;

/**
 * Sends the commands whose feeder or sequence must first be looked up. A command without a sequence is its device's only one in
 * flight, so one that consumes no sequence never leaves a gap for its successors. Consecutive numbered commands share a lookup, and
 * leave together.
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
        start(List.of(submission));
    }

    /** @param run one submission without a sequence, or numbered ones */
    private void start(List<Submission> run) {
        Submission first = run.get(0);
        if (first.numbered()) {
            sendNumbered(run, /* isRepeat= */ false);
        } else {
            sendWithNextSequence(first, 0);
        }
    }

    /** @param isRepeat whether the cached feeder has not known the device */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles the failure.
    private void sendNumbered(List<Submission> run, boolean isRepeat) {
        String deviceId = run.get(0).command().deviceId();
        AtomicInteger unansweredCount = new AtomicInteger(run.size());
        boolean[] isMisrouted = new boolean[run.size()];
        CompletableFuture<String> lookup = isRepeat
                ? locator.refreshFeederId(streams.getToken(), deviceId)
                : locator.findFeederId(streams.getToken(), deviceId);
        lookup.whenComplete((feederId, failure) -> {
            for (int index = 0; index < run.size(); index++) {
                int runIndex = index;
                Submission submission = run.get(index);
                Consumer<CommandResult> callback = result -> {
                    if (failure == null && !isRepeat && result instanceof CommandResult.UnknownDevice) {
                        isMisrouted[runIndex] = true;
                    } else {
                        submission.callback().accept(result);
                    }
                    if (unansweredCount.decrementAndGet() == 0) {
                        finishRun(run, isMisrouted, result);
                    }
                };
                if (failure != null) {
                    callback.accept(Futures.toCommandResult(failure));
                } else if (hasTimedOut(submission)) {
                    callback.accept(createTimeout(deviceId));
                } else {
                    streams.route(
                            new PendingCommand(submission.command(), feederId, submission.deadlineNanos(), callback));
                }
            }
        });
    }

    /** Repeats the commands whose cached feeder did not know the device together, so that they keep their order. */
    private void finishRun(List<Submission> run, boolean[] isMisrouted, CommandResult lastResult) {
        List<Submission> misrouted = IntStream.range(0, run.size())
                .filter(index -> isMisrouted[index])
                .mapToObj(run::get)
                .toList();
        if (misrouted.isEmpty()) {
            startNext(run.get(0).command().deviceId(), lastResult);
        } else {
            sendNumbered(misrouted, /* isRepeat= */ true);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles the failure.
    private void sendWithNextSequence(Submission submission, int renumberings) {
        String deviceId = submission.command().deviceId();
        if (hasTimedOut(submission)) {
            finish(submission, createTimeout(deviceId));
            return;
        }
        locator.locate(streams.getToken(), deviceId, submission.feederId())
                .thenAccept(device -> send(submission, device.getFeederId(), device.getNextSequence(), renumberings))
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        finish(submission, Futures.toCommandResult(failure));
                    }
                });
    }

    private void send(Submission submission, String feederId, long sequence, int renumberings) {
        Command command = submission.command().withSequence(sequence, RANDOM.nextLong(1, SUBMISSION_ID_BOUND));
        streams.route(new PendingCommand(command, feederId, submission.deadlineNanos(), result -> {
            boolean wrongSequence =
                    result instanceof CommandResult.Gap || result instanceof CommandResult.PayloadConflict;
            if (wrongSequence && renumberings < MAX_RENUMBERINGS) {
                sendWithNextSequence(submission, renumberings + 1);
            } else {
                finish(submission, result);
            }
        }));
    }

    private static boolean hasTimedOut(Submission submission) {
        return submission.deadlineNanos() - System.nanoTime() <= 0;
    }

    private static CommandResult createTimeout(String deviceId) {
        return new CommandResult.Failed(new ClientException(
                ClientException.Kind.UNAVAILABLE,
                "the command timed out behind earlier commands of device '" + deviceId + "'"));
    }

    private void finish(Submission submission, CommandResult result) {
        submission.callback().accept(result);
        startNext(submission.command().deviceId(), result);
    }

    private void startNext(String deviceId, CommandResult lastResult) {
        List<Submission> run = takeNextRun(deviceId);
        if (!run.isEmpty() && lastResult instanceof CommandResult.Decided) {
            start(run);
        } else if (!run.isEmpty()) {
            // A long queue of commands that fail at once would otherwise overflow the stack.
            connections.runCallback(() -> start(run));
        }
    }

    private synchronized List<Submission> takeNextRun(String deviceId) {
        Queue<Submission> waiting = Objects.requireNonNull(waitingByDeviceId.get(deviceId));
        if (waiting.isEmpty()) {
            waitingByDeviceId.remove(deviceId);
            return List.of();
        }
        List<Submission> run = new ArrayList<>();
        do {
            run.add(waiting.remove());
        } while (run.get(0).numbered()
                && !waiting.isEmpty()
                && waiting.element().numbered());
        return run;
    }
}
