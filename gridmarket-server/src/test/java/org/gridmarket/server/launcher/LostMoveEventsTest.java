package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.client.EventSelection;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.Replay;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the stream of all events after the loss of a move. */
class LostMoveEventsTest extends LostMoveFixture {
    @Test
    void tradeOfAMarketWhoseCreationWasLostIsStreamedAuditedAndReplayed() throws Exception {
        loseCreationTradeAndDeparture();
        cluster.awaitHealthy();

        assertThat(streamUntilOrder("missed")).isNotEmpty();
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
        Replay.Summary replay = Replay.writeResults(directory, directory.resolve("replayed"));
        assertThat(replay.incompleteMarketIds()).isEmpty();
        assertThat(Files.readAllLines(directory.resolve("replayed/fills.csv")))
                .filteredOn(line -> line.contains(",missed,"))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    /** The first shard has the market when the survivor stops. It trades on each shard. */
    @ParameterizedTest
    @CsvSource({"1, 4, 150000", "1, 4 2, 0", "1, 3 4, 0", "6, 1 4, 0", "1, 4 1 2, 0"})
    void tradeThatWasLostWithADepartureIsStreamedAndAudited(int firstShardId, String laterShardIds, int amendmentCount)
            throws Exception {
        moveMarkets(List.of(FEEDER_ID), firstShardId);
        placeOrder("before");
        stopSurvivor();
        // A long id makes the events of the first case exceed what one log entry holds.
        String orderId = "missed-".repeat(9);
        placeOrder(orderId);
        amendOrder(orderId, amendmentCount);
        for (String shardId : Splitter.on(' ').split(laterShardIds)) {
            moveMarkets(List.of(FEEDER_ID), Integer.parseInt(shardId));
            placeOrder("on-" + shardId);
        }
        recoverCell();
        awaitRepair();
        placeOrder("after");

        List<Long> sequences =
                streamUntilOrder("after").stream().map(DeviceEvent::getSequence).toList();

        assertThat(sequences)
                .hasSizeGreaterThanOrEqualTo(3)
                .isEqualTo(LongStream.rangeClosed(1, sequences.size()).boxed().toList());
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    private void loseCreationTradeAndDeparture() throws Exception {
        moveMarkets(List.of("north"), 1);
        stopSurvivor();
        AddFeederRequest.Builder feeder =
                AddFeederRequest.newBuilder().setParentId("north").setImportLimitWatts(40_000);
        for (int period = 0; period < 48; period++) {
            feeder.putBaseLoadWatts(TestClusters.CLOCK.startMillis() + period * BaseLoad.PERIOD_MILLIS, 0);
        }
        int index = 0;
        do {
            client.callAnyNode(
                            ControlGrpc.getAddFeederMethod(),
                            feeder.setId("added-" + index++).build())
                    .join();
        } while (client.getQueries().getRoutingTable().join().getShardId(feeder.getId()) % 2 == 0);
        client.getOperations()
                .enrolDevices(List.of(new Device("new-ev", "new-home", feeder.getId(), DeviceKind.EV, 7000, 0)), false)
                .join();
        TestClusters.assertDecided(TestClusters.placeOrder(client, "new-ev", feeder.getId(), "missed"));
        awaitCondition()
                .until(() -> client.getQueries()
                                .getDevice("new-ev")
                                .join()
                                .orders()
                                .get(0)
                                .filledWh()
                        > 0);
        moveMarkets(List.of(feeder.getId()), 4);
        recoverCell();
        awaitRepair();
    }

    private void amendOrder(String orderId, int count) {
        DeviceDetail device = client.getQueries().getDevice("ev-1").join();
        OrderTerms terms = device.orders().get(0).terms();
        for (List<Long> batch :
                Iterables.partition(LongStream.range(0, count).boxed().toList(), 5000)) {
            batch.stream()
                    .map(index -> client.submit(new Command(
                            "ev-1", device.nextSequence() + index, Action.AMEND, orderId, terms, Command.NO_QUOTE)))
                    .toList()
                    .forEach(result -> TestClusters.assertDecided(result.join()));
        }
    }

    /** Returns the stream of all events up to the first one of {@code orderId}, or up to its failure. */
    private List<DeviceEvent> streamUntilOrder(String orderId) {
        List<DeviceEvent> events = Collections.synchronizedList(new ArrayList<>());
        try (var subscription =
                client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> events.add(event))) {
            awaitCondition()
                    .until(() -> subscription.getCompletion().isDone()
                            || List.copyOf(events).stream()
                                    .anyMatch(event -> event.getOrderId().equals(orderId)));
        }
        return events;
    }
}
