package org.gridmarket.server.grpc;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;

/** Keeps a device id from being enrolled on two shards. A shard by itself knows only its own devices. */
public interface EnrolmentGuard {
    /** For a host without a control shard. */
    EnrolmentGuard NONE = (shardId, deviceIds, enrolment) -> enrolment.apply(Map.of());

    /**
     * Runs {@code enrolment} while no other shard can enrol {@code deviceIds}. It receives the feeders of those that
     * other shards already hold, and must use a leadership that began before this call.
     */
    CompletableFuture<ApplyOperationsResponse> runExclusively(
            int shardId,
            List<String> deviceIds,
            Function<Map<String, String>, CompletableFuture<ApplyOperationsResponse>> enrolment);
}
