package org.gridmarket.client;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * One shard's unanswered commands, as batches in submission order. It is not thread-safe.
 *
 * <p>Retries keep that order, which keeps each device's sequences in order without per-device state: once a batch is
 * rejected, nothing is sent until every batch in flight has been answered, and then the rejected ones go first.
 * Only cancels overtake them, in batches of their own.
 */
final class CommandQueue {
    static final int MAX_BATCH_COMMANDS = 1024;
    /** More than a shard queues, so that an overload gets a retry-after instead of waiting here unseen. */
    static final int MAX_BATCHES_IN_FLIGHT = 512;

    // The range of the window after a retry-after. The shard would refuse most of a larger one again.
    static final int MIN_RETRY_WINDOW_BATCHES = 4;
    static final int MAX_RETRY_WINDOW_BATCHES = 16;

    /** Commands that travel together. */
    static final class Batch {
        final List<PendingCommand> commands = new ArrayList<>();

        /** The number of leading commands that timed out in flight. They stay, because outcomes go by index. */
        int expiredCount;

        long id;
        private boolean rejected;

        /** Whether no command may be added. */
        private boolean sealed;

        List<PendingCommand> getUnexpired() {
            return commands.subList(expiredCount, commands.size());
        }

        /** Drops the expired commands, and returns whether none is left. */
        private boolean dropExpired() {
            commands.subList(0, expiredCount).clear();
            expiredCount = 0;
            return commands.isEmpty();
        }
    }

    private final Deque<Batch> unsent = new ArrayDeque<>();
    private final Deque<Batch> sent = new ArrayDeque<>();
    private int rejectedCount;
    private long lastBatchId;

    /** The limit on the batches in flight. After an overload it grows by one per round trip, until the backlog has been sent. */
    private double windowBatches = MAX_BATCHES_IN_FLIGHT;

    /** Adds a command, and returns whether it started or filled a batch. */
    boolean add(PendingCommand command) {
        Batch batch = unsent.peekLast();
        if (batch == null || batch.sealed || batch.commands.size() == MAX_BATCH_COMMANDS) {
            batch = new Batch();
            unsent.addLast(batch);
        }
        batch.commands.add(command);
        return batch.commands.size() == 1 || batch.commands.size() == MAX_BATCH_COMMANDS;
    }

    boolean isEmpty() {
        return unsent.isEmpty() && sent.isEmpty();
    }

    boolean hasBatchInFlight() {
        return !sent.isEmpty();
    }

    boolean canSend() {
        return !unsent.isEmpty() && rejectedCount == 0 && sent.size() < (int) windowBatches;
    }

    /** Returns whether the next batch can grow no further. */
    boolean isNextBatchComplete() {
        return unsent.size() > 1
                || (!unsent.isEmpty() && unsent.getFirst().commands.size() == MAX_BATCH_COMMANDS);
    }

    /** Marks the next batch as in flight, and returns it. */
    Batch takeNext() {
        Batch batch = unsent.removeFirst();
        batch.id = ++lastBatchId;
        sent.addLast(batch);
        return batch;
    }

    Batch getInFlight(long batchId) {
        for (Batch batch : sent) {
            if (batch.id == batchId && !batch.rejected) {
                return batch;
            }
        }
        throw new IllegalStateException("the node answered batch " + batchId + ", which is not in flight");
    }

    /** Returns whether a rejected batch precedes {@code batch}, in which case a sequence gap in it is expected. */
    boolean followsRejection(Batch batch) {
        return rejectedCount > 0 && sent.stream().anyMatch(other -> other.rejected && other.id < batch.id);
    }

    /** Ends the flight of {@code batch}, which got a retry-after and will be sent again, and halves the window once per retry. */
    void finishRefused(Batch batch) {
        if (rejectedCount == 0) {
            windowBatches = Math.max(MIN_RETRY_WINDOW_BATCHES, Math.min(MAX_RETRY_WINDOW_BATCHES, windowBatches / 2));
        }
        finish(batch, batch.getUnexpired());
    }

    /** Ends the flight of {@code batch}. {@code retries}, a subset of its commands, will be sent again in their turn. */
    void finish(Batch batch, List<PendingCommand> retries) {
        if (retries.isEmpty()) {
            sent.remove(batch);
            boolean hasBacklog = rejectedCount > 0 || isNextBatchComplete();
            windowBatches = hasBacklog
                    ? Math.min(MAX_BATCHES_IN_FLIGHT, windowBatches + 1 / windowBatches)
                    : MAX_BATCHES_IN_FLIGHT;
        } else {
            List<PendingCommand> kept = List.copyOf(retries);
            batch.commands.clear();
            batch.commands.addAll(kept);
            batch.expiredCount = 0;
            batch.rejected = true;
            rejectedCount++;
        }
        if (rejectedCount > 0 && rejectedCount == sent.size()) {
            rewind();
            moveCancelsToFront();
        }
    }

    private void moveCancelsToFront() {
        List<PendingCommand> cancels = removeUnsent(PendingCommand.createLeadingCancelFilter());
        for (List<PendingCommand> commands : Lists.reverse(Lists.partition(cancels, MAX_BATCH_COMMANDS))) {
            Batch batch = new Batch();
            batch.commands.addAll(commands);
            batch.sealed = true;
            unsent.addFirst(batch);
        }
    }

    /** Marks every batch as unsent. */
    void rewind() {
        while (!sent.isEmpty()) {
            Batch batch = sent.removeLast();
            batch.rejected = false;
            if (!batch.dropExpired()) {
                unsent.addFirst(batch);
            }
        }
        rejectedCount = 0;
    }

    /** Gives up on the oldest commands, as far as their deadlines have passed, and returns them. */
    List<PendingCommand> expire(long nowNanos) {
        List<PendingCommand> expired = new ArrayList<>();
        markExpired(sent, nowNanos, expired);
        markExpired(unsent, nowNanos, expired);
        while (!unsent.isEmpty() && unsent.getFirst().dropExpired()) {
            unsent.removeFirst();
        }
        return expired;
    }

    boolean hasInFlight(Predicate<PendingCommand> filter) {
        return sent.stream().anyMatch(batch -> batch.commands.stream().anyMatch(filter));
    }

    List<PendingCommand> removeUnsent(Predicate<PendingCommand> filter) {
        List<PendingCommand> removed = new ArrayList<>();
        unsent.forEach(batch -> batch.commands.removeIf(command -> filter.test(command) && removed.add(command)));
        unsent.removeIf(batch -> batch.commands.isEmpty());
        return removed;
    }

    List<PendingCommand> removeAll() {
        rewind();
        List<PendingCommand> commands = new ArrayList<>();
        unsent.forEach(batch -> commands.addAll(batch.commands));
        unsent.clear();
        return commands;
    }

    private static void markExpired(Deque<Batch> batches, long nowNanos, List<PendingCommand> expired) {
        for (Batch batch : batches) {
            for (PendingCommand command : batch.getUnexpired()) {
                if (command.deadlineNanos() - nowNanos > 0) {
                    return;
                }
                expired.add(command);
                batch.expiredCount++;
            }
        }
    }
}
