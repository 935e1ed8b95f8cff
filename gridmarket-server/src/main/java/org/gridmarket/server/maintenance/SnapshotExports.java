package org.gridmarket.server.maintenance;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gridmarket.protocol.control.ExportRead;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.SnapshotExport;
import org.jspecify.annotations.Nullable;

/** The snapshots that backups read from this node. It is thread-safe. */
final class SnapshotExports {
    /** Releases the snapshot of an abandoned backup. The files of later shards wait while earlier ones are copied. */
    private static final Duration EXPORT_IDLE_TIMEOUT = Duration.ofHours(6);

    /** How long one call waits for a snapshot, well within a client's deadline. */
    private static final Duration SNAPSHOT_POLL_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_EXPORT_COUNT = 16;

    private final Cache<String, SnapshotExport> exportsById = CacheBuilder.newBuilder()
            .maximumSize(MAX_EXPORT_COUNT)
            .expireAfterAccess(EXPORT_IDLE_TIMEOUT)
            .<String, SnapshotExport>removalListener(
                    removal -> Objects.requireNonNull(removal.getValue()).close())
            .build();

    /**
     * The read barrier makes the snapshot include every entry that was committed before the first request. A repeat names that
     * index, so it accepts the snapshot that an earlier request has started, however long that takes.
     */
    CompletableFuture<NodeResponse> exportSnapshot(ReplicatedLog<?> log, NodeRequest request) {
        CompletableFuture<Long> barrier = request.getMinExportIndex() > 0
                ? CompletableFuture.completedFuture(request.getMinExportIndex())
                : log.requestReadBarrier();
        return barrier.thenCompose(index -> {
            if (log.getStatus().snapshotIndex() >= index) {
                return openExport(log);
            }
            if (!request.hasMinExportIndex()) {
                return log.takeSnapshot().thenCompose(taken -> openExport(log));
            }
            return log.takeSnapshot()
                    .orTimeout(SNAPSHOT_POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .handle((taken, failure) -> failure)
                    .thenCompose(failure -> log.getStatus().snapshotIndex() >= index
                            ? openExport(log)
                            : reportPendingExport(index, failure));
        });
    }

    private static CompletableFuture<NodeResponse> reportPendingExport(long index, @Nullable Throwable failure) {
        NodeResponse.Builder response = NodeResponse.newBuilder().setPendingExportIndex(index);
        Throwable cause = failure == null ? null : Throwables.getRootCause(failure);
        if (cause == null || cause instanceof TimeoutException) {
            response.setExportFailure("it is being written");
        } else if (cause instanceof ReplicationException refusal
                && refusal.getReason() == ReplicationException.Reason.BUSY) {
            response.setExportFailure(String.valueOf(refusal.getMessage()));
        } else {
            return CompletableFuture.failedFuture(cause);
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private CompletableFuture<NodeResponse> openExport(ReplicatedLog<?> log) {
        return log.exportSnapshot().thenApply(export -> {
            String exportId = UUID.randomUUID().toString();
            exportsById.put(exportId, export);
            return NodeResponse.newBuilder()
                    .setExportId(exportId)
                    .setData(export.getManifest())
                    .build();
        });
    }

    void readChunk(ExportRead read, NodeResponse.Builder response) {
        SnapshotExport export = exportsById.getIfPresent(read.getExportId());
        if (export == null) {
            response.setExportFailure("export " + read.getExportId() + " has expired");
            return;
        }
        try {
            response.setData(export.readChunk(read.getFileIndex(), read.getOffsetBytes()));
        } catch (SnapshotExport.ExternalFileException exception) {
            response.setExportFailure(String.valueOf(exception.getMessage())).setArchiveFailed(true);
        } catch (IOException exception) {
            response.setExportFailure(exception.toString());
        }
    }

    void closeExport(String exportId) {
        exportsById.invalidate(exportId);
    }
}
