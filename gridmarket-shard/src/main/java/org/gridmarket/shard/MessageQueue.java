package org.gridmarket.shard;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.RoutedMessage;

/**
 * The messages that wait for an entry, at most one for each link. A message holds every change that its recipient has not
 * acknowledged, so it replaces its predecessor, and a slow shard's backlog does not grow. It is not thread-safe.
 */
final class MessageQueue {
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    /** More would lengthen the tick that they wait for. */
    private static final int MAX_DEFERRED_BYTES = 64 << 10;

    private final Map<LinkKey, QueuedMessage> messagesByLink = new LinkedHashMap<>();
    private final long capacityBytes;
    private long queuedBytes;
    private boolean hasPromptMessage;

    private record LinkKey(String senderId, String recipientId) {}

    /** @param source the batch that held the message, without its messages */
    private record QueuedMessage(MessageBatch source, RoutedMessage message) {
        int getBytes() {
            return message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
        }
    }

    MessageQueue(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns whether the batch was admitted. A replacement keeps its predecessor's position, so no link starves. */
    boolean offerBatch(MessageBatch batch, boolean isDeferrable) {
        if (queuedBytes >= capacityBytes) {
            return false;
        }
        hasPromptMessage |= !isDeferrable && batch.getMessagesCount() > 0;
        MessageBatch source = batch.toBuilder().clearMessages().build();
        for (RoutedMessage message : batch.getMessagesList()) {
            QueuedMessage queued = new QueuedMessage(source, message);
            QueuedMessage replaced =
                    messagesByLink.put(new LinkKey(message.getSenderId(), message.getRecipientId()), queued);
            queuedBytes += queued.getBytes() - (replaced == null ? 0 : replaced.getBytes());
        }
        return true;
    }

    /** Removes messages until {@code byteLimit} is reached or passed. */
    List<MessageBatch> takeBatches(long byteLimit) {
        Map<MessageBatch, MessageBatch.Builder> batchesBySource = new LinkedHashMap<>();
        long finalBytes = queuedBytes - byteLimit;
        Iterator<QueuedMessage> iterator = messagesByLink.values().iterator();
        while (iterator.hasNext() && queuedBytes > finalBytes) {
            QueuedMessage queued = iterator.next();
            iterator.remove();
            queuedBytes -= queued.getBytes();
            batchesBySource
                    .computeIfAbsent(queued.source(), MessageBatch::toBuilder)
                    .addMessages(queued.message());
        }
        hasPromptMessage &= !isEmpty();
        return batchesBySource.values().stream()
                .map(MessageBatch.Builder::build)
                .toList();
    }

    /** Returns whether the messages need an entry of their own, unless a tick or a command comes first. */
    boolean needsEntry() {
        return hasPromptMessage || queuedBytes > MAX_DEFERRED_BYTES;
    }

    boolean isEmpty() {
        return messagesByLink.isEmpty();
    }
}
