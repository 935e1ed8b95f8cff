package org.gridmarket.server.grpc;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;

/** Keeps a device id or a home from being enrolled on two shards. A shard by itself knows only its own devices. */
public interface EnrolmentGuard {
    /** For a host without a control shard. */
    EnrolmentGuard NONE = (shardId, deviceIds, homeIds, enrolment) -> enrolment.apply(Locations.NONE);

    /** The feeders of the devices and homes that other shards hold. */
    record Locations(Map<String, String> feederIdsByDeviceId, Map<String, String> feederIdsByHomeId) {
        public static final Locations NONE = new Locations(Map.of(), Map.of());
    }

    /**
     * Runs {@code enrolment} while no other shard can enrol {@code deviceIds} or {@code homeIds}. It receives the feeders of those that
     * other shards already hold, and must use a leadership that began before this call.
     */
    CompletableFuture<ApplyOperationsResponse> runExclusively(
            int shardId,
            List<String> deviceIds,
            List<String> homeIds,
            Function<Locations, CompletableFuture<ApplyOperationsResponse>> enrolment);
}
