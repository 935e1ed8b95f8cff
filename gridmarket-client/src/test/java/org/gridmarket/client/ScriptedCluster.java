package org.gridmarket.client;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.CommandBatchReader;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.EventEncoder;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.CallMessage;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.GetLeaderRequest;
import org.gridmarket.protocol.v1.GetLeaderResponse;
import org.gridmarket.protocol.v1.GetRoutingTableRequest;
import org.gridmarket.protocol.v1.GetRoutingTableResponse;
import org.gridmarket.protocol.v1.LocateDevicesRequest;
import org.gridmarket.protocol.v1.LocateDevicesResponse;
import org.gridmarket.protocol.v1.NotLeader;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.Overloaded;
import org.gridmarket.protocol.v1.RelayRequest;
import org.gridmarket.protocol.v1.RelayResponse;
import org.gridmarket.protocol.v1.RelayServiceGrpc;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;
import org.gridmarket.protocol.v1.SubmitBatch;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.gridmarket.protocol.v1.UndecidedCommand;

/** Two gRPC servers in front of one real market shard, with faults that a test triggers at exact points. */
final class ScriptedCluster implements AutoCloseable {
    static final String TOKEN = "valid";
    static final String FEEDER_ID = "f";

    /** A feeder that the control shard has committed, and the nodes have not cached. */
    static final String UNCACHED_FEEDER_ID = "new";

    static final int SHARD_ID = 1;

    /** What the leader does with a batch. */
    enum Step {
        ANSWER,
        /** Refuses the batch, but only once the next one has arrived. */
        OVERLOAD_LATE,
        OVERLOAD,
        /** Executes the batch, then falls silent with its sockets open while the other node takes over. */
        EXECUTE_AND_PAUSE,
        EXECUTE_AND_STEP_DOWN,
        IGNORE
    }

    /** The steps for the next batches. After them, every batch is answered. */
    final Queue<Step> steps = new ConcurrentLinkedQueue<>();

    /** Further shards in the routing table. Each serves the history of the first. */
    final Set<Integer> addedShardIds = ConcurrentHashMap.newKeySet();

    /** The shards that answer no subscription. */
    final Set<Integer> silentShardIds = ConcurrentHashMap.newKeySet();

    /** The positions with which the nodes answer a search for each shard's leader. */
    final Map<Integer, GetLeaderResponse> positionsByShardId = new ConcurrentHashMap<>();

    /** Whether each batch that holds anything but cancels is refused, as on a nearly full disk. */
    volatile boolean admitsOnlyCancels;

    /** The shards whose leader no relay reaches. */
    final Set<Integer> cutOffShardIds = ConcurrentHashMap.newKeySet();

    /** Whether a relayed call waits at its leader, which answers nothing. */
    volatile boolean isLeaderStalled;

    /** Whether the relays accept streams, but neither read nor write them. */
    volatile boolean areRelaysSilent;

    final AtomicInteger leaderSearchCount = new AtomicInteger();

    final AtomicInteger latestTableRequestCount = new AtomicInteger();

    final AtomicInteger relayStreamCount = new AtomicInteger();

    final AtomicInteger directCallCount = new AtomicInteger();

    private final Set<Relay> relays = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final List<Server> servers = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();
    private final List<byte[]> history = new ArrayList<>();
    private final MarketShard shard = new MarketShard(new HistoryOutput());
    private int leaderIndex;
    private int pausedIndex = -1;
    private long term = 1;

    ScriptedCluster() throws IOException {
        shard.advanceClock(1, 1_800_000, 0);
        shard.apply(new Operation.AddMarket(
                new NetworkNode(FEEDER_ID, "g", NodeKind.FEEDER, 100_000, 0), List.of("g"), List.of()));
        shard.apply(new Operation.EnrolDevices(
                FEEDER_ID,
                Stream.of("d1", "d2")
                        .map(id -> new Device(id, id, FEEDER_ID, DeviceKind.EV, 7000, 0))
                        .toList()));
        shard.apply(new Operation.OpenMarket(FEEDER_ID));
        shard.tick();
        for (int index = 0; index < 2; index++) {
            servers.add(NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .addService(new Trading(index))
                    .addService(new RoutingTableService())
                    .addService(new RelayService(index))
                    .intercept(new TokenCheck())
                    .build()
                    .start());
            ports.add(servers.get(index).getPort());
        }
        var unused = timer.scheduleWithFixedDelay(this::runRelayRounds, 0, 20, TimeUnit.MILLISECONDS);
    }

