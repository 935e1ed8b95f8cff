package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MovedFeederEnrolmentTest {
    private static final String FEEDER_ID = "north-1";

    @Test
    void formerShardReportsTheMoveAndNoDuplicate(@TempDir Path directory) throws Exception {
        Operation enrolment = new Operation.EnrolDevices(
                FEEDER_ID, List.of(new Device("moved-ev", "moved-home", FEEDER_ID, DeviceKind.EV, 7000, 0)));
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            operator.getOperations().apply(enrolment).join();
            int sourceShardId = operator.getQueries().getRoutingTable().join().getShardId(FEEDER_ID);
            MarketMover mover = new MarketMover(operator);
            mover.runMoves(
                    mover.planMoves(List.of(FEEDER_ID), false, sourceShardId % 3 + 1),
                    result -> assertThat(result.error()).isEmpty());

            assertThatThrownBy(() ->
                            Futures.await(operator.getOperations().applyOnShard(sourceShardId, List.of(enrolment))))
                    .hasMessageContaining("has moved to another shard");
        }
    }
}
