package org.gridmarket.server.grpc;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gridmarket.protocol.control.DeviceSearch;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;

/** Keeps a device id or a home from being enrolled on two shards, and an aggregator within its quota. A shard by itself knows only its own devices. */
public interface EnrolmentGuard {
    /** For a host without a control shard. */
    EnrolmentGuard NONE = (search, isLoad, enrolment) -> enrolment.apply(Locations.NONE);

    /** The feeders of the devices and homes that other shards hold, which of those have another owner, and how many devices of the aggregator those shards have. */
    record Locations(
            Map<String, String> feederIdsByDeviceId,
            Map<String, String> feederIdsByHomeId,
            Set<String> foreignDeviceIds,
            Set<String> foreignHomeIds,
            long ownedDeviceCount) {
        public static final Locations NONE = new Locations(Map.of(), Map.of(), Set.of(), Set.of(), 0);
    }

    /**
     * Runs {@code enrolment} on the shard of {@code search} while no other shard can enrol its devices or homes, and no other call can enrol for its aggregator.
     * It receives what other shards already hold, and must use a leadership that began before this call.
     *
     * @param isLoad whether the devices are part of the cluster's first load, beside which no other enrolment runs
     */
    CompletableFuture<ApplyOperationsResponse> runExclusively(
            DeviceSearch search,
            boolean isLoad,
            Function<Locations, CompletableFuture<ApplyOperationsResponse>> enrolment);
}
