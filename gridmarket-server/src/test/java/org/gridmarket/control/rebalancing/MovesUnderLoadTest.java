package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.TestClusters;
import org.gridmarket.shard.TestCommands;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class MovesUnderLoadTest {
    private static final String FEEDER_ID = "north-1";
    private static final String DEVICE_ID = "ev-1";

    @TempDir
    Path directory;

    private final AtomicBoolean stopped = new AtomicBoolean();
    private final Queue<CommandResult> results = new ConcurrentLinkedQueue<>();

    @Test
    void clientsFollowMovesAndLeaderChanges() throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile());
                GridClient trader = GridClient.create(cluster.getClusterFile());
                GridClient reader = GridClient.create(cluster.getClusterFile());
                GridClient staleClient = GridClient.create(cluster.getClusterFile())) {
            int firstShardId = staleClient.getQueries().getRoutingTable().join().getShardId(FEEDER_ID);
            List<Subscriber> subscribers = new ArrayList<>(List.of(
                    new Subscriber(trader, EventSelection.FROM_START),
                    new Subscriber(reader, EventSelection.FROM_NOW.withFeeders(List.of(FEEDER_ID)))));
            subscribers
                    .get(1)
                    .subscription
                    .awaitPositions(Map.of(1, 0L, 2, 0L, 3, 0L))
                    .join();
            Future<Long> sentCount = threads.submit(() -> sendCommands(trader));
            Future<?> reading = threads.submit(() -> repeatUnaryCalls(reader));

            for (int moveIndex = 0; moveIndex < 5; moveIndex++) {
                moveFeeder(cluster, operator, (firstShardId + moveIndex) % 3 + 1, moveIndex == 2);
            }
            stopped.set(true);
            reading.get();

            assertThat(sentCount.get()).isEqualTo(results.size());
            assertThat(results).hasOnlyElementsOfType(CommandResult.Decided.class);
            checkRepeat(staleClient);
            awaitForecastReservation(operator);
            subscribers.add(new Subscriber(staleClient, EventSelection.FROM_START.withFeeders(List.of(FEEDER_ID))));
            subscribers.add(new Subscriber(staleClient, EventSelection.FROM_START));
            long eventCount =
                    reader.getQueries().listDeviceEvents(DEVICE_ID, 0, 1).join().lastSequence();
            Map<Integer, Long> positions = reader.getQueries()
                    .getSettlement(0, InputBounds.MAX_TIME_MILLIS)
                    .join()
                    .positionsByShardId();
            subscribers.forEach(subscriber -> subscriber.checkSequences(positions, eventCount));
        } finally {
            threads.shutdownNow();
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    private static void moveFeeder(LocalCluster cluster, GridClient operator, int shardId, boolean killsSourceLeader)
            throws Exception {
        MarketMover mover = new MarketMover(operator);
        List<PlannedMove> moves = mover.planMoves(List.of("north"), true, shardId);
        String leaderId =
                cluster.awaitHealthy().getShards(moves.get(0).sourceShardId()).getLeaderNodeId();
        if (killsSourceLeader) {
            operator.callAnyNode(
                            RebalancingGrpc.getStartMoveMethod(),
                            StartMoveRequest.newBuilder()
                                    .addAllMarketIds(moves.get(0).listMarketIds())
                                    .setDestinationShardId(shardId)
                                    .build())
                    .join();
            cluster.killNode(leaderId);
        }
        assertThat(mover.runMoves(moves, result -> assertThat(result.error()).isEmpty()))
                .isTrue();
        assertThat(operator.getQueries().getShard(shardId).join().marketIds()).contains("north", FEEDER_ID);
        if (killsSourceLeader) {
            cluster.startNode(leaderId);
        }
    }

    /** Sends one device's commands without waiting for their results, so that any reordering shows as a gap. */
    private long sendCommands(GridClient client) throws InterruptedException {
        long sequence = 0;
        while (!stopped.get()) {
            client.send(TestCommands.createCommand(DEVICE_ID, ++sequence), FEEDER_ID, results::add);
            Thread.sleep(2);
        }
        client.awaitIdle();
        return sequence;
    }

    private void repeatUnaryCalls(GridClient client) {
        while (!stopped.get()) {
            CompletableFuture<?> others = CompletableFuture.allOf(
                    client.getQueries().getQuote(FEEDER_ID),
                    client.getQueries().listDeviceEvents(DEVICE_ID, 0, 10),
                    client.getOperations().apply(new Operation.SetMargin(FEEDER_ID, 0)));
            var markets = client.getQueries().listMarkets();
            var homeDevices = client.getQueries().listHomeDevices("home-1");
            TestClusters.assertDecided(client.submitNext(CommandRequest.cancel("battery-1", "none"))
                    .join());
            assertThat(markets.join()).hasSize(5);
            assertThat(homeDevices.join()).hasSize(2);
            others.join();
        }
    }

    /** A forecast becomes effective only after a summary has reached the root and its signal has come back. */
    private static void awaitForecastReservation(GridClient client) throws InterruptedException {
        BaseLoad load = new BaseLoad(TestClusters.CLOCK.startMillis() + 2 * BaseLoad.PERIOD_MILLIS, 12_345);
        client.getOperations()
                .apply(new Operation.SetBaseLoad(FEEDER_ID, List.of(load)))
                .join();
        while (client.getQueries().listMarkets().join().stream()
                .anyMatch(market -> market.changeStatus().isPending())) {
            Thread.sleep(20);
        }
    }

    private void checkRepeat(GridClient client) {
        CompletableFuture<CommandResult> repeat = new CompletableFuture<>();
        client.send(TestCommands.createCommand(DEVICE_ID, 1), FEEDER_ID, repeat::complete);
        CommandResult.Decided decided = (CommandResult.Decided) repeat.join();
        assertThat(decided.repeated()).isTrue();
        assertThat(decided.event().getEncoding())
                .isEqualTo(((CommandResult.Decided) results.element()).event().getEncoding());
        assertThat(client.submitNext(CommandRequest.cancel("absent", "none"), FEEDER_ID)
                        .join())
                .isInstanceOf(CommandResult.UnknownDevice.class);
    }

    private static final class Subscriber {
        final Queue<Long> sequences = new ConcurrentLinkedQueue<>();
        final EventSubscription subscription;

        Subscriber(GridClient client, EventSelection selection) {
            subscription = client.subscribeEvents(selection, (shardId, event) -> {
                if (event.getDeviceId().equals(DEVICE_ID)) {
                    sequences.add(event.getSequence());
                }
            });
        }

        void checkSequences(Map<Integer, Long> positions, long minimumCount) {
            subscription.awaitPositions(positions).join();
            List<Long> received = List.copyOf(sequences);
            assertThat(received)
                    .isEqualTo(LongStream.rangeClosed(1, Math.max(minimumCount, received.size()))
                            .boxed()
                            .toList());
        }
    }
}
