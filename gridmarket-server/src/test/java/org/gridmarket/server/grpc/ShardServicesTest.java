package org.gridmarket.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.ROOT_SHARD;
import static org.gridmarket.shard.TestGrid.createCommand;
import static org.gridmarket.shard.TestGrid.createCommands;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.QuoteUpdateDecoder;
import org.gridmarket.protocol.Trailers;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.ListDeviceEventsRequest;
import org.gridmarket.protocol.v1.ListSettlementRequest;
import org.gridmarket.protocol.v1.LocateDevicesRequest;
import org.gridmarket.protocol.v1.LocatedDevice;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.OperationServiceGrpc;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.protocol.v1.QuoteUpdate;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.TestClient;
import org.gridmarket.shard.TestGrid;
import org.gridmarket.shard.TestStream;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gRPC services on one running cluster. Each test has its own devices. */
class ShardServicesTest {
    private static final Caller AGGREGATOR = new Caller("aggregator", Role.AGGREGATOR, List.of("far-20"));
    private static final Caller VIEWER = new Caller("viewer", Role.READ_ONLY, List.of());

    @TempDir
    static Path directory;

    private static ShardCluster cluster;
    private static TestClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new ShardCluster(directory);
        client = TestClient.loadGrid(cluster);
    }

    @AfterAll
    static void stopAndAuditCluster() {
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void answersEachCommandOfABatchSeparately() {
        Command first = createCommand("far-0", 1, 5000);
        ByteString commandWithoutFields = ByteString.fromHex("1200");
        ByteString batch = CommandBatchWriter.encode(List.of(
                        first,
                        first,
                        createCommand("far-0", 1, 6000),
                        createCommand("far-0", 5, 6000),
                        createCommand("far-unknown", 1, 6000)))
                .concat(commandWithoutFields);
        try (TestStream stream = openStream(TestClient.OPERATOR, OpenStream.newBuilder())) {
            stream.sendBytes(batch, 30_000);
            BatchResult result = stream.readItem().getResult();

            List<DecodedEvent> decisions = DecodedEvent.decodeBatch(result.getDecisions());
            assertThat(decisions).extracting(DecodedEvent::getStatus).containsExactly(OrderStatus.FILLED);
            assertThat(result.getUndecidedList())
                    .extracting(UndecidedCommand::getIndex)
                    .containsExactly(1, 2, 3, 4, 5);
            assertThat(result.getDecisions()
                            .getEvents()
                            .endsWith(result.getUndecided(0).getRepeatedDecision()))
                    .isTrue();
            assertThat(DecodedEvent.decode(result.getUndecided(0).getRepeatedDecision())
                            .getCommand())
                    .isEqualTo(first);
            assertThat(result.getUndecided(1).getPayloadConflict()).isTrue();
            assertThat(result.getUndecided(2).getExpectedSequence()).isEqualTo(2);
            assertThat(result.getUndecided(3).getUnknownDevice()).isTrue();
            assertThat(result.getUndecided(4).getMalformed()).isNotEmpty();
        }
    }

    @Test
    void pagesThroughEventsAndRepeatsOldCommands() {
        List<Command> commands = createCommands("far-1", 1, 1500);
        client.submit(commands);

        assertThat(client.listEvents("far-1", 0, 0))
                .extracting(DecodedEvent::getCommand)
                .isEqualTo(commands.subList(0, 1000));
        assertThat(client.listEvents("far-1", 700, 3))
                .extracting(DecodedEvent::getSequence)
                .containsExactly(701L, 702L, 703L);
        assertThat(client.listEvents("far-1", 1499, 10)).hasSize(1);
        assertThat(client.listEvents("far-1", Long.MAX_VALUE, 10)).isEmpty();
        assertFails(
                Status.Code.OUT_OF_RANGE,
                () -> TradingServiceGrpc.newBlockingStub(connect(VIEWER))
                        .listDeviceEvents(ListDeviceEventsRequest.newBuilder()
                                .setShardId(FAR_SHARD)
                                .setDeviceId("far-1")
                                .setAfterSequence(1501)
                                .setEpochId(1)
                                .build()));
        assertThat(client.submit(commands).getUndecidedList())
                .extracting(repeat ->
                        DecodedEvent.decode(repeat.getRepeatedDecision()).getCommand())
                .isEqualTo(commands);
    }

    @Test
    void skipsAQueryWhoseCallEndedWhileItWasQueued() throws InterruptedException {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        QueryRunner runner = new QueryRunner(cluster.getHost(cluster.awaitLeaderId(FAR_SHARD)), tasks::add);
        StreamRecorder<String> observer = new StreamRecorder<>();
        try (Context.CancellableContext call =
                Context.current().withValue(Caller.CONTEXT_KEY, VIEWER).withCancellation()) {
            call.run(() -> runner.runLinearizable(FAR_SHARD, observer, (caller, leader) -> "result"));
        }

        tasks.take().run();

        assertThat(observer.outcome).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(Status.Code.CANCELLED);
    }

    private static final class StreamRecorder<T> implements StreamObserver<T> {
        final CompletableFuture<Status.Code> outcome = new CompletableFuture<>();

        @Override
        public void onNext(T value) {}

        @Override
        public void onError(Throwable failure) {
            outcome.complete(Status.fromThrowable(failure).getCode());
        }

        @Override
        public void onCompleted() {
            outcome.complete(Status.Code.OK);
        }
    }

    @Test
    void refusesAnOrderThatNamesAnOldQuote() {
        long version = client.getQuoteVersion("far");
        awaitCondition().until(() -> client.getQuoteVersion("far") > version + 4);
        Command command = new Command(
                "far-3",
                1,
                Action.PLACE,
                "order",
                createCommand("far-3", 1, 1000).terms(),
                version);

        assertThat(DecodedEvent.decodeBatch(client.submit(List.of(command)).getDecisions()))
                .extracting(DecodedEvent::getRefusalReason)
                .containsExactly(RefusalReason.QUOTE_EXPIRED);
    }

    @Test
    void deliversEachEventOnceAndResumesFromAWatermark() {
        List<DecodedEvent> events;
        long watermark;
        try (TestStream stream = subscribe(TestClient.OPERATOR, SubscribeEvents.newBuilder())) {
            watermark = stream.readItem().getEvents().getWatermark();
            for (int round = 0; round < 5; round++) {
                stream.send(createCommands("far-4", 1 + 10 * round, 10));
                client.submit(createCommands("far-5", 1 + 10 * round, 10));
            }
            events = readEvents(stream, 100);
        }
        assertThat(events)
                .extracting(DecodedEvent::getPosition)
                .hasSize(100)
                .isSorted()
                .doesNotHaveDuplicates();

        try (TestStream stream = subscribe(VIEWER, SubscribeEvents.newBuilder().setFromPosition(watermark))) {
            assertThat(readEvents(stream, 100)).usingRecursiveComparison().isEqualTo(events);
        }
    }

    @Test
    void slowSubscriberDelaysNobodyAndMissesNothing() {
        try (TestStream stream = subscribe(VIEWER, SubscribeEvents.newBuilder().addFeederIds("far"))) {
            stream.readItem();
            for (int round = 0; round < 5; round++) {
                client.submit(createCommands("far-6", 1 + 4000 * round, 4000));
            }

            assertThat(readEvents(stream, 20_000))
                    .extracting(DecodedEvent::getSequence)
                    .isEqualTo(LongStream.rangeClosed(1, 20_000).boxed().toList());
        }
    }

    @Test
    void stopsReadingFromAClientThatDoesNotReadItsReplies() {
        ByteString batch = CommandBatchWriter.encode(createCommands("far-unknown", 1, 4000));
        try (TestStream stream = openStream(TestClient.OPERATOR, OpenStream.newBuilder())) {
            assertFails(Status.Code.DEADLINE_EXCEEDED, () -> {
                for (int count = 0; count < 20; count++) {
                    stream.sendBytes(batch, 500);
                    client.submit(createCommands("far-unknown", 1, 1));
                }
            });
            assertThat(stream.readItem().getResult().getUndecidedCount()).isEqualTo(4000);
        }
    }

    @Test
    void refusesCommandsPastATokensRateUntilTheNextSecond() {
        Caller caller = new Caller("limited", Role.AGGREGATOR, List.of("far-19"));
        AtomicLong nowNanos = new AtomicLong();
        CallerRates rates = new CallerRates(100, 3, nowNanos::get, new SimpleMeterRegistry());
        try (TestStream stream =
                new TestStream(connect(caller, rates), OpenStream.newBuilder().setShardId(FAR_SHARD))) {
            stream.submit(createCommands("far-19", 1, 2));
            stream.send(createCommands("far-19", 3, 2));

            assertThat(stream.readItem().getOverloaded().getRetryAfterMillis()).isPositive();
            assertThat(client.listEvents("far-19", 0, 0)).hasSize(2);
            assertThat(rates.admitBatch(new Caller("other", Role.AGGREGATOR, List.of("near-")), 3))
                    .isTrue();
            assertThat(rates.admitBatch(TestClient.OPERATOR, 4)).isTrue();

            nowNanos.set(TimeUnit.SECONDS.toNanos(1));
            stream.submit(createCommands("far-19", 3, 2));
            assertThat(client.listEvents("far-19", 0, 0)).hasSize(4);
        }
    }

    @Test
    void refusesCallsPastATokensRate() {
        var queries = QueryServiceGrpc.newBlockingStub(
                connect(VIEWER, new CallerRates(1, 1, () -> 0, new SimpleMeterRegistry())));
        var request = TestClient.createMarketRequest("far");

        assertThat(queries.getQuote(request).getVersion()).isPositive();
        assertThatThrownBy(() -> queries.getQuote(request))
                .hasMessageContainingAll("RESOURCE_EXHAUSTED", VIEWER.name(), "1 requests per second")
                .extracting(failure -> Status.trailersFromThrowable(failure).get(Trailers.RETRY_AFTER_MILLIS))
                .isEqualTo("1000");
    }

    @Test
    void streamsQuotesAsDifferences() {
        try (TestStream stream = openStream(
                AGGREGATOR, OpenStream.newBuilder().addQuoteMarketIds("far").addQuoteMarketIds("absent"))) {
            QuoteBatch first = stream.readItem().getQuotes();
            QuoteBatch second = stream.readItem().getQuotes();
            // The first batch can already have the version of a concurrent tick, whose own batch is then empty.
            if (second.getUpdatesCount() == 0) {
                second = stream.readItem().getQuotes();
            }

            assertThat(first.getUpdatesList())
                    .extracting(QuoteUpdate::getMarketId)
                    .containsExactly("far");
            assertThat(new QuoteUpdateDecoder().decode(first.getUpdates(0)).slots())
                    .hasSize(TestGrid.SLOT_COUNT);
            assertThat(second.getUpdates(0).getComplete()).isFalse();
            assertThat(second.getUpdates(0).getVersion())
                    .isGreaterThan(first.getUpdates(0).getVersion());
        }
    }

    @Test
    void limitsAnAggregatorToItsOwnDevices() {
        client.submit(createCommands("far-7", 1, 1));
        try (TestStream stream = openStream(AGGREGATOR, OpenStream.newBuilder())) {
            BatchResult result =
                    stream.submit(List.of(createCommand("far-7", 2, 1000), createCommand("far-20", 1, 1000)));
            assertThat(result.getUndecidedList())
                    .containsExactly(
                            UndecidedCommand.newBuilder().setForbidden(true).build());
        }
        assertThat(client.listEvents("far-7", 0, 0)).hasSize(1);
        try (TestStream stream =
                subscribe(AGGREGATOR, SubscribeEvents.newBuilder().setFromPosition(0))) {
            assertThat(readEvents(stream, 1))
                    .extracting(DecodedEvent::getDeviceId)
                    .containsExactly("far-20");
        }
        var trading = TradingServiceGrpc.newBlockingStub(connect(AGGREGATOR));
        LocateDevicesRequest locate = LocateDevicesRequest.newBuilder()
                .setShardId(FAR_SHARD)
                .addAllDeviceIds(List.of("far-7", "far-20"))
                .build();
        assertThat(trading.locateDevices(locate).getDevicesList())
                .containsExactly(LocatedDevice.newBuilder()
                        .setDeviceId("far-20")
                        .setFeederId("far")
                        .setNextSequence(2)
                        .build());
        ListDeviceEventsRequest list = ListDeviceEventsRequest.newBuilder()
                .setShardId(FAR_SHARD)
                .setDeviceId("far-7")
                .build();
        assertFails(Status.Code.PERMISSION_DENIED, () -> trading.listDeviceEvents(list));
        var queries = QueryServiceGrpc.newBlockingStub(connect(AGGREGATOR));
        assertFails(
                Status.Code.PERMISSION_DENIED,
                () -> queries.listSettlement(
                        ListSettlementRequest.newBuilder().setShardId(FAR_SHARD).build()));
    }

    @Test
    void refusesSettlementBeyondTheCallersResponseLimit() {
        client.submit(createCommands("far-31", 1, 1));
        var queries = QueryServiceGrpc.newBlockingStub(connect(VIEWER));
        ListSettlementRequest.Builder request =
                ListSettlementRequest.newBuilder().setShardId(FAR_SHARD).setToMillis(Long.MAX_VALUE);

        assertThat(queries.listSettlement(request.build()).getSerializedSize()).isGreaterThan(32);
        assertFails(
                Status.Code.INVALID_ARGUMENT,
                () -> queries.listSettlement(request.setMaxResponseBytes(32).build()));
    }

    @Test
    void deniesChangesToAReadOnlyToken() {
        var operations = OperationServiceGrpc.newBlockingStub(connect(VIEWER));
        assertFails(
                Status.Code.PERMISSION_DENIED,
                () -> operations.applyOperations(ApplyOperationsRequest.newBuilder()
                        .setShardId(FAR_SHARD)
                        .build()));
        try (TestStream stream = openStream(VIEWER, OpenStream.newBuilder())) {
            assertFails(Status.Code.PERMISSION_DENIED, () -> stream.submit(createCommands("far-8", 1, 1)));
        }
        assertThat(client.listEvents("far-8", 0, 0)).isEmpty();
    }

    @Test
    void rejectsBadStreamsWithoutHarmToTheReplica() {
        try (TestStream stream = openStream(TestClient.OPERATOR, OpenStream.newBuilder())) {
            assertFails(
                    Status.Code.INVALID_ARGUMENT,
                    () -> stream.submit(createCommands("far-9", 1, WireLimits.MAX_BATCH_COMMANDS + 1)));
        }
        assertFails(
                Status.Code.INVALID_ARGUMENT,
                () -> subscribe(VIEWER, SubscribeEvents.newBuilder().setFromPosition(3))
                        .readItem());

        assertThat(client.listEvents("far-9", 0, 0)).isEmpty();
    }

    @Test
    void retryOfAPositionPastTheHistoryIsRefused() {
        awaitCondition()
                .untilAsserted(() -> assertFails(
                        Status.Code.OUT_OF_RANGE,
                        () -> subscribe(VIEWER, SubscribeEvents.newBuilder().setFromPosition(1L << 35))
                                .readItem()));
    }

    @Test
    void appliesOperationsUpToTheFirstInvalidOne() {
        ApplyOperationsResponse response = client.applyOperations(
                ROOT_SHARD,
                List.of(
                        new Operation.SetMargin("near", 100),
                        new Operation.SetMargin("absent", 200),
                        new Operation.SetMargin("near", 300)));

        assertThat(response.getAppliedCount()).isEqualTo(1);
        assertThat(response.getError()).contains("absent");
        assertThat(client.getMarket("near").marginWatts()).isEqualTo(100);
    }

    @Test
    void followerNamesTheLeaderAndServesNoRead() {
        String leaderId = cluster.awaitLeaderId(FAR_SHARD);
        ManagedChannel follower = cluster.connect(leaderId.equals("a") ? "b" : "a", VIEWER);

        try (TestStream stream =
                new TestStream(follower, OpenStream.newBuilder().setShardId(FAR_SHARD))) {
            assertThat(stream.readItem().getNotLeader().getLeaderNodeId()).isEqualTo(leaderId);
        }
        assertFails(
                Status.Code.UNAVAILABLE,
                () -> QueryServiceGrpc.newBlockingStub(follower).getMarket(TestClient.createMarketRequest("far")));
    }

    private static ManagedChannel connect(Caller caller) {
        return cluster.connect(cluster.awaitLeaderId(FAR_SHARD), caller);
    }

    private static ManagedChannel connect(Caller caller, CallerRates rates) {
        return cluster.connect(cluster.awaitLeaderId(FAR_SHARD), caller, rates);
    }

    private static TestStream openStream(Caller caller, OpenStream.Builder open) {
        return new TestStream(connect(caller), open.setShardId(FAR_SHARD));
    }

    private static TestStream subscribe(Caller caller, SubscribeEvents.Builder events) {
        return openStream(caller, OpenStream.newBuilder().setEvents(events));
    }

    /** Reads at least {@code count} events of the subscription, which are those in batches with a watermark. */
    private static List<DecodedEvent> readEvents(TestStream stream, int count) {
        List<DecodedEvent> events = new ArrayList<>();
        for (int itemCount = 0; events.size() < count && itemCount < 200; itemCount++) {
            TradeItem item = stream.readItem();
            EventBatch batch = item.hasResult() ? item.getResult().getDecisions() : item.getEvents();
            if (batch.hasWatermark()) {
                events.addAll(DecodedEvent.decodeBatch(batch));
            }
        }
        return events;
    }

    private static void assertFails(Status.Code expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call)
                .extracting(failure -> Status.fromThrowable(failure).getCode())
                .isEqualTo(expectedCode);
    }
}
