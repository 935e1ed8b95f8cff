package org.gridmarket.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.jspecify.annotations.Nullable;

/**
 * The command batches that wait for an entry. Clients with a backlog get equal command rates and equal shares of the
 * space, so one client's herd neither delays nor displaces another's commands. Nothing passes an entry in flight, so while
 * several clients send, each has only about one entry's commands in flight. It is not thread-safe.
 */
final class CommandQueue {
    /** About 200,000 ordinary commands. Clients inside their share may fill the queue to twice this size. */
    static final long CAPACITY_BYTES = 10L << 20;

    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int BATCH_OVERHEAD_BYTES = 256;

    /** A malformed command can be 2 bytes long, but its answer is not. */
    private static final int MIN_COMMAND_BYTES = 40;

    private final Map<String, Client> clientsByName = new HashMap<>();
    private final PriorityQueue<Client> clientsByTurn =
            new PriorityQueue<>(Comparator.comparingLong(client -> client.servedCount));
    private final Map<String, Integer> inFlightCountsByName = new HashMap<>();
    private long lastServedCount;
    private long clockCheckCount;
    private long queuedBytes;
    private long commandCount;

    /** The commands of the clients in {@link #clientsByTurn}. */
    private long readyCommandCount;

    private long clientInFlightLimit = Long.MAX_VALUE;
    private @Nullable String lastSenderName;

    /** The time until which the queue counts as shared, or null if only one client has sent. */
    private @Nullable Long sharedUntilNanos;

    /** @param clockCheckNumber the check of the leader's clock that must precede the batch, or 0 */
    record Submission(
            String clientName,
            BooleanSupplier tokenValidity,
            ScopedCommandBatch batch,
            int commandCount,
            long arrivalNanos,
            long clockCheckNumber,
            CompletableFuture<BatchOutcome> outcome) {
        int getBytes() {
            return Math.max(batch.getSerializedSize(), commandCount * MIN_COMMAND_BYTES) + BATCH_OVERHEAD_BYTES;
        }
    }

    /** A client with at least one waiting batch. {@code servedCount} is its virtual time in start-time fair queueing. */
    private static final class Client {
        final String name;
        final ArrayDeque<Submission> submissions = new ArrayDeque<>();
        long servedCount;
        long queuedBytes;
        long commandCount;
        boolean isReady;

        Client(String name, long servedCount) {
            this.name = name;
            this.servedCount = servedCount;
        }
    }

    /** Returns whether the batch was admitted. */
    boolean offer(Submission submission) {
        String name = submission.clientName();
        Client client = clientsByName.get(name);
        if (queuedBytes >= 2 * CAPACITY_BYTES || (client != null && isOverloading(client, submission.arrivalNanos()))) {
            return false;
        }
        if (client == null) {
            client = new Client(name, lastServedCount);
            clientsByName.put(name, client);
        }
        if (clientsByName.size() > 1 || (lastSenderName != null && !lastSenderName.equals(name))) {
            sharedUntilNanos = submission.arrivalNanos() + MAX_WAIT_NANOS;
        }
        lastSenderName = name;
        client.submissions.add(submission);
        countSubmission(client, submission, 1);
        scheduleIfBelowLimit(client);
        return true;
    }

    private void countSubmission(Client client, Submission submission, int sign) {
        long count = (long) sign * submission.commandCount();
        client.commandCount += count;
        commandCount += count;
        readyCommandCount += client.isReady ? count : 0;
        client.queuedBytes += (long) sign * submission.getBytes();
        queuedBytes += (long) sign * submission.getBytes();
    }

    private void scheduleIfBelowLimit(Client client) {
        if (!client.isReady
                && client.submissions.getFirst().clockCheckNumber() <= clockCheckCount
                && inFlightCountsByName.getOrDefault(client.name, 0) < clientInFlightLimit) {
            client.isReady = true;
            readyCommandCount += client.commandCount;
            clientsByTurn.add(client);
        }
    }

    private boolean isOverloading(Client client, long nowNanos) {
        return nowNanos - client.submissions.getFirst().arrivalNanos() > MAX_WAIT_NANOS
                || (queuedBytes >= CAPACITY_BYTES && client.queuedBytes >= CAPACITY_BYTES / clientsByName.size());
    }

    long getClockCheckCount() {
        return clockCheckCount;
    }

    /** Releases the batches that wait for one of the first {@code count} checks, and their clients' later batches. */
    void setClockCheckCount(long count) {
        clockCheckCount = count;
        clientsByName.values().forEach(this::scheduleIfBelowLimit);
    }

    /** Sets the number of commands that fill one entry. */
    void setEntryCommandLimit(int commandLimit, long nowNanos) {
        boolean isShared = sharedUntilNanos != null && nowNanos - sharedUntilNanos < 0;
        clientInFlightLimit = isShared ? commandLimit : Long.MAX_VALUE;
    }

    /** Removes whole batches until either limit is reached or passed. They are in flight until {@link #finishSubmission}. */
    List<Submission> take(long commandLimit, long byteLimit) {
        List<Submission> taken = new ArrayList<>();
        long finalCommandCount = commandCount - commandLimit;
        long finalBytes = queuedBytes - byteLimit;
        while (hasReadyBatch() && commandCount > finalCommandCount && queuedBytes > finalBytes) {
            taken.add(takeNext());
        }
        return taken;
    }

    private Submission takeNext() {
        Client client = clientsByTurn.remove();
        client.isReady = false;
        readyCommandCount -= client.commandCount;
        Submission submission = client.submissions.remove();
        lastServedCount = client.servedCount + 1;
        client.servedCount += Math.max(1, submission.commandCount());
        countSubmission(client, submission, -1);
        countInFlight(client.name, submission.commandCount());
        if (client.submissions.isEmpty()) {
            clientsByName.remove(client.name);
        } else {
            scheduleIfBelowLimit(client);
        }
        return submission;
    }

    /** Records that the entry of {@code submission} was applied, or has failed. */
    void finishSubmission(Submission submission) {
        countInFlight(submission.clientName(), -submission.commandCount());
        Client client = clientsByName.get(submission.clientName());
        if (client != null) {
            scheduleIfBelowLimit(client);
        }
    }

    private void countInFlight(String clientName, int addedCount) {
        inFlightCountsByName.merge(clientName, addedCount, Integer::sum);
        inFlightCountsByName.remove(clientName, 0);
    }

    /** Removes every waiting batch. */
    List<Submission> takeAll() {
        clientInFlightLimit = Long.MAX_VALUE;
        setClockCheckCount(Long.MAX_VALUE);
        return take(Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    boolean hasReadyBatch() {
        return !clientsByTurn.isEmpty();
    }

    long getReadyCommandCount() {
        return readyCommandCount;
    }

    long getCommandCount() {
        return commandCount;
    }
}
