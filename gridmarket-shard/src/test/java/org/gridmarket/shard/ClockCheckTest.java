package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.shard.clock.TimeSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A batch that names a quote waits for a check of the leader's clock that started after its arrival. */
@Timeout(60)
class ClockCheckTest implements Sequencer.Environment {
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
    private final Sequencer sequencer = new Sequencer(this, TimeSource.SYSTEM, scheduler);
    private final BlockingQueue<CompletableFuture<Boolean>> checks = new LinkedBlockingQueue<>();
    private final RoundClock roundClock = new RoundClock();

    @AfterEach
    void stopScheduler() {
        scheduler.shutdownNow();
    }

    @Test
    void onlyTheClientThatNamesAQuoteWaits() throws InterruptedException {
        sequencer.start();
        CompletableFuture<BatchOutcome> first = offerBatch("quoting", /* namesQuote= */ true);
        checks.take().completeExceptionally(new IOException("no peer responded"));
        CompletableFuture<Boolean> firstCheck = checks.take();
        CompletableFuture<BatchOutcome> second = offerBatch("quoting", /* namesQuote= */ true);
        CompletableFuture<BatchOutcome> third = offerBatch("quoting", /* namesQuote= */ false);

        offerBatch("other", /* namesQuote= */ false).join();
        assertThat(first).isNotDone();

        firstCheck.complete(true);
        first.join();
        offerBatch("other", /* namesQuote= */ false).join();
        assertThat(second).isNotDone();
        assertThat(third).isNotDone();

        checks.take().complete(true);
        third.join();
        assertThat(second).isCompleted();
        assertThat(checks).isEmpty();
    }

    private CompletableFuture<BatchOutcome> offerBatch(String clientName, boolean namesQuote) {
        CompletableFuture<BatchOutcome> outcome = new CompletableFuture<>();
        assertThat(sequencer.offerCommands(
                        clientName, () -> true, ScopedCommandBatch.getDefaultInstance(), 1, namesQuote, outcome))
                .isTrue();
        return outcome;
    }

    @Override
    public CompletableFuture<?> measureSuspensions(long sinceStampMillis) {
        CompletableFuture<Boolean> check = new CompletableFuture<>();
        checks.add(check);
        return check;
    }

    @Override
    public OptionalLong findMarketMillis() {
        return OptionalLong.of(0);
    }

    @Override
    public BatchSchedule getRounds() {
        return roundClock.getRounds();
    }

    @Override
    public void append(Proposal proposal) {
        List<BatchOutcome> outcomes = Collections.nCopies(proposal.entry.getCommandBatchesCount(), null);
        proposal.complete(new EntryOutcome(null, List.of(), List.of(), outcomes, null, 0, 0, 0));
    }
}
