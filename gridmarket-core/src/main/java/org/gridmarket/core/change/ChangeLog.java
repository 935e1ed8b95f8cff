package org.gridmarket.core.change;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.state.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The recent operator changes of one market, or of the control state. Each has a version, by which a later call can state
 * what its caller has seen.
 */
public final class ChangeLog {
    /** Kept for each kind whatever their size, so that one large change does not outdate the calls that run beside it. */
    private static final int MIN_ENTRY_COUNT = 16;

    private static final int ENTRY_BYTES = 128;
    private static final Entry BLANK =
            new Entry(new Change(ChangeKind.LIMIT, List.of(), Change.NO_CALL_ID, 0, 0), 0, 0, new byte[0]);

    /** In order of execution. */
    private List<Entry> entries = new ArrayList<>(0);

    /** By kind, the oldest version since which {@link #entries} has every change. */
    private long[] completeSinceVersions = new long[ChangeKind.values().length];

    private long allocatedBytes;

    /** An executed change. It is immutable. */
    public static final class Entry {
        private final Change change;
        private final long version;
        private final long timeMillis;
        private final byte[] description;

        /** @param description the caller, the reason and the old and new value, in an encoding that the log does not read */
        public Entry(Change change, long version, long timeMillis, byte[] description) {
            this.change = change;
            this.version = version;
            this.timeMillis = timeMillis;
            this.description = description;
        }

        public long getVersion() {
            return version;
        }

        public long getTimeMillis() {
            return timeMillis;
        }

        public ByteBuffer getDescription() {
            return ByteBuffer.wrap(description).asReadOnlyBuffer();
        }

        private long estimateBytes() {
            return ENTRY_BYTES + description.length + (long) Long.BYTES * change.countSubjects();
        }

        public Entry readOrWriteFields(Codec codec) {
            return new Entry(
                    change.readOrWriteFields(codec),
                    codec.readOrWriteField(version),
                    codec.readOrWriteField(timeMillis),
                    codec.readOrWriteField(description));
        }

        public static Entry read(Codec reader) {
            return BLANK.readOrWriteFields(reader);
        }
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    public List<Entry> listEntries() {
        return Collections.unmodifiableList(entries);
    }

    /**
     * Returns the entry that shows that {@code change} has executed, or null. It throws {@link InvalidInputException} if the key
     * of {@code change} was used for another.
     */
    public @Nullable Entry findExecution(Change change) {
        for (Entry entry : entries) {
            Change executed = entry.change;
            if (executed.isFromCallOf(change) && executed.index >= change.index) {
                if (executed.index == change.index && executed.fingerprint != change.fingerprint) {
                    throw new InvalidInputException(
                            "the idempotency key was used for a different request; send a new key");
                }
                return entry;
            }
        }
        return null;
    }

    /**
     * Returns whether {@code change} could overwrite a change that a caller at {@code seenVersion} has not seen. Another write
     * of the same call or of the same values does not count.
     */
    public boolean isOutdated(Change change, long seenVersion, long currentVersion) {
        return seenVersion > currentVersion
                || (seenVersion < completeSinceVersions[change.kind.ordinal()] && !continuesCall(change))
                || entries.stream()
                        .filter(entry -> entry.version > seenVersion)
                        .map(entry -> entry.change)
                        .anyMatch(unseen -> unseen.kind == change.kind
                                && !unseen.isFromCallOf(change)
                                && unseen.fingerprint != change.fingerprint
                                && unseen.sharesSubjectWith(change));
    }

    /** Returns a version that precedes every change in {@code (startMillis, endMillis]}, or {@link Long#MAX_VALUE} if there is none. */
    public long findVersionBefore(long startMillis, long endMillis) {
        long version = Long.MAX_VALUE;
        int[] countsByKind = new int[completeSinceVersions.length];
        for (Entry entry : entries) {
            if (entry.timeMillis > startMillis && entry.timeMillis <= endMillis) {
                int kind = entry.change.kind.ordinal();
                // The period may also hold changes that these have evicted.
                boolean mayLackChanges = ++countsByKind[kind] >= MIN_ENTRY_COUNT
                        && completeSinceVersions[kind] > 0
                        && countsByKind[kind] == listEntries(entry.change.kind).size();
                version = Math.min(version, (mayLackChanges ? completeSinceVersions[kind] : entry.version) - 1);
            }
        }
        return version;
    }

    private List<Entry> listEntries(ChangeKind kind) {
        return entries.stream().filter(entry -> entry.change.kind == kind).toList();
    }

    /** An earlier write of the call is still retained, and so is every change since that write. */
    private boolean continuesCall(Change change) {
        return entries.stream()
                .anyMatch(entry -> entry.change.kind == change.kind && entry.change.isFromCallOf(change));
    }

    public void addEntry(Entry entry) {
        entries.add(entry);

        allocatedBytes += entry.estimateBytes();
        evictEntries(entry.change.kind);
    }

    private void evictEntries(ChangeKind kind) {
        List<Entry> ofKind = listEntries(kind);
        long byteCount = ofKind.stream().mapToLong(Entry::estimateBytes).sum();
        for (int index = 0; byteCount > kind.retainedBytes && index < ofKind.size() - MIN_ENTRY_COUNT; index++) {
            Entry evicted = ofKind.get(index);
            entries.remove(evicted);
            byteCount -= evicted.estimateBytes();
            allocatedBytes -= evicted.estimateBytes();
            completeSinceVersions[kind.ordinal()] = Math.max(completeSinceVersions[kind.ordinal()], evicted.version);
        }
    }

    /** Outdates every version below {@code newVersion}, because a recovery may have lost the changes that had them. */
    public void outdateVersionsBefore(long newVersion) {
        Arrays.setAll(completeSinceVersions, kind -> Math.max(completeSinceVersions[kind], newVersion));
    }

    public void readOrWriteFields(Codec codec) {
        long[] versions = codec.readOrWriteField(completeSinceVersions);
        List<Entry> transferred = codec.readOrWriteList(entries, BLANK, entry -> entry.readOrWriteFields(codec));
        if (codec.isReading()) {
            completeSinceVersions = Arrays.copyOf(versions, ChangeKind.values().length);
            entries = transferred;
            allocatedBytes = entries.stream().mapToLong(Entry::estimateBytes).sum();
        }
    }
}
