package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.junit.jupiter.api.Test;

class MessageQueueTest {
    private static final int CAPACITY_BYTES = 300;

    private final MessageQueue queue = new MessageQueue(CAPACITY_BYTES);

    @Test
    void keepsTheLatestMessageOfEachLinkWithTheStampsOfItsBatch() {
        queue.offerBatch(createBatch(1, "a", "b"), false);
        for (int index = 2; index <= 100; index++) {
            assertThat(queue.offerBatch(createBatch(index, "b", "c"), false)).isTrue();
        }

        assertThat(queue.takeBatches(CAPACITY_BYTES)).containsExactly(createBatch(1, "a"), createBatch(100, "b", "c"));
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void linksTakeTurnsWhileAnEntryHoldsOnlyOneMessage() {
        for (int index = 0; index < 4; index++) {
            queue.offerBatch(createBatch(index, "a", "b"), false);

            assertThat(queue.takeBatches(1)).containsExactly(createBatch(index, index % 2 == 0 ? "a" : "b"));
        }
    }

    @Test
    void promptMessageNeedsAnEntryEvenAfterADeferrableOneHasReplacedIt() {
        queue.offerBatch(createBatch(1, "a"), /* isDeferrable= */ true);
        assertThat(queue.needsEntry()).isFalse();

        queue.offerBatch(createBatch(2, "a"), /* isDeferrable= */ false);
        queue.offerBatch(createBatch(3, "a"), /* isDeferrable= */ true);
        assertThat(queue.needsEntry()).isTrue();

        queue.takeBatches(CAPACITY_BYTES);
        assertThat(queue.needsEntry()).isFalse();
    }

    @Test
    void refusesABatchWhileItIsFull() {
        assertThat(queue.offerBatch(createBatch(1, "a", "b", "c", "d"), false)).isTrue();
        assertThat(queue.offerBatch(createBatch(2, "e"), false)).isFalse();

        queue.takeBatches(1);

        assertThat(queue.offerBatch(createBatch(3, "e"), false)).isTrue();
    }

    private static MessageBatch createBatch(int sourceIndex, String... senderIds) {
        MessageBatch.Builder batch = MessageBatch.newBuilder()
                .setSourceShardId(2)
                .setSourceIndex(sourceIndex)
                .setSourceMarketMillis(1000L * sourceIndex);
        for (String senderId : senderIds) {
            batch.addMessagesBuilder()
                    .setSenderId(senderId)
                    .setRecipientId("substation")
                    .setPayload(ByteString.copyFromUtf8(Integer.toString(sourceIndex)));
        }
        return batch.build();
    }
}
