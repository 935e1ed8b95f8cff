package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.replication.AdmissionLimit;
import org.gridmarket.shard.clock.ManualTime;
import org.gridmarket.shard.clock.TimeSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives a sequencer on virtual time, against a log that applies 50,000 commands a second. */
class SequencerTest {
    private static final long COMMAND_NANOS = 20_000;
    private static final long MESSAGE_NANOS = 1_000_000;
    private static final int COMMAND_BYTES = 45;
    private static final long COMMIT_MILLIS = 3;

    private final ManualTime time = new ManualTime();
    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final VirtualLog log = new VirtualLog();
    private final Sequencer sequencer = new Sequencer(log, time, scheduler);
    private final Map<String, Long> maxLatencyMillis = new HashMap<>();
    private final Map<String, Integer> refusalCounts = new HashMap<>();

    @BeforeEach
    void startSequencer() {
        sequencer.start();
    }

    @Test
    void proposesASingleCommandWithoutDelay() {
        runLoad(1100, 0);
        offerBatch("single", 1);
        runLoad(100, 0);

        assertThat(maxLatencyMillis).containsEntry("single", COMMIT_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"true, 4", "false, 24"})
    void onlyPromptMessagesGetAnEntryOfTheirOwn(boolean isDeferrable, int expectedEntryCount) {
        MessageBatch.Builder batch = MessageBatch.newBuilder();
        batch.addMessagesBuilder().setSenderId("feeder").setRecipientId("substation");
        runLoad(25, 0);
        log.entryCount = 0;

        for (int index = 0; index < 20; index++) {
            sequencer.offerMessages(batch.build(), isDeferrable);
            runLoad(50, 0);
        }

        assertThat(log.entryCount).isEqualTo(expectedEntryCount);
    }

    @Test
    void decidesATenfoldHerdWithinCapacityInFewEntries() {
        log.cpuUtilization = 0.5;
        runLoad(2000, 4);
        int entryCountBefore = log.entryCount;
        runLoad(10_000, 40);

        assertThat(refusalCounts).isEmpty();
        assertThat(maxLatencyMillis.get("herd")).isLessThan(60);
        assertThat(log.entryCount - entryCountBefore).isBetween(400, 700);
    }

    @Test
    void keepsNoMoreOrdersInFlightThanFitTheMemory() {
        runLoad(1100, 0);
        log.commitMillis = 500;
        log.maxInFlightOrderCount = 20;
        for (int index = 0; index < 10; index++) {
            offerBatch("client-" + index, 10);
        }

        runLoad(400, 0);
        assertThat(log.proposalsByAppliedNanos.values().stream()
                        .mapToInt(proposal -> proposal.commandCount)
                        .sum())
                .isEqualTo(20);
        runLoad(4000, 0);
        assertThat(maxLatencyMillis).hasSize(10);
    }

    @Test
    void proposesAsAPacedClientsBatchArrives() {
        for (int index = 0; index < 400; index++) {
            offerBatch(index < 200 ? "warm-up" : "paced", 30);
            runLoad(10, 0);
        }

        // At most one of the client's own intervals, the commit, and the apply time of two batches.
        assertThat(maxLatencyMillis.get("paced")).isLessThanOrEqualTo(10 + COMMIT_MILLIS + 2);
    }

    @Test
    void proposesFewerEntriesWhileTheyCommitSlowly() {
        log.commitMillis = 25;
        runLoad(3000, 4);
        int entryCountBefore = log.entryCount;
        runLoad(10_000, 4);

        assertThat(log.entryCount - entryCountBefore).isBetween(250, 400);
    }

    @Test
    void proposesFewerEntriesWhileTheNodeIsShortOfCpu() {
        runLoad(10_000, 4);
        int idleEntryCount = log.entryCount;
        log.cpuUtilization = 0.9;
        runLoad(10_000, 4);

        assertThat(log.entryCount - idleEntryCount).isBetween(idleEntryCount * 2 / 5, idleEntryCount * 3 / 5);
    }

