package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.shard.TestScenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveDriverTest {
    @TempDir
    Path directory;

    @Test
    void aMoveCompletesAfterACrashAtEachStep() throws Exception {
        int crashPoint = 0;
        for (boolean crashed = true; crashed; crashPoint++) {
            try (SimulatedCluster cluster = new SimulatedCluster(directory.resolve("crash-" + crashPoint))) {
                cluster.setMillisPerCall(Duration.ofMinutes(1 + crashPoint % 5).toMillis());
                crashed = false;
                for (int destinationShardId : List.of(2, 1, 2)) {
                    cluster.scheduleCrash(crashPoint);
                    crashed |= cluster.moveMarkets(destinationShardId);
                    assertThat(cluster.getAssignment().getMove().getError()).isEmpty();
                    cluster.checkOwner(destinationShardId);
                }
            }
        }
        assertThat(crashPoint)
                .as("crash points of a move with several deliveries")
                .isGreaterThan(20);
    }

    @Test
    void aMoveCarriesTheRetainedEventsWhenOlderOnesExpireMeanwhile() throws Exception {
        boolean crashed = true;
        for (int crashPoint = 0; crashed; crashPoint += 5) {
            try (SimulatedCluster cluster = new SimulatedCluster(directory.resolve("crash-" + crashPoint))) {
                cluster.setMillisPerCall(Duration.ofMinutes(2).toMillis());
                cluster.setRetainedSegmentCount(1 + crashPoint % 3);
                int expiredCount = 0;
                crashed = false;
                for (int destinationShardId : List.of(2, 1, 2)) {
                    cluster.scheduleCrash(crashPoint);
                    crashed |= cluster.moveMarkets(destinationShardId);
                    assertThat(cluster.getAssignment().getMove().getError()).isEmpty();
                    expiredCount = cluster.checkOwner(destinationShardId);
                }
                assertThat(expiredCount > 0).as("events have expired").isEqualTo(crashed);
            }
        }
    }

    @Test
    void theDestinationKeepsTheSourcePositionOfAMove() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            long startPosition = cluster.getState(1).getHistory().getEndPosition();
            cluster.moveMarkets(2);
            long endPosition = cluster.getState(1).getHistory().getEndPosition();

            cluster.advanceAndRestart(Duration.ZERO);

            assertThat(cluster.getState(2)
                            .getImportedMarkets()
                            .getSourcePositions()
                            .get(1))
                    .isBetween(startPosition, endPosition);
        }
    }

    @Test
    void statementsFollowMovesForSixtyTwoDaysAndThenExpire() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.setRetainedSegmentCount(1);
            for (int destinationShardId : List.of(2, 1, 2, 1)) {
                cluster.advanceAndRestart(Duration.ofDays(62).dividedBy(4));
                cluster.moveMarkets(destinationShardId);
                assertThat(cluster.checkOwner(destinationShardId))
                        .as("expired events")
                        .isPositive();
            }
            cluster.advanceAndRestart(Duration.ZERO);
            cluster.checkStatement(1, 0);

            cluster.advanceAndRestart(Duration.ofDays(66));

            assertThat(cluster.readStatement(1, 0).getLinesList()).isEmpty();
            assertThat(Duration.ofMillis(
                            cluster.readStatement(1, 0).getCompleteFromMillis() - TestScenario.CLOCK.startMillis()))
                    .isEqualTo(Duration.ofDays(62).plusHours(73));
        }
    }

    @Test
    void aMoveKeepsTheStatementsOfAMarketWhoseEarlierStayHasPartlyExpired() throws Exception {
        for (int segmentCount = 1; segmentCount <= 20; segmentCount++) {
            try (SimulatedCluster cluster = new SimulatedCluster(directory.resolve("retained-" + segmentCount))) {
                cluster.setRetainedSegmentCount(Integer.MAX_VALUE);
                cluster.advanceAndRestart(Duration.ofHours(1));
                cluster.moveMarkets(2);
                cluster.moveMarkets(1);
                cluster.setRetainedSegmentCount(segmentCount);
                cluster.advanceAndRestart(Duration.ofHours(1));

                cluster.moveMarkets(2);

                cluster.checkOwner(2);
            }
        }
    }

    @Test
    void aMoveThatNeedsAnUnreachableArchiveFails() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.setRetainedSegmentCount(1);
            cluster.advanceAndRestart(Duration.ofDays(15));
            for (Path file : cluster.getState(1).getHistory().listStatementFiles()) {
                Files.delete(file);
                Files.createSymbolicLink(file, directory.resolve("unmounted"));
            }

            cluster.moveMarkets(2);

            assertThat(cluster.getAssignment().getMove().getError()).contains("external archive");
            assertThat(cluster.getAssignment().getShardId()).isEqualTo(1);
        }
    }

    @Test
    void theSourceResumesAMarketThatTheDestinationRejects() throws Exception {
        boolean crashed = true;
        for (int crashPoint = 0; crashed; crashPoint++) {
            try (SimulatedCluster cluster = new SimulatedCluster(directory.resolve("crash-" + crashPoint))) {
                cluster.applyOperation(
                        2,
                        new Operation.AddMarket(
                                new NetworkNode("other", "south", NodeKind.FEEDER, 1000, 1000),
                                List.of("gsp", "south"),
                                List.of()));
                cluster.applyOperation(
                        2,
                        new Operation.EnrolDevices(
                                "other",
                                List.of(new Device("battery-1", "home", "other", DeviceKind.BATTERY, 1000, 1000))));
                cluster.setMillisPerCall(Duration.ofMinutes(11).toMillis());
                cluster.scheduleCrash(crashPoint);

                crashed = cluster.moveMarkets(2);

                assertThat(cluster.getAssignment().getMove().getError()).contains("device id 'battery-1'");
                cluster.checkOwner(1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, 0, 99, true",
        "3, 1, 0, 99, true",
        "3, 1, 48, 99, true",
        "3, 21, 48, 99, true",
        "3, 5, 48, 1, true",
        "3, 1, 1000, 99, false",
        "3, 5, 1000, 1, false"
    })
    void aRecoveredSourceSettlesItsLostTradesOrReportsAGap(
            int hoursBeforeMove, int moveCount, int hoursAfterMove, int maxStayCount, boolean isSettled)
            throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            List<LogEntry> survivorLog = cluster.copyFirstShardLog();
            cluster.advanceAndRestart(Duration.ZERO);
            cluster.advanceAndRestart(Duration.ofHours(hoursBeforeMove));
            for (int index = 0; index < moveCount; index++) {
                cluster.moveMarkets(2 - index % 2);
            }
            cluster.advanceAndRestart(Duration.ofHours(hoursAfterMove));

            long missingCharges = cluster.recoverFirstShard(directory.resolve("survivor"), survivorLog, maxStayCount);

            Optional<String> gap = cluster.getState(1)
                    .query(view -> view.handoff().getSettlementGaps().describeGap(0, Long.MAX_VALUE));
            assertThat(missingCharges == 0)
                    .as("%d units are missing", missingCharges)
                    .isEqualTo(isSettled);
            assertThat(gap.isEmpty()).as("%s", gap).isEqualTo(isSettled);
        }
    }

    @Test
    void aDeposedLeaderDoesNotFreezeTheMarkets() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.deposeLeader();

            assertThatThrownBy(() -> cluster.moveMarkets(2)).hasMessageContaining("does not lead shard 1");

            cluster.checkOwner(1);
        }
    }

    @Test
    void theSourceRefusesToCreateAMovedMarketAgain() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.moveMarkets(2);

            ApplyOperationsResponse response =
                    cluster.applyOperation(1, Operation.AddMarket.of(TestScenario.SCENARIO.getNetwork(), "north-1"));

            assertThat(response.getMarketMoved()).isTrue();
            List<String> marketIds =
                    cluster.getState(1).query(view -> view.queries().listMarketIds());
            assertThat(marketIds).containsExactly("gsp", "south", "south-1");
        }
    }

    @Test
    void aMoveThatItsDestinationHasPassedEndsOnTheSource() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.commitStep(2, HandoffStep.newBuilder().setMoveId(1000).build());

            cluster.moveMarkets(2);

            assertThat(cluster.getAssignment().getMove().getError()).isEqualTo("shard 2 is already in move 1000");
            cluster.checkOwner(1);
        }
    }

    @Test
    void aMoveToAnUnreachableShardFailsAndCanBeRepeated() throws Exception {
        try (SimulatedCluster cluster = new SimulatedCluster(directory)) {
            cluster.setUnreachableShardId(2);
            cluster.moveMarkets(2);
            assertThat(cluster.getAssignment().getMove().getError()).isEqualTo("no leader");

            // A deposed leader that did reach the destination may still send its freeze.
            cluster.commitStep(
                    1,
                    HandoffStep.newBuilder()
                            .setMoveId(cluster.getAssignment().getMove().getId())
                            .setFreeze(MarketMove.newBuilder().addMarketIds("north-1"))
                            .build());
            cluster.checkOwner(1);

            cluster.setUnreachableShardId(0);
            cluster.moveMarkets(2);
            cluster.checkOwner(2);
        }
    }
}
