package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;

/** A list of strings. The values are in append-only files, and the snapshot's state is only their count. */
public final class ListStateMachine implements StateMachine<CompletableFuture<Long>> {
    private static final int VALUES_PER_FILE = 8;

    final List<String> values = new CopyOnWriteArrayList<>();
    final AtomicBoolean failNextApply = new AtomicBoolean();
    final AtomicInteger applyCount = new AtomicInteger();
    volatile long applyCostNanos;
    volatile boolean batchesApply;
    /** The count beyond which a standby copies a snapshot. At 0 it defers nothing. */
    volatile long maxDeferredEntries;

    /** The count beyond which it executes, even during a copy. */
    volatile long hardDeferralLimit = Integer.MAX_VALUE;

    volatile boolean defersRestore;
    volatile String standbyNodeId;
    volatile Duration maxDeferredReplay = Duration.ofHours(1);
    volatile long deferredCopyBytesPerSecond = Long.MAX_VALUE;
    final AtomicInteger copyRateCheckCount = new AtomicInteger();
    final AtomicInteger deferralCheckCount = new AtomicInteger();
    final AtomicInteger restoreCount = new AtomicInteger();
    final List<Integer> snapshotThreadPriorities = new CopyOnWriteArrayList<>();
    final AtomicInteger captureCount = new AtomicInteger();
    volatile CompletableFuture<Void> snapshotPermission = CompletableFuture.completedFuture(null);
    volatile CompletableFuture<Void> applyPermission = CompletableFuture.completedFuture(null);
    /** 0 unless this replica leads. */
    volatile long leaderTerm;

    volatile long endedTerm;

    private final Path historyDirectory;

    public ListStateMachine(Path historyDirectory) {
        this.historyDirectory = historyDirectory;
    }

    /** Excludes {@link #restore}, which can start again after a read barrier has completed. */
    synchronized List<String> copyValues() {
        return List.copyOf(values);
    }

    @Override
    public synchronized void restore(SnapshotSource snapshot) throws IOException {
        restoreCount.incrementAndGet();
        values.clear();
        if (snapshot == null) {
            FileUtils.cleanDirectory(Files.createDirectories(historyDirectory).toFile());
            return;
        }
        snapshot.restoreAppendOnlyFiles(historyDirectory);
        for (Path file : TestFiles.findFiles(historyDirectory, ".history")) {
            values.addAll(Files.readAllLines(file));
        }
        assertThat(snapshot.getDirectory().resolve("count")).hasContent(Integer.toString(values.size()));
    }

    @Override
    public void apply(long index, long term, ByteBuffer data, CompletableFuture<Long> context) throws IOException {
        applyPermission.join();
        if (failNextApply.getAndSet(false)) {
            throw new IOException("injected apply failure");
        }
        applyCount.incrementAndGet();
        long endNanos = ThreadCpuTime.readNanos() + applyCostNanos;
        while (ThreadCpuTime.readNanos() < endNanos) {
            Thread.onSpinWait();
        }
        String value = StandardCharsets.UTF_8.decode(data).toString();
        Path file = historyDirectory.resolve("%06d.history".formatted(values.size() / VALUES_PER_FILE));
        Files.writeString(file, value + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        values.add(value);
        if (context != null) {
            context.complete(index);
        }
    }

    @Override
    public boolean prefersBatchedApply() {
        return batchesApply;
    }

    @Override
    public String getStandbyNodeId() {
        return standbyNodeId;
    }

    @Override
    public long getMaxDeferredEntries(boolean needsRestore) {
        deferralCheckCount.incrementAndGet();
        return (needsRestore && defersRestore) || maxDeferredEntries > 0 ? hardDeferralLimit : 0;
    }

    @Override
    public long getCopyThreshold(long limit) {
        return maxDeferredEntries > 0 ? maxDeferredEntries : limit;
    }

    @Override
    public Duration getMaxDeferredReplay() {
        return maxDeferredReplay;
    }

    @Override
    public long getDeferredCopyBytesPerSecond() {
        copyRateCheckCount.incrementAndGet();
        return deferredCopyBytesPerSecond;
    }

    @Override
    public SnapshotTask captureSnapshot() throws IOException {
        int count = values.size();
        Map<Path, Long> lengths = new TreeMap<>();
        for (Path file : TestFiles.findFiles(historyDirectory, ".history")) {
            lengths.put(file, Files.size(file));
        }
        captureCount.incrementAndGet();
        return sink -> {
            snapshotThreadPriorities.add(Thread.currentThread().getPriority());
            snapshotPermission.join();
            Files.writeString(sink.getDirectory().resolve("count"), Integer.toString(count));
            for (Map.Entry<Path, Long> file : lengths.entrySet()) {
                sink.addAppendOnlyFile(file.getKey(), file.getValue());
            }
        };
    }

    @Override
    public void onLeaderStart(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeaderStop() {
        leaderTerm = 0;
    }

    @Override
    public void onTermEnd(long term) {
        endedTerm = term;
    }

    @Override
    public void onAppendFailed(CompletableFuture<Long> context, ReplicationException cause) {
        context.completeExceptionally(cause);
    }
}
