package org.gridmarket.server.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.util.concurrent.EventExecutor;
import java.io.UncheckedIOException;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.RelayFrame;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.server.grpc.TradeChannel;
import org.gridmarket.server.grpc.TradeStream;
import org.gridmarket.server.grpc.TradeStreams;
import org.gridmarket.server.relay.RelayHost;
import org.gridmarket.server.relay.RelayService;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardReplica;
import org.jspecify.annotations.Nullable;

/** Connects the relay to the node that it runs in. */
final class NodeRelayHost implements RelayHost {
    private final NodeTransport transport;
    private final ShardHost shards;
    private final NodeTokens tokens;
    private final TradeStreams streams;
    private final RelayService service;

    NodeRelayHost(
            NodeTransport transport, ShardHost shards, NodeTokens tokens, TradeStreams streams, EventExecutor loop) {
        this.transport = transport;
        this.shards = shards;
        this.tokens = tokens;
        this.streams = streams;
        service = new RelayService(this, loop);
        transport.setMessageHandler(ChannelType.RELAY, this::receiveFrame);
    }

    RelayService getService() {
        return service;
    }

    @Override
    public @Nullable String findLeaderId(int shardId) {
        ShardReplica replica = shards.findReplica(shardId);
        String leaderId = replica == null ? null : replica.getLog().getLeaderHint();
        // An elected replica refuses every call until it has applied its log. One that is cut off would answer none.
        return replica != null
                        && transport.getNodeId().equals(leaderId)
                        && (replica.findLeader() == null || replica.getLog().isCutOffLeader())
                ? null
                : leaderId;
    }

    @Override
    public BatchSchedule getRounds() {
        return shards.getRounds();
    }

    @Override
    public void holdRound() {
        shards.holdRound();
    }

    @Override
    public void releaseRound() {
        shards.releaseRound(/* mayStartEarly= */ !streams.hasRecentDirectBatch());
    }

    @Override
    public void sendFrame(String nodeId, RelayFrame frame) {
        if (nodeId.equals(transport.getNodeId())) {
            service.receiveFrame(nodeId, frame);
        } else {
            transport.sendMessage(nodeId, ChannelType.RELAY, frame.toByteString());
        }
    }

    @Override
    public TokenCheck createTokenCheck(ByteString secretHash) {
        return tokens.createCheck(secretHash);
    }

    @Override
    public @Nullable TradeStream openStream(ByteString secretHash, TradeChannel channel) {
        Caller caller = createTokenCheck(secretHash).findCaller();
        return caller == null ? null : streams.openStream(caller, channel);
    }

    private void receiveFrame(String senderId, ByteString payload) {
        try {
            service.receiveFrame(senderId, RelayFrame.parseFrom(payload));
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
