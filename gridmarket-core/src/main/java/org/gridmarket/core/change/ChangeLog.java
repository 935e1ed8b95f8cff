package org.gridmarket.core.change;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.state.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of one market, or of the control state. Each has a version, by which a later call can state
 * what its caller has seen. Entries are retained by size, and their idempotency keys by time.
 */
public final class ChangeLog {
    private static final byte[] NO_DESCRIPTION = {};

    static final Entry BLANK =
            new Entry(new Change(ChangeKind.LIMIT, List.of(), Change.NO_CALL_ID, 0, 0), 0, 0, NO_DESCRIPTION);

    /** Kept for each budget whatever their size, so that one large change does not outdate the calls that run beside it. */
    private static final int MIN_ENTRY_COUNT = 16;

    private static final int ENTRY_BYTES = 128;
    private static final int MAX_AGGREGATOR_KEY_COUNT = 1024;
    private static final int MAX_PUBLICATION_KEY_COUNT = 16_384;

    /** In order of execution. */
    private List<Entry> entries = new ArrayList<>(0);

    private List<EvictedChanges> evictions = new ArrayList<>(0);

    /** By kind, the oldest version that no recovery, upgrade or eviction by an earlier release has outdated. */
    private long[] minVersions = new long[ChangeKind.values().length];

    private long allocatedBytes;

    /** An executed change. It is immutable. */
    public static final class Entry {
        private final Change change;
        private final long version;
        private final long timeMillis;
        private final byte[] description;
        private final List<Long> result;

        public Entry(Change change, long version, long timeMillis, byte[] description) {
            this(change, version, timeMillis, description, List.of());
        }

        /**
         * @param description the caller, the reason and the old and new value, in an encoding that the log does not read
         * @param result the numbers of the call's response, which a repeat receives too
         */
        public Entry(Change change, long version, long timeMillis, byte[] description, List<Long> result) {
            this.change = change;
            this.version = version;
            this.timeMillis = timeMillis;
            this.description = description;
            this.result = List.copyOf(result);
        }

