package org.gridmarket.replication.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.gridmarket.replication.proto.SnapshotFile;

/**
 * Verifies every retained file after a start and then daily. Old files are rarely read, so without this their damage
 * would accumulate on all replicas and appear only when one of them has to be rebuilt.
 */
public final class SnapshotScrubber {
    private static final Duration PASS_INTERVAL = Duration.ofDays(1);

    private final SnapshotStore store;
    private final long bytesPerSecond;
    private final Deque<SnapshotFile> remainingFiles = new ArrayDeque<>();

    public SnapshotScrubber(SnapshotStore store, long bytesPerSecond) {
        this.store = store;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Verifies one file, and returns the time to wait before the next call. */
    public Duration verifyNextFile() throws IOException {
        StoredSnapshot snapshot = store.pinLatest();
        if (snapshot == null) {
            return PASS_INTERVAL;
        }
        try {
            if (remainingFiles.isEmpty()) {
                remainingFiles.addAll(snapshot.manifest().getFilesList());
            }
            SnapshotFile file = remainingFiles.removeLast();
            if (snapshot.manifest().getFilesList().contains(file) && !snapshot.isExternal(file)) {
                snapshot.verifyFile(file);
            }
            return remainingFiles.isEmpty()
                    ? PASS_INTERVAL
                    : Duration.ofSeconds(file.getLengthBytes()).dividedBy(bytesPerSecond);
        } finally {
            store.unpinSnapshot(snapshot);
        }
    }
}
