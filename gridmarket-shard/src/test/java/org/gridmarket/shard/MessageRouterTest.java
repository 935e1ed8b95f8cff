package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.ROOT_SHARD;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.protocol.v1.log.PeerMessage;
import org.gridmarket.shard.clock.ManualTime;
import org.junit.jupiter.api.Test;

class MessageRouterTest {
    private final ManualTime time = new ManualTime();
    private final Set<String> unreachableNodeIds = new HashSet<>();
    private final List<String> deliveries = new ArrayList<>();
    private final MessageRouter router = new MessageRouter(new TestRouting(), this::recordDelivery, time);

    @Test
    void sendsOneBatchToEachShardsLeader() {
        router.recordLeader(ROOT_SHARD, "b");
        router.recordLeader(FAR_SHARD, "c");

        sendTo("root", "far", "near");

        assertThat(deliveries).containsExactlyInAnyOrder("2 to b", "1 to c");
    }

    @Test
    void triesTheReplicasInTurnWhileTheLeaderIsSilent() {
        router.recordLeader(FAR_SHARD, "a");
        time.advance(MessageRouter.HINT_LIFETIME_MILLIS);

        sendTo("far");
        sendTo("far");
        router.recordLeader(FAR_SHARD, "b");
        sendTo("far");
        sendTo("far");

        assertThat(deliveries).containsExactly("1 to b", "1 to c", "1 to b", "1 to b");
    }

    @Test
    void leavesAnUnreachableLeaderAtOnce() {
        router.recordLeader(FAR_SHARD, "a");
        unreachableNodeIds.add("a");

        sendTo("far");

        assertThat(deliveries).containsExactly("1 to b");
    }

    private void sendTo(String... recipientIds) {
        router.sendMessages(
                3,
                1,
                0,
                Stream.of(recipientIds)
                        .map(id -> new MarketMessage("sender", id, new byte[1]))
                        .toList());
    }

    private boolean recordDelivery(String nodeId, PeerMessage message) {
        return !unreachableNodeIds.contains(nodeId)
                && deliveries.add(message.getMessages().getMessagesCount() + " to " + nodeId);
    }
}
