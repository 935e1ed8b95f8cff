package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recovery loses enrolments whose feeders a client has cached, and they are repeated on another feeder. */
@Timeout(120)
class LostEnrolmentTest {
    /** One for each kind of call, because the first call corrects the cache. */
    private static final List<String> DEVICE_IDS = List.of("read", "numbered", "unnumbered", "removed");

    @Test
    void clientFindsTheDevicesOnTheirNewFeeder(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            TestClusters.moveMarkets(client, List.of("north-1"), 1);
            TestClusters.moveMarkets(client, List.of("south-1"), 2);
            TestClusters.stopCurrentSurvivor(cluster);
            enrolDevices(client, "north-1");
            DEVICE_IDS.forEach(
                    deviceId -> client.getQueries().getFeederId(deviceId).join());
            TestClusters.recoverFirstCell(cluster, directory);
            TestClusters.confirmRecovery(cluster);
            cluster.awaitHealthy();
            enrolDevices(client, "south-1");

            List<CompletableFuture<CommandResult>> numbered = LongStream.rangeClosed(1, 5)
                    .mapToObj(sequence -> client.submit(
                            CommandRequest.cancel("numbered", "order").toCommand(sequence)))
                    .toList();

            numbered.forEach(result -> TestClusters.assertDecided(result.join()));
            TestClusters.assertDecided(client.submitNext(CommandRequest.cancel("unnumbered", "order"))
                    .join());
            assertThat(client.getQueries().getDevice("read").join().device().feederId())
                    .isEqualTo("south-1");
            client.getQueries()
                    .callWithFeederId(
                            "removed",
                            feederId -> client.getOperations()
                                    .apply(new Operation.RemoveDevices(feederId, List.of("removed"))))
                    .join();
            assertThat(client.getQueries().getDevice("removed").join().removed())
                    .isTrue();
        }
    }

    private static void enrolDevices(GridClient client, String feederId) {
        List<Device> devices = DEVICE_IDS.stream()
                .map(deviceId -> new Device(deviceId, deviceId, feederId, DeviceKind.EV, 7000, 0))
                .toList();
        client.getOperations().enrolDevices(devices, /* isDryRun= */ false).join();
    }
}
