package org.gridmarket.replication.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Maps node ids to addresses. Called for every connection attempt, on any thread, and must not block. */
@FunctionalInterface
public interface AddressResolver {
    /** Returns null if {@code nodeId} is unknown. */
    @Nullable
    InetSocketAddress resolveAddress(String nodeId);
}
