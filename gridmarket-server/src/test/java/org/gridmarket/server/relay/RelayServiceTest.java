package org.gridmarket.server.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.CallMessage;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.RelayFrame;
import org.gridmarket.protocol.v1.RelayRequest;
import org.gridmarket.protocol.v1.RelayResponse;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.server.grpc.TradeChannel;
import org.gridmarket.server.grpc.TradeChannel.ResponseKind;
import org.gridmarket.server.grpc.TradeStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node "a" relays for the clients. It leads shard 1, and node "b" leads shard 2. */
@Timeout(60)
class RelayServiceTest {
    private static final TradeRequest BATCH =
            TradeRequest.newBuilder().setBatch(SubmitBatch.getDefaultInstance()).build();
    private static final TradeResponse RESULT = TradeResponse.newBuilder()
            .addItems(TradeItem.newBuilder().setResult(BatchResult.getDefaultInstance()))
            .build();

    private final EventExecutor loop = new DefaultEventExecutor();
    private final Map<Integer, String> leaderIdsByShardId = new ConcurrentHashMap<>(Map.of(1, "a", 2, "b"));
    private final Map<String, RelayService> servicesByNodeId =
            Map.of("a", new RelayService(new Host("a"), loop), "b", new RelayService(new Host("b"), loop));
    private final List<RelayFrame> peerFrames = new CopyOnWriteArrayList<>();
    private final List<LeaderStream> leaderStreams = new CopyOnWriteArrayList<>();
    private volatile Predicate<RelayFrame> lossFilter = frame -> false;
    private final List<String> roundSteps = new CopyOnWriteArrayList<>();
    private volatile boolean acceptsToken = true;
    private volatile int intervalMillis = 10;

    /** Runs once in each round of a relay that has a call to shard 1. */
    private volatile Runnable roundListener = () -> {};

    @AfterEach
    void stopLoop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void roundCostsOneFrameEachWayAndOneResponseForEachClient() {
        List<Client> clients =
                IntStream.range(0, 30).mapToObj(index -> new Client(1, 2)).toList();
        await().until(() -> clients.stream().allMatch(client -> client.countPayloads() == 2));
        peerFrames.clear();
        clients.forEach(client -> client.responses.clear());

        runOnLoop(() -> clients.forEach(client -> client.sendBatches(1, 2)));
        await().until(() -> leaderStreams.stream().allMatch(stream -> stream.batchCount.get() == 1));
        runOnLoop(() -> leaderStreams.forEach(
                stream -> stream.channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER)));
        await().until(() -> clients.stream().allMatch(client -> client.countPayloads() == 2));