    ClientOptions createOptions() {
        return ClientOptions.of(List.of(getAddress(0)), TOKEN);
    }

    synchronized int getEventCount() {
        return history.size();
    }

    /** An {@code index} of no node leaves the shard without a leader. */
    synchronized void setLeader(int index, long newTerm) {
        leaderIndex = index;
        term = newTerm;
    }

    synchronized void pauseFollower() {
        pausedIndex = 1 - leaderIndex;
    }

    private synchronized void runRelayRounds() {
        relays.forEach(Relay::runRound);
    }

    synchronized void killLeader() {
        servers.get(leaderIndex).shutdownNow();
        electOtherNode();
    }

    /** Makes the leader unreachable for clients. The other node's relay still reaches it. */
    synchronized void disconnectLeader() {
        servers.get(leaderIndex).shutdownNow();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        servers.forEach(Server::shutdownNow);
    }

    private String getAddress(int index) {
        return "127.0.0.1:" + ports.get(index);
    }

    private void electOtherNode() {
        leaderIndex = 1 - leaderIndex;
        term++;
    }

    private BatchResult.Builder executeBatch(SubmitBatch batch) {
        BatchResult.Builder result = BatchResult.newBuilder().setBatchId(batch.getBatchId());
        CommandBatchReader reader = new CommandBatchReader(batch.getCommands());
        int startPosition = history.size();
        for (int index = 0; index < reader.getCount(); index++) {
            Command command = reader.readNext();
            CommandOutcome outcome = shard.execute(command);
            if (outcome instanceof CommandOutcome.Gap gap) {
                result.addUndecidedBuilder().setIndex(index).setExpectedSequence(gap.expectedSequence());
            } else if (outcome instanceof CommandOutcome.UnknownDevice) {
                result.addUndecidedBuilder().setIndex(index).setUnknownDevice(true);
            } else if (outcome instanceof CommandOutcome.Forbidden) {
                result.addUndecidedBuilder().setIndex(index).setForbidden(true);
            } else if (outcome instanceof CommandOutcome.Repeated) {
                UndecidedCommand.Builder repeat =
                        result.addUndecidedBuilder().setIndex(index).setPayloadConflict(true);
                history.stream()
                        .map(ByteString::copyFrom)
                        .filter(event -> isDecisionOf(DecodedEvent.decode(event), command))
                        .forEach(repeat::setRepeatedDecision);
            }
        }
        return result.setDecisions(readHistory(startPosition));
    }

    private static boolean isDecisionOf(DecodedEvent event, Command command) {
        Command original = event.getCommand();
        return original != null
                && original.deviceId().equals(command.deviceId())
                && original.sequence() == command.sequence()
                && event.isDecisionOf(command);
    }

    private EventBatch.Builder readHistory(long fromPosition) {
        EventBatchWriter writer = new EventBatchWriter(HistoryEpochs.INITIAL);
        for (int position = (int) fromPosition; position < history.size(); position++) {
            writer.add(position, history.get(position), 0, history.get(position).length);
        }
        return writer.finish();
    }

    private static <T> void sendResponse(StreamObserver<T> observer, T response) {
        observer.onNext(response);
        observer.onCompleted();
    }

    private final class HistoryOutput implements ShardOutput {
        private final EventEncoder encoder = new EventEncoder();

        @Override
        public long onEvent(DeviceEvent event) {
            int length = encoder.encode(event);
            history.add(Arrays.copyOf(encoder.getBytes(), length));
            return history.size() - 1L;
        }

        @Override
        public void onMessage(MarketMessage message) {}
    }

