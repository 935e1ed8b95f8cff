package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Receives requests on the event loop. It must not block, and may retain the payload. */
@FunctionalInterface
public interface RequestHandler {
    /** Returns the response. A failure reaches the sender as an {@link IOException} that includes its message. */
    CompletableFuture<ByteString> handleRequest(String senderId, ByteString payload) throws IOException;
}
