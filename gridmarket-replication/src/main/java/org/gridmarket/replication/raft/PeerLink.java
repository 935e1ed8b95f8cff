package org.gridmarket.replication.raft;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica's requests to one peer, in order. While the peer is silent, it holds them and sends pings instead. A leader
 * that can send but not receive therefore stops resetting its followers' election timers. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Both outcomes of each future reach a callback.
final class PeerLink {
    private static final int SILENCE_LIMITS_PER_ELECTION_TIMEOUT = 5;

    private record Request(ByteString payload, Duration timeout, CompletableFuture<ByteString> response) {}

    private final BiFunction<ByteString, Duration, CompletableFuture<ByteString>> transport;
    private final Supplier<Duration> electionTimeout;
    private final LongSupplier clock;
    /** Bounded by the library's limit on requests in flight, and by each request's timeout. */
    private final Queue<Request> heldRequests = new ArrayDeque<>();

    /** When the first request after the latest response was sent. */
    private @Nullable Long silenceStartNanos;

    private volatile @Nullable Long raftResponseNanos;

    /** @param clock returns monotonic nanoseconds */
    PeerLink(
            BiFunction<ByteString, Duration, CompletableFuture<ByteString>> transport,
            Supplier<Duration> electionTimeout,
            LongSupplier clock) {
        this.transport = transport;
        this.electionTimeout = electionTimeout;
        this.clock = clock;
    }

    /** Returns whether the peer's replica has answered a request within the election timeout. Takes no lock. */
    boolean isResponding() {
        Long responseNanos = raftResponseNanos;
        return responseNanos != null
                && clock.getAsLong() - responseNanos < electionTimeout.get().toNanos();
    }

    synchronized CompletableFuture<ByteString> sendRequest(ByteString payload, Duration timeout) {
        Request request = new Request(payload, timeout, new CompletableFuture<>());
        if (heldRequests.isEmpty() && !isSilent()) {
            transmitRequest(request);
        } else {
            heldRequests.add(request);
            transport.apply(RaftMessages.PING, timeout).whenComplete((response, error) -> {
                if (error == null) {
                    releaseRequests();
                } else {
                    failHeldRequest(request, error);
                }
            });
        }
        return request.response();
    }

    private boolean isSilent() {
        return silenceStartNanos != null
                && clock.getAsLong() - silenceStartNanos
                        > electionTimeout.get().toNanos() / SILENCE_LIMITS_PER_ELECTION_TIMEOUT;
    }

    private void transmitRequest(Request request) {
        if (silenceStartNanos == null) {
            silenceStartNanos = clock.getAsLong();
        }
        transport.apply(request.payload(), request.timeout()).whenComplete((response, error) -> {
            if (error == null) {
                raftResponseNanos = clock.getAsLong();
                releaseRequests();
                request.response().complete(response);
            } else {
                request.response().completeExceptionally(error);
            }
        });
    }

    private synchronized void releaseRequests() {
        silenceStartNanos = null;
        while (!heldRequests.isEmpty()) {
            transmitRequest(heldRequests.remove());
        }
    }

    private synchronized void failHeldRequest(Request request, Throwable error) {
        if (heldRequests.remove(request)) {
            request.response().completeExceptionally(error);
        }
    }
}