    private static final class TokenCheck implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            if (("Bearer " + TOKEN)
                    .equals(headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER)))) {
                return next.startCall(call, headers);
            }
            call.close(Status.UNAUTHENTICATED, new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }

    private final class RoutingTableService extends RoutingServiceGrpc.RoutingServiceImplBase {
        @Override
        public void getRoutingTable(GetRoutingTableRequest request, StreamObserver<GetRoutingTableResponse> observer) {
            GetRoutingTableResponse.Builder table =
                    GetRoutingTableResponse.newBuilder().setVersion(1L + addedShardIds.size());
            table.addNodesBuilder().setNodeId("n0").setGrpcAddress(getAddress(0));
            table.addNodesBuilder().setNodeId("n1").setGrpcAddress(getAddress(1));
            table.addShardsBuilder().setShardId(SHARD_ID).addAllReplicaNodeIds(List.of("n0", "n1"));
            addedShardIds.forEach(
                    id -> table.addShards(table.getShards(0).toBuilder().setShardId(id)));
            table.addMarketsBuilder()
                    .setMarketId(FEEDER_ID)
                    .setKind(OperationProto.NodeKind.NODE_KIND_FEEDER)
                    .setShardId(SHARD_ID);
            if (request.getLatest()) {
                latestTableRequestCount.incrementAndGet();
                table.setVersion(table.getVersion() + 1)
                        .addMarkets(table.getMarkets(0).toBuilder().setMarketId(UNCACHED_FEEDER_ID));
            }
            sendResponse(observer, table.build());
        }
    }

    private final class RelayService extends RelayServiceGrpc.RelayServiceImplBase {
        private final int nodeIndex;

        RelayService(int nodeIndex) {
            this.nodeIndex = nodeIndex;
        }

        @Override
        public StreamObserver<RelayRequest> trade(StreamObserver<RelayResponse> observer) {
            Relay relay = new Relay(nodeIndex, observer);
            ((ServerCallStreamObserver<RelayResponse>) observer).setOnCancelHandler(() -> relays.remove(relay));
            relays.add(relay);
            relayStreamCount.incrementAndGet();
            return relay;
        }
    }

    /** Passes each call to the leader, and ends it when the leader changes. */
    private final class Relay implements StreamObserver<RelayRequest> {
        private final int nodeIndex;
        private final StreamObserver<RelayResponse> observer;
        private final Map<Long, TradeStream> streamsByCallId = new HashMap<>();
        private final Map<Long, Integer> shardIdsByCallId = new HashMap<>();

        Relay(int nodeIndex, StreamObserver<RelayResponse> observer) {
            this.nodeIndex = nodeIndex;
            this.observer = observer;
        }

        void runRound() {
            RelayResponse.Builder response = RelayResponse.newBuilder();
            for (long callId : List.copyOf(streamsByCallId.keySet())) {
                if (cutOffShardIds.contains(shardIdsByCallId.get(callId))
                        || leaderIndex < 0
                        || streamsByCallId.get(callId).nodeIndex != leaderIndex) {
                    streamsByCallId.remove(callId);
                    response.addMessagesBuilder()
                            .setCallId(callId)
                            .getEndBuilder()
                            .setCode(Status.Code.UNAVAILABLE.value());
                }
            }
            send(response);
        }

        @Override
        public void onNext(RelayRequest request) {
            synchronized (ScriptedCluster.this) {
                request.getMessagesList().stream()
                        .filter(message -> nodeIndex != pausedIndex && !areRelaysSilent)
                        .forEach(this::handleMessage);
            }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}

        private void handleMessage(CallMessage message) {
            long callId = message.getCallId();
            Consumer<TradeResponse> sender = response -> send(RelayResponse.newBuilder()
                    .addMessages(CallMessage.newBuilder().setCallId(callId).setPayload(response.toByteString())));
            TradeStream stream = streamsByCallId.get(callId);
            if (message.hasStartShardId()) {
                shardIdsByCallId.put(callId, message.getStartShardId());
                streamsByCallId.put(callId, new TradeStream(leaderIndex, sender));
            } else if (message.hasEnd()) {
                streamsByCallId.remove(callId);
            } else if (stream != null
                    && !isLeaderStalled
                    && !cutOffShardIds.contains(shardIdsByCallId.get(callId))
                    && stream.nodeIndex >= 0) {
                TradeRequest request = assertDoesNotThrow(() -> TradeRequest.parseFrom(message.getPayload()));
                if (request.hasOpen()) {
                    sender.accept(TradeResponse.getDefaultInstance());
                }
                stream.onNext(request);
            }
        }

        private void send(RelayResponse.Builder response) {
            if (nodeIndex != pausedIndex && !areRelaysSilent) {
                observer.onNext(response.build());
            }
        }
    }

    private final class Trading extends TradingServiceGrpc.TradingServiceImplBase {
        private final int nodeIndex;

        Trading(int nodeIndex) {
            this.nodeIndex = nodeIndex;
        }

        @Override
        public StreamObserver<TradeRequest> trade(StreamObserver<TradeResponse> observer) {
            directCallCount.incrementAndGet();
            return new TradeStream(nodeIndex, observer::onNext);
        }

        @Override
        public void getLeader(GetLeaderRequest request, StreamObserver<GetLeaderResponse> observer) {
            leaderSearchCount.incrementAndGet();
            synchronized (ScriptedCluster.this) {
                if (nodeIndex != pausedIndex) {
                    sendResponse(
                            observer,
                            positionsByShardId
                                    .getOrDefault(request.getShardId(), GetLeaderResponse.getDefaultInstance())
                                    .toBuilder()
                                    .setLeaderNodeId("n" + leaderIndex)
                                    .setTerm(term)
                                    .build());
                }
            }
        }

        @Override
        public void locateDevices(LocateDevicesRequest request, StreamObserver<LocateDevicesResponse> observer) {
            synchronized (ScriptedCluster.this) {
                LocateDevicesResponse.Builder response = LocateDevicesResponse.newBuilder();
                // A stale read may miss any device, and here it misses all.
                request.getDeviceIdsList().stream()
                        .filter(id -> !request.getAllowsStaleRead())
                        .map(shard.getQueries()::findDevice)
                        .filter(Objects::nonNull)
                        .forEach(detail -> response.addDevicesBuilder()
                                .setDeviceId(detail.device().id())
                                .setFeederId(FEEDER_ID)
                                .setNextSequence(detail.nextSequence()));
                if (nodeIndex != pausedIndex) {
                    sendResponse(observer, response.build());
                }
            }
        }
    }

    private final class TradeStream implements StreamObserver<TradeRequest> {
        private final int nodeIndex;
        private final Consumer<TradeResponse> sender;
        private final TradeResponse.Builder response = TradeResponse.newBuilder();
        private boolean subscribed;

        TradeStream(int nodeIndex, Consumer<TradeResponse> sender) {
            this.nodeIndex = nodeIndex;
            this.sender = sender;
        }

        @Override
        public void onNext(TradeRequest request) {
            if (silentShardIds.contains(request.getOpen().getShardId())) {
                return;
            }
            synchronized (ScriptedCluster.this) {
                if (nodeIndex == leaderIndex && request.hasBatch()) {
                    runStep(chooseStep(request.getBatch()), request.getBatch());
                } else if (nodeIndex == leaderIndex && request.getOpen().hasEvents()) {
                    subscribed = true;
                    SubscribeEvents events = request.getOpen().getEvents();
                    sendItem(TradeItem.newBuilder()
                            .setEvents(readHistory(events.hasFromPosition() ? events.getFromPosition() : history.size())
                                    .setWatermark(history.size())));
                }
                if (nodeIndex != leaderIndex && nodeIndex != pausedIndex) {
                    sendItem(TradeItem.newBuilder().setNotLeader(NotLeader.getDefaultInstance()));
                }
            }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}

        private Step chooseStep(SubmitBatch batch) {
            CommandBatchReader reader = new CommandBatchReader(batch.getCommands());
            boolean isRefused = admitsOnlyCancels
                    && Stream.generate(reader::readNext)
                            .limit(reader.getCount())
                            .anyMatch(command -> command.action() != Action.CANCEL);
            return isRefused ? Step.OVERLOAD : Objects.requireNonNullElse(steps.poll(), Step.ANSWER);
        }

        private void runStep(Step step, SubmitBatch batch) {
            TradeItem.Builder refusal = TradeItem.newBuilder()
                    .setOverloaded(Overloaded.newBuilder()
                            .setBatchId(batch.getBatchId())
                            .setRetryAfterMillis(20));
            switch (step) {
                case ANSWER -> {
                    BatchResult.Builder result = executeBatch(batch);
                    if (subscribed) {
                        result.getDecisionsBuilder().setWatermark(history.size());
                    }
                    sendItem(TradeItem.newBuilder().setResult(result));
                }
                case OVERLOAD_LATE -> response.addItems(refusal);
                case OVERLOAD -> sendItem(refusal);
                case EXECUTE_AND_PAUSE, EXECUTE_AND_STEP_DOWN -> {
                    executeBatch(batch);
                    pausedIndex = step == Step.EXECUTE_AND_PAUSE ? nodeIndex : -1;
                    electOtherNode();
                }
                case IGNORE -> {}
            }
        }

        private void sendItem(TradeItem.Builder item) {
            sender.accept(response.addItems(item).build());
            response.clear();
        }
    }
}
