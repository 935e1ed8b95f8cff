package org.gridmarket.server.grpc;

import org.gridmarket.protocol.access.Caller;
import org.gridmarket.shard.rpc.Statuses;

/** One stream's part of its caller's resources. It is thread-safe, and counts only between open and close. */
final class StreamAccount {
    private static final long MAX_REPLY_BYTES = 2L << 20;

    /** The node's counter is charged in whole blocks, so that the usual reply or two do not touch it. */
    private static final long BLOCK_BYTES = 1024;

    private final Caller caller;
    private final StreamResources resources;
    private long totalBytes;
    private long subscriptionBytes;
    private long replyBytes;
    private long transportBytes;
    private boolean open;

    StreamAccount(Caller caller, StreamResources resources) {
        this.caller = caller;
        this.resources = resources;
    }

    /** Admits the stream, or throws {@code RESOURCE_EXHAUSTED}. */
    synchronized void open(long bytes) {
        open = true;
        resources.streamCounts().add(caller, 1);
        setSubscriptionBytes(bytes);
    }

    /** Throws {@code RESOURCE_EXHAUSTED} if the caller is then beyond a limit. */
    synchronized void setSubscriptionBytes(long bytes) {
        addBytes(bytes - subscriptionBytes);
        subscriptionBytes = bytes;
        if (resources.streamCounts().isExhausted(caller)
                || resources.retainedBytes().isExhausted(caller)) {
            close();
            throw Statuses.createOverload("token '" + caller.name()
                    + "' has too many streams, subscriptions or unread responses on this node");
        }
    }

    synchronized void addReplyBytes(long bytes) {
        replyBytes += bytes;
        addBytes(bytes);
    }

    synchronized boolean hasTooManyReplies() {
        return replyBytes > MAX_REPLY_BYTES;
    }

    /** Sets the bytes that wait in the transport for the client to read. */
    synchronized void setTransportBytes(long bytes) {
        addBytes(bytes - transportBytes);
        transportBytes = bytes;
    }

    synchronized void close() {
        if (open) {
            addBytes(-totalBytes);
            resources.streamCounts().add(caller, -1);
            open = false;
        }
    }

    private void addBytes(long bytes) {
        if (open) {
            long previousBlockCount = totalBytes / BLOCK_BYTES;
            totalBytes += bytes;
            resources.retainedBytes().add(caller, (totalBytes / BLOCK_BYTES - previousBlockCount) * BLOCK_BYTES);
        }
    }
}
