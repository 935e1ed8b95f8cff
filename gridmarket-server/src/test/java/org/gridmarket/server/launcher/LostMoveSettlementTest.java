package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.client.ChargeStream;
import org.gridmarket.client.EventSelection;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.Replay;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the settlement after the loss of a move. */
class LostMoveSettlementTest extends LostMoveFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void tradeThatWasLostWithADepartureIsSettled(int firstShardId) throws Exception {
        List<SettlementRow> expectedRows = loseTradeAndDeparture(firstShardId);

        assertThat(listSettlement()).isNotEmpty().isEqualTo(expectedRows);
        int changeCount = client.getQueries().listDeviceEvents("ev-1", 0, 1000).join().events().stream()
                .mapToInt(DeviceEvent::getChangeCount)
                .sum();
        assertThat(changeCount).isPositive();
        cluster.close();
        Replay.Summary replay = Replay.writeResults(directory, directory.resolve("replayed"));
        assertThat(replay.incompleteMarketIds()).isEmpty();
        assertThat(Files.readAllLines(directory.resolve("replayed/fills.csv")))
                .filteredOn(line -> line.contains(",missed,"))
                .doesNotHaveDuplicates()
                .hasSize(changeCount);
        assertThat(replay.settlementGaps()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4", "4 2", "3 4"})
    void tradeThatWasLostWithAnArrivalAndADepartureIsSettled(String laterShardIds) throws Exception {
        moveMarkets(List.of(FEEDER_ID), 6);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        placeOrder("missed");
        for (String shardId : Splitter.on(' ').split(laterShardIds)) {
            moveMarkets(List.of(FEEDER_ID), Integer.parseInt(shardId));
        }
        List<SettlementRow> expectedRows = listSettlement();

        recoverCell();

        awaitRepair();
        assertThat(listSettlement()).isNotEmpty().isEqualTo(expectedRows);
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Replay.writeResults(directory, directory.resolve("replayed")).settlementGaps())
                .isEmpty();
    }

    @Test
    void settlementOfAStayBeyondTheRetentionIsRefused() throws Exception {
        stopCluster();
        directory = directory.resolve("fast");
        long startMillis = TestClusters.CLOCK.startMillis();
        startCluster(new ClockDefinition(true, startMillis, 20_000));
        client.callAnyNode(
                        ControlGrpc.getSetParametersMethod(),
                        Parameters.newBuilder()
                                .putValues(Parameter.SETTLEMENT_RETENTION_DAYS.getKey(), 1)
                                .build())
                .join();
        moveMarkets(List.of(FEEDER_ID), 1);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 4);
        long expiryMillis = readClockMillis() + Duration.ofDays(2).toMillis();
        awaitCondition()
                .until(() ->
                        readClockMillis() > expiryMillis + Duration.ofHours(3).toMillis());

        recoverCell();

        awaitCondition()
                .ignoreExceptions()
                .until(() -> client.getQueries().getShard(1).join().marketIds(), ids -> !ids.contains(FEEDER_ID));
        assertThatThrownBy(
                        () -> client.getQueries().getSettlement(0, expiryMillis).join())
                .hasMessageContaining("is incomplete");
        assertThatThrownBy(() ->
                        client.getQueries().checkSettlement(0, Long.MAX_VALUE).join())
                .hasMessageContaining("is incomplete");
        long slotEndMillis =
                expiryMillis - expiryMillis % Duration.ofMinutes(30).toMillis();
        assertThatThrownBy(
                        () -> ChargeStream.open(client, 0, slotEndMillis, false).join())
                .hasMessageContaining("is incomplete");
        client.getQueries().checkSettlement(0, startMillis).join();
        client.getQueries().checkSettlement(expiryMillis, Long.MAX_VALUE).join();
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Replay.writeResults(directory, directory.resolve("replayed")).settlementGaps())
                .isNotEmpty();
    }

    @Test
    void marketThatPassedThroughTheCellWithoutAnEventLosesNothing() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 6);
        placeOrder("before");
        List<SettlementRow> expectedRows = listSettlement();
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        moveMarkets(List.of(FEEDER_ID), 4);

        recoverCell();

        awaitRepair();
        assertThat(listSettlement()).isNotEmpty().isEqualTo(expectedRows);
        TestClusters.confirmRecovery(cluster);
        awaitCondition()
                .until(() -> ClusterMonitor.listProblems(new ClusterMaintenance(client).readStatus())
                        .isEmpty());
        placeOrder("after");
        Set<String> streamedOrderIds = ConcurrentHashMap.newKeySet();
        client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> streamedOrderIds.add(event.getOrderId()));
        awaitCondition().until(() -> streamedOrderIds.containsAll(List.of("before", "after")));
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    private long readClockMillis() {
        return client.getQueries().getClock().join().readingMillis();
    }

    private List<SettlementRow> listSettlement() {
        return client
                .getQueries()
                .getSettlement(TestClusters.CLOCK.startMillis(), TestClusters.SCENARIO.getEndMillis())
                .join()
                .rows()
                .stream()
                .filter(row -> !row.money().equals(Money.ZERO))
                .toList();
    }

    /** Returns the settlement from before the loss. */
    private List<SettlementRow> loseTradeAndDeparture(int firstShardId) throws Exception {
        moveMarkets(List.of(FEEDER_ID), firstShardId);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        placeOrder("missed");
        moveMarkets(List.of(FEEDER_ID), 4);
        List<SettlementRow> rows = listSettlement();
        recoverCell();

        awaitRepair();
        return rows;
    }
}