    @Test
    void givesEachBatchOfAPacedClientOneEntryAtTheStartOfItsRound() {
        log.cpuUtilization = 0.9;
        runLoad(2000, 4);
        BatchSchedule rounds = log.getRounds();
        assertThat(rounds.getIntervalMillis()).isEqualTo(20);
        runLoad(
                (int) TimeUnit.NANOSECONDS.toMillis(
                                rounds.findNextStart(time.getMonotonicNanos()) - time.getMonotonicNanos())
                        + rounds.getIntervalMillis(),
                0);
        int entryCountBefore = log.entryCount;

        int[] jitterMillis = {0, -2, 1, 1, 0};
        for (int index = 0; index < 100; index++) {
            offerBatch("paced", 200);
            runLoad(rounds.getIntervalMillis() + jitterMillis[index % jitterMillis.length], 0);
        }

        assertThat(log.entryCount - entryCountBefore).isEqualTo(100);
        assertThat(maxLatencyMillis).containsEntry("paced", 2 + COMMIT_MILLIS + 4);
        assertThat(log.maxQuoteAgeMillis).isLessThan(300);
    }

    @Test
    void roundThatStartsEarlyHasOneEntry() {
        runUntilFourMillisBeforeABusyRound();
        int entryCountBefore = log.entryCount;

        for (int index = 0; index < 100; index++) {
            offerBatch("relayed", 50);
            sequencer.releaseRound(/* mayStartEarly= */ true);
            runLoad(2, 0);
            offerBatch("late", 1);
            sequencer.releaseRound(/* mayStartEarly= */ true);
            runLoad(18, 0);
        }

        assertThat(log.entryCount - entryCountBefore).isEqualTo(100);
        assertThat(maxLatencyMillis).containsEntry("relayed", COMMIT_MILLIS + 1);
    }

    @Test
    void heldRoundWaitsForALateRelayButNotForASilentOne() {
        runUntilFourMillisBeforeABusyRound();

        offerBatch("before late relay", 1);
        sequencer.holdRound();
        runLoad(6, 0);
        offerBatch("late relay", 1);
        sequencer.releaseRound(/* mayStartEarly= */ true);
        runLoad(14, 0);
        offerBatch("before silent relay", 1);
        sequencer.holdRound();
        runLoad(3, 0);
        sequencer.holdRound();
        runLoad(17, 0);
        offerBatch("beside direct clients", 1);
        sequencer.holdRound();
        sequencer.releaseRound(/* mayStartEarly= */ false);
        runLoad(20, 0);

        assertThat(maxLatencyMillis)
                .containsEntry("late relay", COMMIT_MILLIS)
                .containsEntry("before silent relay", 4 + 5 + COMMIT_MILLIS)
                .containsEntry("beside direct clients", 4 + COMMIT_MILLIS);
    }

    @Test
    void meanWaitLeavesOutTheEntriesOwnTicks() {
        log.tickCostMillis = 200;

        runLoad(30_000, 0);

        assertThat(TimeUnit.NANOSECONDS.toMillis(sequencer.getMeanWaitNanos())).isBetween(1L, COMMIT_MILLIS);
    }

    private void runUntilFourMillisBeforeABusyRound() {
        log.cpuUtilization = 0.9;
        runLoad(2000, 4);
        long nowNanos = time.getMonotonicNanos();
        runLoad((int) TimeUnit.NANOSECONDS.toMillis(log.getRounds().findNextStart(nowNanos) - nowNanos) + 16, 1);
    }

    @Test
    void keepsQuotesFreshAndOtherClientsServedUnderOverload() {
        for (int second = 0; second < 10; second++) {
            runLoad(1000, 500);
            offerBatch("single", 1);
        }
        runLoad(5000, 0);

        assertThat(refusalCounts).containsOnlyKeys("herd");
        assertThat(log.maxQuoteAgeMillis).isLessThan(500);
        assertThat(maxLatencyMillis.get("single")).isLessThan(250);
        assertThat(sequencer.getQueuedCommandCount()).isZero();
    }

    @Test
    void otherClientsWaitForOneEntryOfAClientWithABacklog() {
        for (int index = 0; index < 300; index++) {
            offerBatch("single", 1);
            runLoad(17, index < 50 ? 4 : 500);
        }

        // A round, an entry of 40 ms ahead of the command, and its own entry.
        assertThat(maxLatencyMillis.get("single")).isLessThan(100);
        assertThat(TimeUnit.NANOSECONDS.toMillis(log.leaderNanos)).isGreaterThan(250 * 17 * 9 / 10);
    }

