package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.gridmarket.client.ScriptedCluster.Step;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GatewayPartitionTest {
    private static final int POLL_MILLIS = 20;
    private static final int NO_LEADER_INDEX = -2;

    private ScriptedCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ScriptedCluster();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void clientLeavesACutOffGatewayOnceTheShardHasALeader() throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.createOptions().withPath(ClientOptions.Path.GATEWAY))) {
            assertThat(sendCommand(client, 1).join()).isInstanceOf(CommandResult.Decided.class);
            waitUntil(client::usesGateway);
            cluster.setLeader(NO_LEADER_INDEX, 1);
            cluster.cutOffShardIds.add(ScriptedCluster.SHARD_ID);

            CompletableFuture<CommandResult> result = sendCommand(client, 2);
            for (int count = 0; count < 50; count++) {
                Thread.sleep(POLL_MILLIS);
                assertThat(cluster.directCallCount).hasValue(0);
            }
            cluster.setLeader(1, 2);
            waitUntil(result::isDone);

            assertThat(result.join()).isInstanceOf(CommandResult.Decided.class);
        }
    }

    @Test
    void clientStaysWithTheRelayWhileANewLeaderIsSlowToAnswer() throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.createOptions().withPath(ClientOptions.Path.GATEWAY))) {
            cluster.isLeaderStalled = true;

            CompletableFuture<CommandResult> result = sendCommand(client, 1);
            waitUntil(() -> result.isDone() || client.getShardSilence().toMillis() > 2000);

            assertThat(cluster.leaderSearchCount).hasValue(0);
            assertThat(cluster.directCallCount).hasValue(0);
            cluster.isLeaderStalled = false;
            cluster.setLeader(1, 2);
            assertThat(result.join()).isInstanceOf(CommandResult.Decided.class);
        }
    }

    @Test
    void clientBypassesARelayThatNeverRespondsBeforeItsSecondTimeout() {
        cluster.areRelaysSilent = true;
        try (GridClient client = GridClient.create(cluster.createOptions().withPath(ClientOptions.Path.GATEWAY))) {
            assertThat(sendCommand(client, 1).join()).isInstanceOf(CommandResult.Decided.class);

            assertThat(cluster.relayStreamCount).hasValueLessThanOrEqualTo(2);
        }
    }

    @Test
    void sendIsDecidedWhileOnlyARelayReachesTheLeader() {
        cluster.setLeader(1, 2);
        cluster.disconnectLeader();
        try (GridClient client = GridClient.create(cluster.createOptions())) {
            assertThat(sendCommand(client, 1).join()).isInstanceOf(CommandResult.Decided.class);
        }
    }

    @Test
    void otherShardsLeaveARelayThatIsCutOffFromOne() throws InterruptedException {
        cluster.addedShardIds.add(2);
        cluster.cutOffShardIds.add(2);
        try (GridClient client = GridClient.create(cluster.createOptions())) {
            client.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> {})
                    .awaitStart()
                    .join();

            waitUntil(() -> cluster.relayStreamCount.get() == 2);

            assertThat(cluster.directCallCount).hasValue(1);
        }
    }

    @Test
    void subscriptionsOfACellShareOneStream() {
        cluster.addedShardIds.addAll(List.of(2, 3));
        try (GridClient client = GridClient.create(cluster.createOptions())) {
            client.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> {})
                    .awaitStart()
                    .join();

            assertThat(cluster.relayStreamCount).hasValue(1);
            assertThat(cluster.directCallCount).hasValue(0);
        }
    }

    @Test
    void subscriptionThatBeganOnAGatewayContinuesDirectly() throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.createOptions().withPath(ClientOptions.Path.GATEWAY))) {
            List<Long> sequences = new CopyOnWriteArrayList<>();
            client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> sequences.add(event.getSequence()));
            sendCommand(client, 1).join();
            waitUntil(() -> sequences.size() == 1);
            assertThat(cluster.directCallCount).hasValue(0);

            cluster.cutOffShardIds.add(ScriptedCluster.SHARD_ID);
            sendCommand(client, 2).join();
            waitUntil(() -> sequences.size() >= 2);

            assertThat(sequences).containsExactly(1L, 2L);
        }
    }

    @Test
    void shardIsUnreachableOnlyWhileNoLeaderAnswersTheSearch() throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.createOptions().withPath(ClientOptions.Path.DIRECT))) {
            cluster.steps.add(Step.IGNORE);
            var unused = sendCommand(client, 1);
            waitUntil(() -> client.getShardSilence().toMillis() > 1500
                    && client.listUnreachableShardIds().isEmpty());
            assertThat(cluster.getEventCount()).isZero();

            cluster.setLeader(NO_LEADER_INDEX, 1);
            waitUntil(() -> client.listUnreachableShardIds().equals(List.of(ScriptedCluster.SHARD_ID)));

            cluster.setLeader(1, 2);
            waitUntil(() -> client.listUnreachableShardIds().isEmpty());
        }
    }

    @Test
    void silentLeaderThatNoFollowerConfirmsIsUnreachable() throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.createOptions().withPath(ClientOptions.Path.DIRECT))) {
            cluster.steps.add(Step.IGNORE);
            var unused = sendCommand(client, 1);
            cluster.pauseFollower();

            waitUntil(() -> client.getShardSilence().toMillis() > 1500);

            assertThat(client.listUnreachableShardIds()).containsExactly(ScriptedCluster.SHARD_ID);
        }
    }

    private static CompletableFuture<CommandResult> sendCommand(GridClient client, long sequence) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        client.send(
                CommandRequest.cancel("d1", "order").toCommand(sequence), ScriptedCluster.FEEDER_ID, result::complete);
        return result;
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(POLL_MILLIS);
        }
    }
}
