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
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;

/**
 * The command batches that wait for an entry. Clients with a backlog get equal command rates and equal shares of the
 * space, so one client's herd neither delays nor displaces another's commands. It is not thread-safe.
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
    private long lastServedCount;
    private long queuedBytes;
    private long commandCount;

    record Submission(
            ScopedCommandBatch batch, int commandCount, long arrivalNanos, CompletableFuture<BatchOutcome> outcome) {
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

        Client(String name, long servedCount) {
            this.name = name;
            this.servedCount = servedCount;
        }
    }

    /** Returns whether the batch was admitted. */
    boolean offer(String clientName, Submission submission) {
        Client client = clientsByName.get(clientName);
        if (queuedBytes >= 2 * CAPACITY_BYTES || (client != null && isOverloading(client, submission.arrivalNanos()))) {
            return false;
        }
        if (client == null) {
            client = new Client(clientName, lastServedCount);
            clientsByName.put(clientName, client);
            clientsByTurn.add(client);
        }
        client.submissions.add(submission);
        client.queuedBytes += submission.getBytes();
        queuedBytes += submission.getBytes();
        commandCount += submission.commandCount();
        return true;
    }

    private boolean isOverloading(Client client, long nowNanos) {
        return nowNanos - client.submissions.getFirst().arrivalNanos() > MAX_WAIT_NANOS
                || (queuedBytes >= CAPACITY_BYTES && client.queuedBytes >= CAPACITY_BYTES / clientsByName.size());
    }

    /** Removes whole batches until either limit is reached or passed. */
    List<Submission> take(long commandLimit, long byteLimit) {
        List<Submission> taken = new ArrayList<>();
        long finalCommandCount = commandCount - commandLimit;
        long finalBytes = queuedBytes - byteLimit;
        while (!isEmpty() && commandCount > finalCommandCount && queuedBytes > finalBytes) {
            taken.add(takeNext());
        }
        return taken;
    }

    private Submission takeNext() {
        Client client = clientsByTurn.remove();
        Submission submission = client.submissions.remove();
        lastServedCount = client.servedCount + 1;
        client.servedCount += Math.max(1, submission.commandCount());
        client.queuedBytes -= submission.getBytes();
        queuedBytes -= submission.getBytes();
        commandCount -= submission.commandCount();
        if (client.submissions.isEmpty()) {
            clientsByName.remove(client.name);
        } else {
            clientsByTurn.add(client);
        }
        return submission;
    }

    boolean isEmpty() {
        return clientsByTurn.isEmpty();
    }

    long getCommandCount() {
        return commandCount;
    }
}