    @Test
    void failsTheBatchesOfAClientThatWaitsForItsEntryWhenStopped() {
        log.commitMillis = 1000;
        offerBatch("single", 1);
        offerBatch("herd", 2000);
        CompletableFuture<BatchOutcome> outcome = new CompletableFuture<>();
        sequencer.offerCommands("herd", () -> true, ScopedCommandBatch.getDefaultInstance(), 1, false, outcome);
        runLoad(100, 0);

        sequencer.stop(new IllegalStateException("not the leader"));

        assertThat(outcome).isCompletedExceptionally();
    }

    @Test
    void servesQuotesAndOtherClientsAtASlowFollowersPace() {
        log.followerSpeed = () -> 0.4;
        runLoad(5000, 500);
        long startNanos = log.leaderNanos;
        for (int second = 0; second < 10; second++) {
            offerBatch("single", 1);
            runLoad(1000, 500);
        }

        assertThat(TimeUnit.NANOSECONDS.toMillis(log.leaderNanos - startNanos)).isBetween(3700L, 4300L);
        assertThat(log.maxFollowerBacklogMillis).isLessThan(1500);
        assertThat(refusalCounts).containsOnlyKeys("herd");
        assertThat(log.maxQuoteAgeMillis).isLessThan(500);
        assertThat(maxLatencyMillis.get("single")).isLessThan(750);

        log.followerSpeed = () -> 1;
        runLoad(1000, 500);
        startNanos = log.leaderNanos;
        runLoad(2000, 500);

        assertThat(TimeUnit.NANOSECONDS.toMillis(log.leaderNanos - startNanos)).isGreaterThan(1900);
    }

    /** The follower executes in one second of every two, so the leader alternates between its pace and the minimum share. */
    @Test
    void ticksKeepTheirIntervalWhileCommandsWaitForAFollower() {
        log.followerSpeed = () -> time.getMonotonicMillis() / 1000 % 2 == 0 ? 0.8 : 0;
        log.tickCostMillis = 20;
        runLoad(30_000, 500);

        assertThat(log.maxQuoteAgeMillis).isLessThan(500);
        assertThat(log.maxFollowerBacklogMillis).isLessThan(1500);
    }

    /** Ticks alone use more than the minimum share. */
    @Test
    void decidesCommandsWhileTicksUseTheWholeAllowance() {
        log.followerSpeed = () -> 0;
        log.tickCostMillis = 110;
        runLoad(10_000, 0);
        offerBatch("single", 1);
        runLoad(1000, 0);

        assertThat(maxLatencyMillis).containsKey("single");
    }

    /** A follower needs as much CPU as its leader, and gets what the equally loaded leader on its own core leaves. */
    @ParameterizedTest
    @CsvSource({"300, 0", "110, 500", "0, 500"})
    void failoverBacklogStaysBoundedOnASaturatedCell(long tickCostMillis, int commandsPerMilli) {
        log.followerSpeed = () -> log.busyUntilNanos > time.getMonotonicNanos() ? 0 : 1;
        log.tickCostMillis = tickCostMillis;
        runLoad(60_000, commandsPerMilli);

        assertThat(log.maxFollowerBacklogMillis).isLessThan(2000);
        assertThat(TimeUnit.NANOSECONDS.toMillis(log.leaderNanos)).isBetween(27_000L, 31_000L);
    }

    /** The followers fill the core, and their garbage collections usually take up to 60 ms. */
    @Test
    void latencyIsNormalWhileFollowersApplyAHerd() {
        assertNormalLatencyDuringCatchUp(60);
    }

    @Test
    @ExpectedFailure(
            "a follower that applies a herd can cause garbage collections of 89 ms, which stop its node's leader too")
    void latencyIsNormalDuringTheLongestCollectionsAfterAHerd() {
        assertNormalLatencyDuringCatchUp(89);
    }

    private void assertNormalLatencyDuringCatchUp(long collectionMillis) {
        log.cpuUtilization = 1;
        log.tickCostMillis = 15;
        runLoad(2000, 4);
        maxLatencyMillis.clear();
        for (int collection = 0; collection < 5; collection++) {
            log.pauseProcess(collectionMillis);
            runLoad(2210, 4);
        }

        assertThat(maxLatencyMillis.get("herd")).isLessThanOrEqualTo(100);
    }

    @Test
    void commandWaitsForAtMostOneSlowTickAfterAHerd() {
        log.tickCostMillis = 110;
        runLoad(10_000, 40);
        runLoad(10_000, 4);
        maxLatencyMillis.clear();
        runLoad(5000, 4);

        assertThat(maxLatencyMillis.get("herd")).isLessThanOrEqualTo(log.tickCostMillis + 40);
    }