        Change getChange() {
            return change;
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

        /** Returns the result of {@code repeat}, which is empty if this entry is a later write of its call. */
        public List<Long> getResult(Change repeat) {
            return repeat.index == change.index ? result : List.of();
        }

        Entry toKey() {
            return new Entry(change.withoutSubjects(), version, timeMillis, NO_DESCRIPTION, result);
        }

        private long estimateBytes() {
            return ENTRY_BYTES + description.length + (long) Long.BYTES * (change.countSubjects() + 3L * result.size());
        }

        public Entry readOrWriteFields(Codec codec) {
            return new Entry(
                    change.readOrWriteFields(codec),
                    codec.readOrWriteField(version),
                    codec.readOrWriteField(timeMillis),
                    codec.readOrWriteField(description),
                    codec.hasFieldsOf(5)
                            ? codec.readOrWriteList(result, 0L, number -> codec.readOrWriteField(number.longValue()))
                            : List.of());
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
        Entry earliest = streamEntriesAndKeys()
                .filter(entry -> entry.change.isFromCallOf(change) && entry.change.index >= change.index)
                .reduce((first, second) -> second.change.index < first.change.index ? second : first)
                .orElse(null);
        if (earliest != null
                && earliest.change.index == change.index
                && earliest.change.fingerprint != change.fingerprint) {
            throw new InvalidInputException("the idempotency key was used for a different request; send a new key");
        }
        return earliest;
    }

    private Stream<Entry> streamEntriesAndKeys() {
        return Stream.concat(entries.stream(), evictions.stream().flatMap(evicted -> evicted.listKeys().stream()));
    }

    /** Throws {@link InvalidInputException} if the key of {@code change} cannot be retained. Only what programs send in bulk is limited. */
    public void checkKeyCount(Change change, long nowMillis) {
        boolean isPublication = change.kind == ChangeKind.BASE_LOAD || change.kind == ChangeKind.SUPPLY;
        int maxCount = change.isByAggregator() ? MAX_AGGREGATOR_KEY_COUNT : MAX_PUBLICATION_KEY_COUNT;
        if (change.isKeyRetained
                && (isPublication || change.isByAggregator())
                && findEvictions(change)
                                .map(evicted -> evicted.countKeys(nowMillis))
                                .orElse(0L)
                        >= maxCount) {
            throw new InvalidInputException(
                    "the market retains " + maxCount
                            + " idempotency keys of such changes from the last 24 hours, which is the limit; send the call without a key");
        }
    }

    /**
     * Returns whether {@code change} could overwrite a change that a caller at {@code seenVersion} has not seen. Another write
     * of the same call does not count, nor does an evicted change of another aggregator.
     */
    public boolean isOutdated(Change change, long seenVersion, long currentVersion) {
        return isOutdated(change, seenVersion, currentVersion, unseen -> true);
    }

    /** As {@link #isOutdated(Change, long, long)}, but a write of the same values does not count either. */
    public boolean isOutdatedByOtherValues(Change change, long seenVersion, long currentVersion) {
        return isOutdated(change, seenVersion, currentVersion, unseen -> unseen.fingerprint != change.fingerprint);
    }

    private boolean isOutdated(Change change, long seenVersion, long currentVersion, Predicate<Change> counts) {
        long completeSinceVersion =
                Math.max(getCompleteSinceVersion(change), getCompleteSinceVersion(change.toOperatorScope()));
        return seenVersion > currentVersion
                || (seenVersion < completeSinceVersion && !continuesCall(change))
                || entries.stream()
                        .filter(entry -> entry.version > seenVersion)
                        .map(entry -> entry.change)
                        .anyMatch(unseen -> unseen.kind == change.kind
                                && !unseen.isFromCallOf(change)
                                && unseen.sharesSubjectWith(change)
                                && counts.test(unseen));
    }

    /** Returns a version that precedes every change in {@code (startMillis, endMillis]}, or {@link Long#MAX_VALUE} if there is none. */
    public long findVersionBefore(long startMillis, long endMillis) {
        long version = Long.MAX_VALUE;
        for (Entry entry : entries) {
            if (entry.timeMillis > startMillis && entry.timeMillis <= endMillis) {
                List<Entry> ofBudget = listEntries(entry.change);
                long completeSinceVersion = getCompleteSinceVersion(entry.change);
                // The period may also hold changes that these have evicted.
                boolean mayLackChanges = ofBudget.size() >= MIN_ENTRY_COUNT
                        && completeSinceVersion > 0
                        && ofBudget.get(0).timeMillis > startMillis
                        && ofBudget.get(ofBudget.size() - 1).timeMillis <= endMillis;
                version = Math.min(version, (mayLackChanges ? completeSinceVersion : entry.version) - 1);
            }
        }
        return version;
    }

    private List<Entry> listEntries(Change scope) {
        return entries.stream()
                .filter(entry -> entry.change.sharesBudgetWith(scope))
                .toList();
    }

    private long getCompleteSinceVersion(Change scope) {
        return Math.max(
                minVersions[scope.kind.ordinal()],
                findEvictions(scope)
                        .map(EvictedChanges::getCompleteSinceVersion)
                        .orElse(0L));
    }

    private Optional<EvictedChanges> findEvictions(Change scope) {
        return evictions.stream().filter(evicted -> evicted.covers(scope)).findFirst();
    }

    private EvictedChanges getOrAddEvictions(Change scope) {
        return findEvictions(scope).orElseGet(() -> {
            EvictedChanges added = new EvictedChanges(scope);
            evictions.add(added);
            return added;
        });
    }

    /** An earlier write of the call is still retained, and so is every change since that write. */
    private boolean continuesCall(Change change) {
        return entries.stream()
                .anyMatch(entry -> entry.change.kind == change.kind && entry.change.isFromCallOf(change));
    }

    public void addEntry(Entry entry) {
        entries.add(entry);
        List<Entry> ofBudget = listEntries(entry.change);
        long byteCount = ofBudget.stream().mapToLong(Entry::estimateBytes).sum();
        int evictableCount = ofBudget.size() - MIN_ENTRY_COUNT;
        for (int index = 0; byteCount > entry.change.kind.retainedBytes && index < evictableCount; index++) {
            Entry evicted = ofBudget.get(index);
            entries.remove(evicted);
            byteCount -= evicted.estimateBytes();
            getOrAddEvictions(evicted.change).addEvictedEntry(evicted);
        }
        discardExpiredKeys(entry.timeMillis);
    }

    /** Retains the key and the result of a change that had nothing to write, so that a repeat writes nothing either. */
    public void addKey(Change change, long version, long timeMillis, List<Long> result) {
        if (change.isKeyRetained) {
            getOrAddEvictions(change).addKey(new Entry(change, version, timeMillis, NO_DESCRIPTION, result));
            discardExpiredKeys(timeMillis);
        }
    }

    private void discardExpiredKeys(long nowMillis) {
        evictions.forEach(evicted -> evicted.discardExpiredKeys(nowMillis));
        allocatedBytes = sumBytes();
    }

    private long sumBytes() {
        return streamEntriesAndKeys().mapToLong(Entry::estimateBytes).sum();
    }

    /** Outdates every version below {@code newVersion}, because a recovery may have lost the changes that had them. */
    public void outdateVersionsBefore(long newVersion) {
        Arrays.setAll(minVersions, kind -> Math.max(minVersions[kind], newVersion));
    }

    public void readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(5)) {
            // That format has one version for all evictions of a kind.
            entries.forEach(entry -> minVersions[entry.change.kind.ordinal()] = getCompleteSinceVersion(entry.change));
        }
        long[] versions = codec.readOrWriteField(minVersions);
        List<Entry> transferred = codec.readOrWriteList(entries, BLANK, entry -> entry.readOrWriteFields(codec));
        List<EvictedChanges> transferredEvictions = codec.hasFieldsOf(5)
                ? codec.readOrWriteList(evictions, EvictedChanges.BLANK, evicted -> evicted.readOrWriteFields(codec))
                : evictions;
        if (codec.isReading()) {
            minVersions = Arrays.copyOf(versions, ChangeKind.values().length);
            entries = transferred;
            evictions = transferredEvictions;
            allocatedBytes = sumBytes();
        }
    }
}
