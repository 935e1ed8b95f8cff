package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.api.Test;

class CommandQueueTest {
    private static final int BACKLOG_BATCHES = 200;
    private static final int ADMITTED_BATCHES = 10;

    private final CommandQueue queue = new CommandQueue();
    private long submittedCount;
    private long decidedCount;

    @Test
    void retriesOfABacklogGetFewerRefusalsThanDecisions() {
        submitBacklog();
        assertThat(runRoundTrip()).isEqualTo(BACKLOG_BATCHES - ADMITTED_BATCHES);

        assertThat(drainBacklog()).isLessThan(BACKLOG_BATCHES / 10);
        assertThat(decidedCount).isEqualTo(submittedCount);
    }

    @Test
    void nextOverloadReachesTheShardInsteadOfWaitingInTheClient() {
        submitBacklog();
        drainBacklog();
        submitBacklog();

        assertThat(runRoundTrip()).isEqualTo(BACKLOG_BATCHES - ADMITTED_BATCHES);
    }

    private void submitBacklog() {
        for (int index = 0; index < BACKLOG_BATCHES * CommandQueue.MAX_BATCH_COMMANDS; index++) {
            Command command = new Command("device", ++submittedCount, Action.CANCEL, "order", null, Command.NO_QUOTE);
            queue.add(new PendingCommand(command, "feeder", Long.MAX_VALUE, result -> {}));
        }
    }

    /** Returns the number of refused batches. */
    private int drainBacklog() {
        int refusedCount = 0;
        while (!queue.isEmpty()) {
            refusedCount += runRoundTrip();
        }
        return refusedCount;
    }

    /** Sends a window to a shard that decides {@link #ADMITTED_BATCHES} of it, and returns the number of refused batches. */
    private int runRoundTrip() {
        List<CommandQueue.Batch> batches = new ArrayList<>();
        while (queue.canSend()) {
            batches.add(queue.takeNext());
        }
        int admittedCount = Math.min(batches.size(), ADMITTED_BATCHES);
        batches.subList(admittedCount, batches.size()).forEach(queue::finishRefused);
        for (CommandQueue.Batch batch : batches.subList(0, admittedCount)) {
            assertThat(batch.commands.get(0).command().sequence()).isEqualTo(decidedCount + 1);
            decidedCount += batch.commands.size();
            queue.finish(batch, List.of());
        }
        return batches.size() - admittedCount;
    }
}
