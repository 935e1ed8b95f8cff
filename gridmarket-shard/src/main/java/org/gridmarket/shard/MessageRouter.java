package org.gridmarket.shard;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.PeerMessage;
import org.gridmarket.protocol.v1.log.RoutedMessage;
import org.gridmarket.shard.clock.TimeSource;

/**
 * Sends summaries and signals to the leaders of other shards. It is thread-safe.
 *
 * <p>Only leaders send, and traffic between a parent and a child runs both ways, so each received batch is a leader
 * hint. While a shard is silent, batches go to its replicas in turn, and a follower passes them to its leader.
 */
final class MessageRouter {
    static final long HINT_LIFETIME_MILLIS = 1200;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private final ShardRouting routing;
    private final PeerSender sender;
    private final TimeSource time;
    private final Map<Integer, Route> routesByShardId = new ConcurrentHashMap<>();

    /** The node that got or sent the last batch, and until when it counts as the leader. */
    private record Route(String nodeId, long expiryMillis) {}

    MessageRouter(ShardRouting routing, PeerSender sender, TimeSource time) {
        this.routing = routing;
        this.sender = sender;
        this.time = time;
    }

    void recordLeader(int shardId, String nodeId) {
        routesByShardId.put(shardId, new Route(nodeId, time.getMonotonicMillis() + HINT_LIFETIME_MILLIS));
    }

    /** Sends the messages of one committed entry, as one batch for each destination shard unless that is too large. */
    void sendMessages(int sourceShardId, long sourceIndex, long sourceMarketMillis, List<MarketMessage> messages) {
        Map<Integer, List<MarketMessage>> messagesByShardId = new HashMap<>();
        for (MarketMessage message : messages) {
            messagesByShardId
                    .computeIfAbsent(routing.findShardId(message.recipientId()), id -> new ArrayList<>())
                    .add(message);
        }
        messagesByShardId.remove(ShardRouting.NO_SHARD);
        messagesByShardId.forEach((shardId, shardMessages) -> {
            ByteBoundedQueue<RoutedMessage> unsent =
                    new ByteBoundedQueue<>(Long.MAX_VALUE, RoutedMessage::getSerializedSize);
            shardMessages.forEach(message -> unsent.offer(encodeMessage(message)));
            boolean isDeferrable = shardMessages.stream().allMatch(MarketMessage::isDeferrable);
            while (!unsent.isEmpty()) {
                MessageBatch.Builder batch = MessageBatch.newBuilder()
                        .setSourceShardId(sourceShardId)
                        .setSourceIndex(sourceIndex)
                        .setSourceMarketMillis(sourceMarketMillis)
                        .addAllMessages(unsent.take(MAX_BATCH_BYTES));
                sendToShard(PeerMessage.newBuilder()
                        .setShardId(shardId)
                        .setMessages(batch)
                        .setIsDeferrable(isDeferrable)
                        .build());
            }
        });
    }

    private void sendToShard(PeerMessage message) {
        int shardId = message.getShardId();
        Route route = routesByShardId.computeIfAbsent(shardId, id -> new Route("", Long.MIN_VALUE));
        if (time.getMonotonicMillis() < route.expiryMillis() && sender.send(route.nodeId(), message)) {
            return;
        }
        List<String> nodeIds = routing.getReplicaNodeIds(shardId);
        int lastIndex = nodeIds.indexOf(route.nodeId());
        for (int distance = 1; distance <= nodeIds.size(); distance++) {
            String nodeId = nodeIds.get((lastIndex + distance) % nodeIds.size());
            if (sender.send(nodeId, message)) {
                routesByShardId.replace(shardId, route, new Route(nodeId, Long.MIN_VALUE));
                return;
            }
        }
    }

    private static RoutedMessage encodeMessage(MarketMessage message) {
        return RoutedMessage.newBuilder()
                .setSenderId(message.senderId())
                .setRecipientId(message.recipientId())
                .setPayload(UnsafeByteOperations.unsafeWrap(message.payload()))
                .build();
    }

    static List<MarketMessage> decodeMessages(MessageBatch batch) {
        return batch.getMessagesList().stream()
                .map(message -> new MarketMessage(
                        message.getSenderId(),
                        message.getRecipientId(),
                        message.getPayload().toByteArray()))
                .toList();
    }
}
