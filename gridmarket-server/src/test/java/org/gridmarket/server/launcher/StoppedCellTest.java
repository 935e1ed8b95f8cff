package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The second cell stays stopped, so a call that needs it cannot succeed, whatever its timeout. */
@Timeout(120)
class StoppedCellTest {
    private static final String FEEDER_ID = "north-1";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private static LocalCluster cluster;
    private static GridClient client;

    @BeforeAll
    static void stopSecondCell(@TempDir Path directory) throws Exception {
        cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
        client = GridClient.create(cluster.getClusterFile());
        ControlView view = new ControlView(new ClusterMaintenance(client).readState());
        assertThat(view.getReplicaNodeIds(1)).contains("node-1");
        if (view.findMarket(FEEDER_ID).getShardId() != 1) {
            TestClusters.moveMarkets(client, List.of(FEEDER_ID), 1);
        }
        assertThat(client.getOperations().apply(createEnrolment("early"))).succeedsWithin(Duration.ofMinutes(1));
        for (String nodeId : List.of("node-4", "node-5", "node-6")) {
            cluster.stopNode(nodeId);
        }
        TestClusters.assertDecided(TestClusters.placeOrder(client, "early", FEEDER_ID, "order"));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    @ExpectedFailure("an enrolment searches every shard for the device's id")
    void deviceIsEnrolledInTheRunningCell() {
        assertThat(client.getOperations().apply(createEnrolment("late"))).succeedsWithin(CALL_TIMEOUT);
    }

    @Test
    @ExpectedFailure("a stream from now needs a position of every shard")
    void streamFromNowStarts() {
        try (var subscription = client.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> {})) {
            assertThat(subscription.awaitStart()).succeedsWithin(CALL_TIMEOUT);
        }
    }

    private static Operation createEnrolment(String deviceId) {
        return new Operation.EnrolDevices(
                FEEDER_ID, List.of(new Device(deviceId, deviceId, FEEDER_ID, DeviceKind.EV, 7000, 0)));
    }
}