    @Test
    void answersCommandsBeforeALongTick() {
        log.cpuUtilization = 0.9;
        log.tickCostMillis = 25;
        runLoad(2000, 4);
        maxLatencyMillis.clear();
        runLoad(5000, 4);

        // A round, the commit and 160 commands, but not the tick.
        assertThat(maxLatencyMillis.get("herd")).isLessThan(55);
        assertThat(log.maxQuoteAgeMillis).isLessThan(350);
    }

    @Test
    void spacesOutTicksThatTakeLongerThanTheirInterval() {
        log.tickCostMillis = 300;
        runLoad(10_000, 4);
        maxLatencyMillis.clear();
        log.maxQuoteAgeMillis = 0;
        runLoad(20_000, 4);

        assertThat(maxLatencyMillis.get("herd")).isLessThan(400);
        assertThat(log.maxQuoteAgeMillis).isLessThan(1000);
    }

    @Test
    void keepsTheBacklogShortWhileMessagesArriveFasterThanTheyApply() {
        log.tickCostMillis = 100;
        runMessageLoad(20, 300);
        maxLatencyMillis.clear();
        log.maxQuoteAgeMillis = 0;
        log.maxBacklogMillis = 0;
        runMessageLoad(120, 300);

        assertThat(log.maxBacklogMillis).isLessThan(600);
        assertThat(log.maxQuoteAgeMillis).isLessThan(1000);
        assertThat(maxLatencyMillis.get("herd")).isLessThan(1000);
        assertThat(refusalCounts).isEmpty();
    }

    @Test
    void pipelinesShortTicksWhileTheyCommitSlowly() {
        log.commitMillis = 600;
        runMessageLoad(40, 10);

        assertThat(log.maxQuoteAgeMillis).isLessThan(1000);
    }

    @Test
    void failsQueuedBatchesWhenStopped() {
        CompletableFuture<BatchOutcome> outcome = new CompletableFuture<>();
        sequencer.offerCommands("single", () -> true, ScopedCommandBatch.getDefaultInstance(), 1, false, outcome);

        sequencer.stop(new IllegalStateException("not the leader"));
        runLoad(1000, 0);

        assertThat(outcome).isCompletedExceptionally();
        assertThat(log.entryCount).isZero();
    }

    /** Offers one message on each of {@code linkCount} links per tick interval of their sender. */
    private void runMessageLoad(int tickCount, int linkCount) {
        MessageBatch.Builder batch = MessageBatch.newBuilder();
        for (int link = 0; link < linkCount; link++) {
            batch.addMessagesBuilder().setSenderId("feeder-" + link).setRecipientId("substation");
        }
        for (int tick = 0; tick < tickCount; tick++) {
            sequencer.offerMessages(batch.build(), /* isDeferrable= */ false);
            runLoad(250, 1);
        }
    }

