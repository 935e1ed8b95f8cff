package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetClusterStatusRequest;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two cells with small heaps hold a feeder each. Unfilled orders reserve their memory. */
@Timeout(400)
class FullCellTest {
    private static final ClockDefinition CLOCK =
            new ClockDefinition(true, Instant.parse("2030-01-15T17:00:00Z").toEpochMilli(), 1);
    private static final int DEVICE_COUNT = 6000;
    private static final int FIRST_CELL_SHARD_ID = 1;
    private static final int SECOND_CELL_SHARD_ID = 4;
    private static final int BATCH_SIZE = 200;

    /** It needs a fill in each of 864 slots, and its limit price keeps it queued. */
    private static final OrderTerms TERMS = new OrderTerms(
            Side.BUY, 7200, 0, CLOCK.startMillis() + Duration.ofDays(3).toMillis(), 100, ServiceLevel.BRONZE, 1);

    @TempDir
    private Path directory;

    @Test
    void fullCellRefusesOrdersFeedersAndMovesFromAnotherCell() throws Exception {
        LocalClusterOptions options = LocalClusterOptions.create(directory.resolve("cluster"))
                .withClock(CLOCK)
                .withNodeCount(6)
                .withJvmOptions(List.of("-Xmx128m", "-Xmn24m", "-XX:TieredStopAtLevel=1"));
        try (LocalCluster cluster = LocalCluster.start(options, writeScenario());
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);

            assertThat(moveMarket(client, "full", FIRST_CELL_SHARD_ID)).isEmpty();
            assertThat(moveMarket(client, "empty", SECOND_CELL_SHARD_ID)).isEmpty();

            fillCell(client, 0);
            assertThat(moveMarket(client, "empty", FIRST_CELL_SHARD_ID)).contains("has no memory");
            assertThatThrownBy(() -> runDryEnrolment(client, "full", 1))
                    .hasMessageContaining("no memory for more than 0 new devices");

            assertThat(runDryEnrolment(client, "empty", 5000)).isEqualTo(5000);
            fillCell(client, 1);
            AddFeederRequest request = AddFeederRequest.newBuilder()
                    .setId("refused")
                    .setParentId("full-gsp")
                    .build();
            assertThatThrownBy(() -> Futures.await(client.callAnyNode(ControlGrpc.getAddFeederMethod(), request)))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining("has no memory");
            assertThat(maintenance.readState().getMarketsCount()).isEqualTo(4);
        }
    }

    private static long runDryEnrolment(GridClient client, String feederId, int deviceCount) {
        List<Device> devices = IntStream.range(0, deviceCount)
                .mapToObj(index -> new Device("new-" + index, "new-" + index, feederId, DeviceKind.EV, 7000, 0))
                .toList();
        return Futures.await(client.getOperations().enrolDevices(devices, /* isDryRun= */ true));
    }

    private static void fillCell(GridClient client, int cellIndex) {
        int batchCount = DEVICE_COUNT / BATCH_SIZE;
        assertThat(IntStream.range(cellIndex * batchCount, (cellIndex + 1) * batchCount)
                        .anyMatch(batch -> isBatchRefused(client, batch)))
                .isTrue();
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(Futures.await(client.callAnyNode(
                                        ControlGrpc.getGetClusterStatusMethod(),
                                        GetClusterStatusRequest.getDefaultInstance()))
                                .getNodesList()
                                .subList(3 * cellIndex, 3 * cellIndex + 3))
                        .anyMatch(node -> node.getMemoryState() == MemoryState.MEMORY_CRITICAL)
                        .allMatch(node -> node.getMemoryUsedBytes() < node.getMemoryLimitBytes() * 6 / 5));
    }

    private static boolean isBatchRefused(GridClient client, int batchIndex) {
        List<CompletableFuture<CommandResult>> results = IntStream.range(
                        batchIndex * BATCH_SIZE, (batchIndex + 1) * BATCH_SIZE)
                .mapToObj(index -> client.submit(
                        new Command("device-" + index, 1, Action.PLACE, "order", TERMS, Command.NO_QUOTE)))
                .toList();
        return results.stream()
                .anyMatch(result ->
                        ((CommandResult.Decided) result.join()).event().getRefusalReason()
                                == RefusalReason.MEMORY_FULL);
    }

    /** Returns the error of the move, or an empty string. */
    private static String moveMarket(GridClient client, String marketId, int shardId) throws InterruptedException {
        MarketMover mover = new MarketMover(client);
        List<String> errors = new ArrayList<>();
        mover.runMoves(mover.planMoves(List.of(marketId), false, shardId), result -> errors.add(result.error()));
        return String.join("", errors);
    }

    private Scenario writeScenario() throws IOException {
        Path files = Files.createDirectories(directory.resolve("scenario"));
        Files.writeString(files.resolve("network.csv"), """
                node_id,parent_id,kind,import_limit_kw,export_limit_kw
                full-gsp,,gsp,900,900
                full,full-gsp,feeder,900,900
                empty-gsp,,gsp,900,900
                empty,empty-gsp,feeder,900,900
                """);
        Files.writeString(
                files.resolve("devices.csv"),
                IntStream.range(0, 2 * DEVICE_COUNT)
                        .mapToObj(index -> "device-%1$d,home-%1$d,%2$s,battery,7,0\n"
                                .formatted(index, index < DEVICE_COUNT ? "full" : "empty"))
                        .collect(Collectors.joining(
                                "", "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\n", "")));
        Files.writeString(files.resolve("supply.csv"), """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T17:00:00Z,full-gsp,2030-01-15T18:00:00Z,50,900
                2030-01-15T17:00:00Z,empty-gsp,2030-01-15T18:00:00Z,50,900
                """);
        Files.writeString(files.resolve("parameters.csv"), "name,value\nslot_minutes,5\nhorizon_hours,72\n");
        return Scenario.open(files);
    }
}