        assertThat(peerFrames).map(RelayFrame::getMessagesCount).containsExactly(30, 30);
        assertThat(clients).allSatisfy(client -> assertThat(client.responses).hasSize(1));
    }

    @Test
    void answersShareOneResponseAfterASlowShardHasSplitTheRoundBefore() {
        intervalMillis = 500;
        Client client = openClient(1, 2);
        client.sendBatches(1, 2);
        await().pollInterval(5, TimeUnit.MILLISECONDS).until(() -> countBatches() == 2);
        leaderStreams.get(0).channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER);
        runOnLoop(() -> {});
        client.responses.clear();

        client.sendBatches(1, 2);
        await().pollInterval(5, TimeUnit.MILLISECONDS).until(() -> countBatches() == 4 && client.countPayloads() == 1);
        leaderStreams.forEach(stream -> stream.channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER));

        await().until(() -> client.countPayloads() == 3);
        assertThat(client.responses).map(RelayResponse::getMessagesCount).containsExactly(1, 2);
    }

    @Test
    void eventsShareTheResponseOfAnAnswerThatIsDueInThisRound() {
        intervalMillis = 500;
        Client client = openClient(1);
        TradeChannel channel = leaderStreams.get(0).channel;
        client.responses.clear();

        channel.sendResponse(RESULT.toByteString(), ResponseKind.UPDATE);
        client.sendBatches(1);
        await().pollInterval(5, TimeUnit.MILLISECONDS).until(() -> countBatches() == 1);
        channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER);

        await().until(() -> client.countPayloads() == 2);
        assertThat(client.responses).map(RelayResponse::getMessagesCount).containsExactly(2);
    }

    @Test
    void watermarksOfAnIdleCellShareOneResponse() {
        Client client = openClient(1, 2);
        AtomicInteger roundCount = new AtomicInteger();
        runOnLoop(() -> {
            // An answer restarts the heartbeat's interval.
            leaderStreams.get(0).channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER);
            leaderStreams.get(0).channel.sendResponse(RESULT.toByteString(), ResponseKind.PROGRESS);
            roundListener = () -> {
                if (roundCount.incrementAndGet() == 10) {
                    leaderStreams.get(1).channel.sendResponse(RESULT.toByteString(), ResponseKind.PROGRESS);
                }
            };
        });

        await().until(() -> client.countPayloads() == 5);
        assertThat(client.responses).map(RelayResponse::getMessagesCount).endsWith(1, 2);
    }

    @Test
    void onlyAClientBehindABacklogExchangesFewerMessages() {
        Client delayed = openClient(1);
        Client other = openClient(2);
        TradeChannel channel = leaderStreams.get(0).channel;
        roundListener = () -> channel.sendResponse(RESULT.toByteString(), ResponseKind.LATE_ANSWER);

        await().until(() -> delayed.responses.stream().anyMatch(response -> response.getMessagesCount() >= 15));
        assertThat(requestIntervalMillis(delayed, 1)).isEqualTo(160);
        assertThat(requestIntervalMillis(other, 2)).isEqualTo(intervalMillis);

        runOnLoop(() -> roundListener = () -> {});
        channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER);
        await().until(() -> requestIntervalMillis(delayed, 1) == intervalMillis);
    }

    @Test
    void eventsReachAClientWhoseRequestsAreNeverAnswered() {
        Client client = openClient(1);

        client.sendBatches(1);
        leaderStreams.get(0).channel.sendResponse(RESULT.toByteString(), ResponseKind.UPDATE);

        await().pollInterval(1, TimeUnit.MILLISECONDS).until(() -> {
            client.sendBatches(1);
            return client.countPayloads() == 2;
        });
    }

    @Test
    void roundStartsWhenEachActiveRelayHasDeliveredItsFrame() {
        intervalMillis = 1000;
        RelayService leader = servicesByNodeId.get("b");
        RelayFrame.Builder frame =
                RelayFrame.newBuilder().setRoundIntervalNanos(TimeUnit.MILLISECONDS.toNanos(intervalMillis));
        List.of("a", "b")
                .forEach(id -> leader.receiveFrame(id, frame.setNumber(1).build()));
        Uninterruptibles.sleepUninterruptibly(intervalMillis, TimeUnit.MILLISECONDS);
        runOnLoop(roundSteps::clear);

        leader.receiveFrame("a", frame.setNumber(2).build());
        runOnLoop(() -> assertThat(roundSteps).containsExactly("hold"));
        leader.receiveFrame("b", frame.build());
        runOnLoop(() -> assertThat(roundSteps).containsExactly("hold", "release"));
    }

    @Test
    void silentShardDoesNotHoldTheAnswerOfAnother() {
        Client client = openClient(1, 2);

        client.sendBatches(1, 2);
        await().until(() -> leaderStreams.get(0).batchCount.get() == 1);
        leaderStreams.get(0).channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER);

        await().until(() -> client.countPayloads() == 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostFrameEndsTheCallBeforeAnyLaterMessage(boolean isFromLeader) {
        Client client = openClient(2);
        LeaderStream stream = leaderStreams.get(0);
        AtomicInteger frameCount = new AtomicInteger();
        lossFilter = frame -> frame.getIsFromLeader() == isFromLeader
                && frame.getMessagesCount() > 0
                && frameCount.incrementAndGet() == 1;
        Runnable sender = isFromLeader
                ? () -> stream.channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER)
                : () -> client.sendBatches(2);

        sender.run();
        await().until(() -> frameCount.get() == 1);
        sender.run();

        assertThat(client.awaitEnd()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(client.countPayloads()).isOne();
        assertThat(stream.batchCount).hasValue(0);
        openClient(2);
        assertThat(stream.released).isTrue();
    }

    @Test
    void bothEndsGiveUpALinkThatCarriesNothing() {
        Client client = openClient(2);

        lossFilter = frame -> true;

        assertThat(client.awaitEnd()).isEqualTo(Status.Code.UNAVAILABLE);
        await().atMost(30, TimeUnit.SECONDS).until(() -> leaderStreams.get(0).released);
    }

    @Test
    void changeOfLeaderEndsOnlyThatShardsCall() {
        Client client = openClient(1, 2);

        leaderIdsByShardId.remove(2);

        assertThat(client.awaitEnd()).isEqualTo(Status.Code.UNAVAILABLE);
        await().until(() -> leaderStreams.stream().anyMatch(stream -> stream.released));
        assertThat(leaderStreams)
                .filteredOn(stream -> stream.released)
                .map(stream -> stream.nodeId)
                .containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderChecksTheTokenForEachMessage(boolean isResponse) {
        Client client = openClient(2);

        acceptsToken = false;
        if (isResponse) {
            leaderStreams.get(0).channel.sendResponse(RESULT.toByteString(), ResponseKind.ANSWER);
        } else {
            client.sendBatches(2);
        }

        assertThat(client.awaitEnd()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(client.countPayloads()).isOne();
        assertThat(leaderStreams.get(0).batchCount).hasValue(0);
    }

    @Test
    void clientThatDoesNotReadStopsItsLeaderAndItsOwnRequests() {
        Client client = openClient(2);
        TradeChannel channel = leaderStreams.get(0).channel;
        ByteString events = ByteString.copyFrom(new byte[TradeChannel.READY_THRESHOLD_BYTES]);
        int requestedCount = client.requestedCount.get();

        client.ready = false;
        channel.sendResponse(
                TradeResponse.newBuilder()
                        .addItems(TradeItem.newBuilder()
                                .setEvents(EventBatch.newBuilder().setEvents(events)))
                        .build()
                        .toByteString(),
                ResponseKind.UPDATE);
        client.sendBatches(2);
        await().until(() -> leaderStreams.get(0).batchCount.get() == 1);

        assertThat(channel.isReady()).isFalse();
        assertThat(client.requestedCount).hasValue(requestedCount);
        client.ready = true;
        await().until(() -> channel.isReady() && client.requestedCount.get() == requestedCount + 1);
    }

    @Test
    void refusesBadMessages() {
        Client forger = new Client();
        forger.send(CallMessage.newBuilder().setStartSecretSha256(ByteString.copyFromUtf8("hash")));
        Client garbler = openClient(2);
        garbler.send(CallMessage.newBuilder().setCallId(2).setPayload(ByteString.copyFromUtf8("garbage")));

        assertThat(forger.status.join().getDescription()).contains("START_SECRET_SHA256");
        assertThat(garbler.awaitEnd()).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThat(new Client(IntStream.range(0, 17).toArray()).status.join().getDescription())
                .contains("call count");
    }

    private Client openClient(int... shardIds) {
        Client client = new Client(shardIds);
        await().until(() -> client.countPayloads() == shardIds.length);
        return client;
    }

    private int requestIntervalMillis(Client client, int shardId) {
        runOnLoop(() -> {
            client.batchIntervalMillis = 0;
            client.sendBatches(shardId);
        });
        await().until(() -> client.batchIntervalMillis != 0);
        return client.batchIntervalMillis;
    }

    private int countBatches() {
        return leaderStreams.stream()
                .mapToInt(stream -> stream.batchCount.get())
                .sum();
    }

    private void runOnLoop(Runnable task) {
        loop.submit(task).syncUninterruptibly();
    }

    private final class Host implements RelayHost {
        private final String nodeId;

        Host(String nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public @Nullable String findLeaderId(int shardId) {
            if (shardId == 1) {
                roundListener.run();
            }
            return leaderIdsByShardId.get(shardId);
        }

        @Override
        public BatchSchedule getRounds() {
            return new BatchSchedule(0, TimeUnit.MILLISECONDS.toNanos(intervalMillis));
        }

        @Override
        public void holdRound() {
            roundSteps.add("hold");
        }

        @Override
        public void releaseRound() {
            roundSteps.add("release");
        }

        @Override
        public void sendFrame(String receiverId, RelayFrame frame) {
            if (!receiverId.equals(nodeId) && frame.getMessagesCount() > 0) {
                peerFrames.add(frame);
            }
            if (!lossFilter.test(frame)) {
                servicesByNodeId.get(receiverId).receiveFrame(nodeId, frame);
            }
        }

        @Override
        public BooleanSupplier createTokenCheck(ByteString secretHash) {
            return () -> acceptsToken;
        }

        @Override
        public TradeStream openStream(ByteString secretHash, TradeChannel channel) {
            LeaderStream stream = new LeaderStream(nodeId, channel);
            leaderStreams.add(stream);
            return stream;
        }
    }

    private static final class LeaderStream implements TradeStream {
        final String nodeId;
        final TradeChannel channel;
        final AtomicInteger batchCount = new AtomicInteger();
        volatile boolean released;

        LeaderStream(String nodeId, TradeChannel channel) {
            this.nodeId = nodeId;
            this.channel = channel;
        }

        @Override
        public boolean handleRequest(TradeRequest request) {
            batchCount.addAndGet(request.hasBatch() ? 1 : 0);
            return true;
        }

        @Override
        public void onReady() {}

        @Override
        public void release() {
            released = true;
        }
    }

    /** A stream to node "a", with a call to each of its shards. A call's id is its shard's. */
    private final class Client extends ServerCallStreamObserver<RelayResponse> {
        final List<RelayResponse> responses = new CopyOnWriteArrayList<>();
        final CompletableFuture<Status> status = new CompletableFuture<>();
        final AtomicInteger requestedCount = new AtomicInteger();
        volatile boolean ready = true;
        volatile int batchIntervalMillis;
        private final StreamObserver<RelayRequest> requests;

        Client(int... shardIds) {
            Caller caller = new Caller("acme", Role.AGGREGATOR, List.of("acme"));
            Context context =
                    Context.current().withValues(Caller.CONTEXT_KEY, caller, TokenInterceptor.SECRET_KEY, "s");
            Context previous = context.attach();
            requests = servicesByNodeId.get("a").trade(this);
            context.detach(previous);
            TradeRequest open = TradeRequest.newBuilder()
                    .setOpen(OpenStream.getDefaultInstance())
                    .build();
            for (int shardId : shardIds) {
                send(CallMessage.newBuilder().setCallId(shardId).setStartShardId(shardId));
                send(CallMessage.newBuilder().setCallId(shardId).setPayload(open.toByteString()));
            }
        }

        void send(CallMessage.Builder message) {
            requests.onNext(RelayRequest.newBuilder().addMessages(message).build());
        }

        void sendBatches(int... shardIds) {
            RelayRequest.Builder request = RelayRequest.newBuilder().setSendNanos(1);
            for (int shardId : shardIds) {
                request.addMessagesBuilder().setCallId(shardId).setPayload(BATCH.toByteString());
            }
            requests.onNext(request.build());
        }

        int countPayloads() {
            return listMessages(CallMessage::hasPayload).size();
        }

        Status.Code awaitEnd() {
            await().atMost(30, TimeUnit.SECONDS)
                    .until(() -> !listMessages(CallMessage::hasEnd).isEmpty());
            return Status.fromCodeValue(
                            listMessages(CallMessage::hasEnd).get(0).getEnd().getCode())
                    .getCode();
        }

        private List<CallMessage> listMessages(Predicate<CallMessage> filter) {
            return responses.stream()
                    .flatMap(response -> response.getMessagesList().stream())
                    .filter(filter)
                    .toList();
        }

        @Override
        public void onNext(RelayResponse response) {
            if (response.getBatchIntervalMillis() != 0) {
                batchIntervalMillis = response.getBatchIntervalMillis();
            }
            if (response.getMessagesCount() > 0) {
                responses.add(response);
            }
        }

        @Override
        public void onError(Throwable failure) {
            status.complete(Status.fromThrowable(failure));
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public void request(int count) {
            requestedCount.addAndGet(count);
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public void onCompleted() {}

        @Override
        public void setOnCancelHandler(Runnable handler) {}

        @Override
        public void setOnCloseHandler(Runnable handler) {}

        @Override
        public void setOnReadyHandler(Runnable handler) {}

        @Override
        public void setOnReadyThreshold(int byteCount) {}

        @Override
        public void setCompression(String compression) {}

        @Override
        public void setMessageCompression(boolean enabled) {}

        @Override
        public void disableAutoInboundFlowControl() {}

        @Override
        public void disableAutoRequest() {}
    }
}
