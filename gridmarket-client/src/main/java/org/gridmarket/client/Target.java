package org.gridmarket.client;

import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.core.InputBounds;
import org.jspecify.annotations.Nullable;

/** The changing node to which a call should go. */
interface Target {
    /** How long a node may leave a caller waiting before the caller reports silence: two ticks. */
    long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2L * InputBounds.TICK_MILLIS);

    /** Returns the node's gRPC address, or null while it is unknown. */
    @Nullable
    String findAddress();

    /** Reports that the node at {@code address} is unreachable or cannot serve the call. */
    void reportFailure(String address);

    /**
     * Starts to look for the right node, because none is known or the known one is silent.
     *
     * @param onRejection runs if a node rejects {@code token}
     */
    void search(String token, Consumer<Status> onRejection);
}
