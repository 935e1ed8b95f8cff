package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.LoopbackPorts;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Recovers node processes from data in which one shard is older than the others. Its feeder has forgotten a cancel, and
 * the supply point has sold that headroom to another feeder, so the two stored schedules together exceed the limit.
 */
@Timeout(180)
class RestoredHeadroomTest {
    private static final Scenario SCENARIO =
            Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "small-network"));
    private static final ClockDefinition CLOCK = new ClockDefinition(true, SCENARIO.getStartMillis(), 1);
    private static final long START_MILLIS =
            CLOCK.startMillis() + Duration.ofMinutes(30).toMillis();
    private static final long END_MILLIS = START_MILLIS + Duration.ofMinutes(30).toMillis();
    private static final int LIMIT_WATTS = 10_000;
    private static final int ORDER_WATTS = 7000;

    private record Buyer(String deviceId, String feederId) {}

    private static final Buyer NORTH = new Buyer("ev-1", "north-1");
    private static final Buyer SOUTH = new Buyer("ev-2", "south-1");

    @TempDir
    static Path directory;

    private static Buyer firstBuyer;
    private static Buyer secondBuyer;
    private static int oldShardId;
    private static NodeBundle survivor;

    @BeforeAll
    static void sellTheHeadroomTwiceInTurn() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(createOptions("original"), SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            assignRoles(client.getQueries().getRoutingTable().join());
            client.getOperations()
                    .apply(new Operation.AddLimit(
                            "gsp", "derating", START_MILLIS, END_MILLIS, LIMIT_WATTS, LIMIT_WATTS))
                    .join();
            waitUntil(() -> assertThat(client.getQueries()
                            .getMarket("gsp")
                            .join()
                            .slots()
                            .get(1)
                            .importFlow()
                            .exposureWatts())
                    .isLessThanOrEqualTo(LIMIT_WATTS));
            buyHeadroom(client, firstBuyer);
            copyOldShard(survivor.getDataDirectory(), directory.resolve("old-disk"));
            new ClusterBackup(directory.resolve("old-backup")).writeBackup(new ClusterMaintenance(client));

            submitCommand(client, firstBuyer, CommandRequest.cancel(firstBuyer.deviceId(), "charge"));
            buyHeadroom(client, secondBuyer);
            new ClusterBackup(directory.resolve("backup")).writeBackup(new ClusterMaintenance(client));
        }
    }

    @Test
    void limitHoldsAfterARestoreOfSnapshotsFromDifferentTimes() throws Exception {
        copyOldShard(directory.resolve("old-backup"), directory.resolve("backup"));
        int basePort = LoopbackPorts.findFreeRange(9);
        new ClusterDirectory(directory.resolve("restored"))
                .createCluster(
                        new ClusterSpecification(Collections.nCopies(3, LoopbackPorts.HOST), basePort, 0, CLOCK, false),
                        new ClusterBackup(directory.resolve("backup")));

        assertOnlyTheSecondBuyerKeepsTheHeadroom("restored");
    }

    @Test
    void limitHoldsAfterAForcedRecoveryOfALaggingReplica() throws Exception {
        copyOldShard(directory.resolve("old-disk"), survivor.getDataDirectory());
        new ClusterDirectory(directory.resolve("original")).forceRecovery(survivor);

        assertOnlyTheSecondBuyerKeepsTheHeadroom("original");
    }

    private static void assertOnlyTheSecondBuyerKeepsTheHeadroom(String clusterName) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(createOptions(clusterName), null);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.confirmRecovery(maintenance.readRecovery(Duration.ofSeconds(60)));
            assertThat(client.getQueries()
                            .getDevice(firstBuyer.deviceId())
                            .join()
                            .nextSequence())
                    .as("the sequence of the lost cancel")
                    .isEqualTo(2);
            waitUntil(() ->
                    assertThat(getScheduledWatts(client, firstBuyer)).isLessThanOrEqualTo(LIMIT_WATTS - ORDER_WATTS));
            assertThat(getScheduledWatts(client, secondBuyer)).isEqualTo(ORDER_WATTS);

            submitCommand(client, secondBuyer, CommandRequest.cancel(secondBuyer.deviceId(), "charge"));
            waitUntil(() -> assertThat(getScheduledWatts(client, firstBuyer)).isEqualTo(ORDER_WATTS));
        }
    }

    private static void assignRoles(RoutingTable table) {
        boolean isNorthWithRoot = table.getShardId(NORTH.feederId()) == table.getShardId("gsp");
        firstBuyer = isNorthWithRoot ? SOUTH : NORTH;
        secondBuyer = isNorthWithRoot ? NORTH : SOUTH;
        oldShardId = table.getShardId(firstBuyer.feederId());
        assertThat(oldShardId).isNotIn(table.getShardId("gsp"), table.getShardId(secondBuyer.feederId()));
        survivor = NodeBundle.read(new ClusterDirectory(directory.resolve("original"))
                .getBundleDirectory(table.shards().get(oldShardId).leaderHint()));
    }

    private static void buyHeadroom(GridClient client, Buyer buyer) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                ORDER_WATTS / 2,
                START_MILLIS,
                END_MILLIS,
                ORDER_WATTS,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        submitCommand(client, buyer, CommandRequest.place(buyer.deviceId(), "charge", terms));
        waitUntil(() -> assertThat(getScheduledWatts(client, buyer)).isEqualTo(ORDER_WATTS));
    }

    private static void submitCommand(GridClient client, Buyer buyer, CommandRequest request) {
        assertThat(client.submitNext(request, buyer.feederId()).join()).isInstanceOf(CommandResult.Decided.class);
    }

    private static int getScheduledWatts(GridClient client, Buyer buyer) {
        return client.getQueries().getDevice(buyer.deviceId()).join().orders().stream()
                .flatMap(order -> order.schedule().stream())
                .mapToInt(DeviceDetail.Fill::powerWatts)
                .sum();
    }

    private static void copyOldShard(Path sourceDirectory, Path targetDirectory) throws IOException {
        Path source = getOldShardLog(sourceDirectory);
        Path target = Files.createDirectories(getOldShardLog(targetDirectory));
        MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)));
            }
        }
    }

    private static Path getOldShardLog(Path dataDirectory) {
        return ShardDirectory.of(dataDirectory.resolve(ShardDirectory.PARENT_NAME), oldShardId)
                .getLogDirectory();
    }

    private static LocalClusterOptions createOptions(String clusterName) {
        return LocalClusterOptions.create(directory.resolve(clusterName))
                .withClock(CLOCK)
                .withJvmOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    }

    private static void waitUntil(ThrowingRunnable assertion) {
        await().atMost(Duration.ofSeconds(60)).untilAsserted(assertion);
    }
}
