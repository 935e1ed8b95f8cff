package org.gridmarket.gateway.export;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.OrderSnapshot;
import org.gridmarket.client.Queries;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.access.Role;
import org.jspecify.annotations.Nullable;

/** Bounds the exports of whole fleets that a node has in progress, and their memory. Pages beyond that go to a disk. It is thread-safe. */
public final class ExportQuota {
    private static final int MAX_EXPORTS_PER_TOKEN = 4;
    private static final int MAX_EXPORTS_PER_ROLE = 64;
    private static final long MAX_BYTES_PER_ROLE = 256L << 20;
    private static final int MAX_SPILL_FILES_PER_ROLE = 2;
    private static final Duration MAX_SCAN_TURN = Duration.ofSeconds(10);

    private final CallerCounter exportCounts = new CallerCounter(MAX_EXPORTS_PER_TOKEN, MAX_EXPORTS_PER_ROLE);
    private final CallerCounter spillFileCounts = new CallerCounter(1, MAX_SPILL_FILES_PER_ROLE);
    private final ScanQueue aggregatorScans = new ScanQueue(MAX_SCAN_TURN);
    private final CallerCounter byteCounts;
    private final Path spillDirectory;

    public ExportQuota(Path spillDirectory) {
        this(spillDirectory, MAX_BYTES_PER_ROLE);
    }

    ExportQuota(Path spillDirectory, long maxBytes) {
        this.spillDirectory = spillDirectory;
        byteCounts = new CallerCounter(maxBytes, maxBytes);
    }

    /** Throws a {@link ClientException} of kind {@code OVERLOADED} if {@code caller} has too many exports. */
    public Reservation reserve(Caller caller) {
        if (!exportCounts.tryAdd(caller, 1)) {
            throw createOverload(caller, "have too many exports in progress on this node");
        }
        return new Reservation(caller);
    }

    private static ClientException createOverload(Caller caller, String reason) {
        return ClientException.of(Status.RESOURCE_EXHAUSTED.withDescription(
                "token '" + caller.name() + "' and the others of its role " + reason));
    }

    /** The share of one export. */
    public final class Reservation {
        private final Caller caller;
        private long byteCount;
        private @Nullable SpillFile spillFile;
        private boolean isReleased;

        private Reservation(Caller caller) {
            this.caller = caller;
        }

        /** Throws if the memory is exhausted, or if the export has ended, which stops its remaining reads. */
        public synchronized void addBytes(long addedBytes) {
            if (isReleased || !byteCounts.tryAdd(caller, addedBytes)) {
                throw createOverload(
                        caller,
                        "need more memory for exports than this node allows; the Java client has no such limit");
            }
            byteCount += addedBytes;
        }

        /** Reads the caller's orders into this reservation. Only aggregators are so many that they take turns. */
        public CompletableFuture<OrderSnapshot> readOrders(Queries queries) {
            Supplier<CompletableFuture<OrderSnapshot>> scan = () -> queries.listOrders(this::storePage);
            return caller.role() == Role.AGGREGATOR ? aggregatorScans.runInTurn(scan) : scan.get();
        }

        /** See {@link OrderSnapshot.PageStore}. Throws if the export has ended, or if others hold both the memory and the files. */
        synchronized Supplier<ByteString> storePage(ByteString page) {
            if (!isReleased && byteCounts.tryAdd(caller, page.size())) {
                byteCount += page.size();
                return () -> page;
            }
            if (isReleased || (spillFile == null && !spillFileCounts.tryAdd(caller, 1))) {
                throw createOverload(caller, "have too many large exports in progress on this node");
            }
            spillFile = spillFile == null ? new SpillFile(spillDirectory) : spillFile;
            return spillFile.appendPage(page);
        }

        /** Returns {@code result}, whose value must otherwise release the reservation. */
        public <T> CompletableFuture<T> releaseOnFailure(CompletableFuture<T> result) {
            return result.whenComplete((value, failure) -> {
                if (failure != null) {
                    release();
                }
            });
        }

        /** Only the first call has an effect. */
        public synchronized void release() {
            if (!isReleased) {
                isReleased = true;
                exportCounts.add(caller, -1);
                byteCounts.add(caller, -byteCount);
                if (spillFile != null) {
                    spillFile.close();
                    spillFileCounts.add(caller, -1);
                }
            }
        }
    }
}
