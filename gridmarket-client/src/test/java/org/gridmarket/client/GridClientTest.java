package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gridmarket.client.ClientException.Kind;
import org.gridmarket.client.ScriptedCluster.Step;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GridClientTest {
    private ScriptedCluster cluster;
    private GridClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ScriptedCluster();
        client = GridClient.create(cluster.createOptions());
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void findsAFeederThatTheNodesHaveNotCachedYet() {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();

        client.send(
                new Command("d1", 1, Action.CANCEL, "order", null, Command.NO_QUOTE),
                ScriptedCluster.UNCACHED_FEEDER_ID,
                result::complete);

        assertThat(result.join()).isInstanceOf(CommandResult.Decided.class);
    }

    @Test
    void reportsEachKindOfOutcome() {
        assertThat(awaitDecision(client.submit(createCommand(1))).repeated()).isFalse();
        assertThat(awaitDecision(client.submit(createCommand(1))).repeated()).isTrue();
        assertThat(client.submit(CommandRequest.cancel("d1", "other").toCommand(1))
                        .join())
                .isEqualTo(new CommandResult.PayloadConflict());
        assertThat(client.submit(createCommand(3)).join()).isEqualTo(new CommandResult.Gap(2));
        Command unknown = CommandRequest.cancel("d9", "o").toCommand(1);
        assertThat(client.submit(unknown).join()).isEqualTo(new CommandResult.UnknownDevice());
        assertThat(sendCommand(unknown, ScriptedCluster.FEEDER_ID).join()).isEqualTo(new CommandResult.UnknownDevice());
        assertThat(sendCommand(createCommand(2), "f9").join()).isEqualTo(new CommandResult.UnknownDevice());
    }

    @Test
    void keepsADevicesOrderWhenALaterBatchOvertakesARefusedOne() {
        cluster.steps.addAll(List.of(Step.OVERLOAD_LATE, Step.ANSWER, Step.OVERLOAD));

        List<CompletableFuture<CommandResult>> results = sendCommands(1, 3000);

        for (int index = 0; index < results.size(); index++) {
            assertThat(awaitDecision(results.get(index)).event().getCommand()).isEqualTo(createCommand(index + 1));
        }
        assertThat(client.getOverloadRefusalCount()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"EXECUTE_AND_PAUSE", "EXECUTE_AND_STEP_DOWN"})
    void executesOnceAndResumesEventsWhenTheLeaderFailsBeforeAnswering(Step fault) {
        List<Long> sequences = new CopyOnWriteArrayList<>();
        EventSubscription events = client.subscribeEvents(
                EventSelection.FROM_START, (shardId, event) -> sequences.add(event.getSequence()));
        events.awaitPositions(Map.of(ScriptedCluster.SHARD_ID, 0L)).join();
        awaitDecision(client.submit(createCommand(1)));
        cluster.steps.add(fault);

        assertThat(awaitDecision(client.submit(createCommand(2))).repeated()).isTrue();
        assertThat(awaitDecision(client.submit(createCommand(3))).repeated()).isFalse();

        events.awaitPositions(Map.of(ScriptedCluster.SHARD_ID, 3L)).join();
        assertThat(sequences).containsExactly(1L, 2L, 3L);
    }

    @Test
    void movesAUnaryCallAwayFromAPausedLeader() {
        assertThat(client.getQueries().getFeederId("d1").join()).isEqualTo(ScriptedCluster.FEEDER_ID);
        cluster.steps.add(Step.EXECUTE_AND_PAUSE);
        try (GridClient other = GridClient.create(cluster.createOptions())) {
            awaitDecision(other.submit(createCommand(1)));
        }

        assertThat(client.getQueries().getFeederId("d2").join()).isEqualTo(ScriptedCluster.FEEDER_ID);
    }

    @Test
    void survivesTheDeathOfItsOnlySeedNode() {
        awaitDecision(client.submit(createCommand(1)));

        cluster.killLeader();

        assertThat(awaitDecision(client.submit(createCommand(2))).event().getSequence())
                .isEqualTo(2);
        assertThat(client.getQueries().getRoutingTable().join().nodes()).hasSize(2);
    }

    @Test
    void numbersCommandsInOrderAlsoAfterAnotherWriter() {
        awaitDecision(client.submitNext(CommandRequest.cancel("d1", "o1")));
        sendCommands(2, 3).forEach(GridClientTest::awaitDecision);

        List<CompletableFuture<CommandResult>> results = IntStream.rangeClosed(4, 20)
                .mapToObj(sequence -> client.submitNext(CommandRequest.cancel("d1", "o" + sequence)))
                .toList();

        assertThat(results)
                .extracting(result -> awaitDecision(result).event().getCommand())
                .isEqualTo(LongStream.rangeClosed(4, 20)
                        .mapToObj(GridClientTest::createCommand)
                        .toList());
    }

    @Test
    void reportsOverloadAndReusesTheSequenceIfRetriesAreOff() {
        replaceClient(cluster.createOptions().withOverloadRetries(false));
        cluster.steps.add(Step.OVERLOAD);

        CompletableFuture<CommandResult> refused = client.submitNext(CommandRequest.cancel("d1", "refused"));
        CompletableFuture<CommandResult> next = client.submitNext(CommandRequest.cancel("d1", "o1"));

        assertThat(awaitFailure(refused).getKind()).isEqualTo(Kind.OVERLOADED);
        assertThat(awaitFailure(refused).getRetryAfterMillis()).isEqualTo(20);
        assertThat(awaitDecision(next).event().getCommand()).isEqualTo(createCommand(1));
    }

    @Test
    void timesOutAnUnansweredCommand() throws InterruptedException {
        replaceClient(cluster.createOptions().withTimeout(Duration.ofSeconds(1)));
        cluster.steps.add(Step.IGNORE);

        CompletableFuture<CommandResult> result = client.submit(createCommand(1));
        client.awaitIdle();

        assertThat(result).isDone();
        assertThat(awaitFailure(result).getKind()).isEqualTo(Kind.UNAVAILABLE);
    }

    @Test
    void boundsPendingCommandsAndFailsThemOnClose() {
        replaceClient(cluster.createOptions().withMaxPendingCommands(2));
        cluster.steps.addAll(List.of(Step.IGNORE, Step.IGNORE));

        List<CompletableFuture<CommandResult>> results = sendCommands(1, 3);
        client.close();

        assertThat(results)
                .extracting(result -> awaitFailure(result).getKind())
                .containsExactly(Kind.UNAVAILABLE, Kind.UNAVAILABLE, Kind.OVERLOADED);
    }

    @Test
    void failsOnlyTheViewWithABadToken() {
        awaitDecision(client.submit(createCommand(1)));
        GridClient view = client.withToken("invalid");

        assertThat(awaitFailure(view.submit(createCommand(2))).getKind()).isEqualTo(Kind.UNAUTHENTICATED);
        assertThatThrownBy(() -> Futures.await(view.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> {})
                        .getCompletion()))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        exception -> assertThat(exception.getKind()).isEqualTo(Kind.UNAUTHENTICATED));
        assertThat(cluster.getEventCount()).isEqualTo(1);
        assertThat(awaitDecision(client.submit(createCommand(2))).repeated()).isFalse();
    }

    @Test
    void resumesAtTheEventOnWhichAListenerThrew() {
        sendCommands(1, 3).forEach(GridClientTest::awaitDecision);
        EventSubscription failed = client.subscribeEvents(
                EventSelection.FROM_START,
                (shardId, event) -> InputBounds.checkRange("sequence", event.getSequence(), 1, 1));
        assertThatThrownBy(() -> Futures.await(failed.getCompletion())).isInstanceOf(InvalidInputException.class);

        List<Long> sequences = new CopyOnWriteArrayList<>();
        client.subscribeEvents(
                        EventSelection.fromPositions(failed.getPositions()),
                        (shardId, event) -> sequences.add(event.getSequence()))
                .awaitPositions(Map.of(ScriptedCluster.SHARD_ID, 3L))
                .join();

        assertThat(sequences).containsExactly(2L, 3L);
    }

    @Test
    void failsTheSubscriptionWhenAListenerThrowsAnError() {
        sendCommands(1, 3).forEach(GridClientTest::awaitDecision);

        EventSubscription failed = client.subscribeEvents(
                EventSelection.FROM_START,
                (shardId, event) -> assertThat(event.getSequence()).isEqualTo(1));

        assertThat(failed.getCompletion())
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withCauseInstanceOf(AssertionError.class);
    }

    @Test
    void executesACommandThatEqualsAnEarlierOneOfAnotherWriter() {
        awaitDecision(client.submitNext(CommandRequest.cancel("d1", "o1")));
        sendCommands(2, 3).forEach(GridClientTest::awaitDecision);

        CommandResult.Decided decision = awaitDecision(client.submitNext(CommandRequest.cancel("d1", "o2")));

        assertThat(decision.event().getSequence()).isEqualTo(4);
    }

    @Test
    void refusesToResumeWithoutThePositionOfASilentShard() {
        replaceClient(cluster.createOptions().withPath(ClientOptions.Path.DIRECT));
        cluster.addedShardIds.add(2);
        cluster.silentShardIds.add(2);
        EventSubscription events = client.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> {});
        events.awaitPositions(Map.of(ScriptedCluster.SHARD_ID, 0L)).join();

        assertThatThrownBy(() -> EventSelection.fromCursor(events.getCursor()))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        exception -> assertThat(exception.getKind()).isEqualTo(Kind.EXPIRED));
        assertThat(events.formatCursor(events.getPositions())).isNull();
        assertThat(events.awaitStart()).isNotDone();
    }

    @Test
    void deliversNoPastEventOfAShardThatTheCachedTableLacks() {
        replaceClient(cluster.createOptions().withPath(ClientOptions.Path.DIRECT));
        awaitDecision(client.submit(createCommand(1)));
        cluster.addedShardIds.add(2);
        List<Long> sequences = new CopyOnWriteArrayList<>();

        EventSubscription events =
                client.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> sequences.add(event.getSequence()));
        events.awaitPositions(Map.of(2, 1L)).join();
        events.awaitStart().join();

        assertThat(sequences).isEmpty();
        assertThat(EventSelection.fromCursor(events.getCursor()).positionsByShardId())
                .containsOnlyKeys(1, 2);
    }

    private void replaceClient(ClientOptions options) {
        client.close();
        client = GridClient.create(options);
    }

    private List<CompletableFuture<CommandResult>> sendCommands(long firstSequence, long lastSequence) {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> sendCommand(createCommand(sequence), ScriptedCluster.FEEDER_ID))
                .toList();
    }

    private CompletableFuture<CommandResult> sendCommand(Command command, String feederId) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        client.send(command, feederId, result::complete);
        return result;
    }

    private static Command createCommand(long sequence) {
        return CommandRequest.cancel("d1", "o" + sequence).toCommand(sequence);
    }

    private static CommandResult.Decided awaitDecision(CompletableFuture<CommandResult> result) {
        assertThat(result.join()).isInstanceOf(CommandResult.Decided.class);
        return (CommandResult.Decided) result.join();
    }

    private static ClientException awaitFailure(CompletableFuture<CommandResult> result) {
        assertThat(result.join()).isInstanceOf(CommandResult.Failed.class);
        return ((CommandResult.Failed) result.join()).exception();
    }
}