    private void runLoad(int durationMillis, int commandsPerMilli) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            if (commandsPerMilli > 0) {
                offerBatch("herd", commandsPerMilli);
            }
            scheduler.runDueTask();
            time.advance(1);
            log.applyDueEntries();
            log.advanceFollower();
        }
    }

    private void offerBatch(String clientName, int commandCount) {
        ScopedCommandBatch batch = ScopedCommandBatch.newBuilder()
                .setCommands(ByteString.copyFrom(new byte[commandCount * COMMAND_BYTES]))
                .build();
        long sentMillis = time.getMonotonicMillis();
        CompletableFuture<BatchOutcome> outcome = new CompletableFuture<>();
        var unused = outcome.thenRun(
                () -> maxLatencyMillis.merge(clientName, time.getMonotonicMillis() - sentMillis, Math::max));
        if (!sequencer.offerCommands(clientName, () -> true, batch, commandCount, false, outcome)) {
            refusalCounts.merge(clientName, 1, Integer::sum);
        }
    }

    /** Holds the sequencer's one wake-up, and starts no thread. */
    private final class VirtualScheduler extends ScheduledThreadPoolExecutor {
        private Runnable task;
        private long dueNanos = Long.MAX_VALUE;

        VirtualScheduler() {
            super(0);
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
            task = command;
            dueNanos = time.getMonotonicNanos() + unit.toNanos(delay);
            return null;
        }

        void runDueTask() {
            while (dueNanos <= time.getMonotonicNanos()) {
                dueNanos = Long.MAX_VALUE;
                task.run();
            }
        }
    }

    private final class VirtualLog implements Sequencer.Environment {
        private final NavigableMap<Long, Proposal> proposalsByAppliedNanos = new TreeMap<>();
        private long busyUntilNanos;
        private long tickMillis = time.getMonotonicMillis();
        private long maxQuoteAgeMillis;
        private int entryCount;
        private long maxBacklogMillis;
        private final AdmissionLimit admission = new AdmissionLimit();

        /** The follower's present share of a core like the leader's. */
        private DoubleSupplier followerSpeed = () -> 1;

        private long leaderNanos;
        private long followerNanos;
        private long maxFollowerBacklogMillis;
        private long tickCostMillis;
        private long commitMillis = COMMIT_MILLIS;
        private final RoundClock roundClock = new RoundClock();
        private double cpuUtilization;
        private int maxInFlightOrderCount = Integer.MAX_VALUE;

        @Override
        public int getMaxInFlightOrderCount() {
            return maxInFlightOrderCount;
        }

        @Override
        public BatchSchedule getRounds() {
            roundClock.update(cpuUtilization, false, time.getMonotonicMillis(), time.getMonotonicNanos());
            return roundClock.getRounds();
        }

        @Override
        public boolean isTooFarAhead() {
            return admission.isReached(leaderNanos);
        }

        @Override
        public boolean isNearBacklogLimit() {
            return admission.isNear(leaderNanos);
        }

        @Override
        public OptionalLong findMarketMillis() {
            return OptionalLong.of(0);
        }

        @Override
        public void append(Proposal proposal) {
            long committedNanos = time.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(commitMillis - 1);
            busyUntilNanos = Math.max(busyUntilNanos, committedNanos)
                    + 1
                    + getTickNanos(proposal)
                    + getMessageNanos(proposal)
                    + proposal.commandCount * COMMAND_NANOS;
            proposalsByAppliedNanos.put(busyUntilNanos, proposal);
            entryCount++;
            maxBacklogMillis =
                    Math.max(maxBacklogMillis, TimeUnit.NANOSECONDS.toMillis(busyUntilNanos - committedNanos));
        }

        /** Simulates a millisecond of the follower. */
        void advanceFollower() {
            followerNanos = Math.min(
                    leaderNanos, followerNanos + (long) (followerSpeed.getAsDouble() * TimeSource.NANOS_PER_MILLI));
            maxFollowerBacklogMillis =
                    Math.max(maxFollowerBacklogMillis, TimeUnit.NANOSECONDS.toMillis(leaderNanos - followerNanos));
            if (time.getMonotonicMillis() % 100 == 0) {
                admission.update(leaderNanos, followerNanos, time.getMonotonicNanos());
            }
        }

        void pauseProcess(long pauseMillis) {
            busyUntilNanos =
                    Math.max(busyUntilNanos, time.getMonotonicNanos()) + TimeUnit.MILLISECONDS.toNanos(pauseMillis);
        }

        private long getTickNanos(Proposal proposal) {
            return proposal.entry.getTick() ? TimeUnit.MILLISECONDS.toNanos(tickCostMillis) : 0;
        }

        private long getMessageNanos(Proposal proposal) {
            return proposal.entry.getMessageBatchesList().stream()
                    .mapToLong(batch -> batch.getMessagesCount() * MESSAGE_NANOS)
                    .sum();
        }

        void applyDueEntries() {
            maxQuoteAgeMillis = Math.max(maxQuoteAgeMillis, time.getMonotonicMillis() - tickMillis);
            while (proposalsByAppliedNanos.floorKey(time.getMonotonicNanos()) != null) {
                Proposal proposal = proposalsByAppliedNanos.pollFirstEntry().getValue();
                tickMillis = proposal.entry.getTick() ? proposal.entry.getMonotonicMillis() : tickMillis;
                leaderNanos +=
                        proposal.commandCount * COMMAND_NANOS + getTickNanos(proposal) + getMessageNanos(proposal);
                List<BatchOutcome> outcomes = Collections.nCopies(proposal.entry.getCommandBatchesCount(), null);
                proposal.complete(new EntryOutcome(
                        null,
                        List.of(),
                        List.of(),
                        outcomes,
                        null,
                        getTickNanos(proposal),
                        proposal.commandCount * COMMAND_NANOS,
                        getMessageNanos(proposal)));
            }
        }
    }
}
