package org.gridmarket.core.change;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.state.Codec;

/** What a {@link ChangeLog} still knows of the changes of one kind and owner whose entries it does not hold. */
final class EvictedChanges {
    static final long KEY_RETENTION_MILLIS = Duration.ofHours(24).toMillis();
    static final EvictedChanges BLANK = new EvictedChanges(ChangeLog.BLANK.getChange(), 0, List.of());

    /** Has only the kind and the owner. */
    private final Change scope;

    /** The oldest version since which the log has every change. */
    private long completeSinceVersion;

    /** Entries without subjects and description, by which a repeat is recognized. */
    private final List<ChangeLog.Entry> keys;

    EvictedChanges(Change change) {
        this(change.toScope(), 0, new ArrayList<>(0));
    }

    private EvictedChanges(Change scope, long completeSinceVersion, List<ChangeLog.Entry> keys) {
        this.scope = scope;
        this.completeSinceVersion = completeSinceVersion;
        this.keys = keys;
    }

    boolean covers(Change change) {
        return scope.sharesBudgetWith(change);
    }

    long getCompleteSinceVersion() {
        return completeSinceVersion;
    }

    List<ChangeLog.Entry> listKeys() {
        return keys;
    }

    void addEvictedEntry(ChangeLog.Entry entry) {
        completeSinceVersion = Math.max(completeSinceVersion, entry.getVersion());
        addKey(entry);
    }

    void addKey(ChangeLog.Entry entry) {
        if (entry.getChange().isKeyRetained) {
            keys.add(entry.toKey());
        }
    }

    void discardExpiredKeys(long nowMillis) {
        keys.removeIf(key -> isExpired(key, nowMillis));
    }

    long countKeys(long nowMillis) {
        return keys.stream().filter(key -> !isExpired(key, nowMillis)).count();
    }

    private static boolean isExpired(ChangeLog.Entry key, long nowMillis) {
        return nowMillis - key.getTimeMillis() > KEY_RETENTION_MILLIS;
    }

    EvictedChanges readOrWriteFields(Codec codec) {
        return new EvictedChanges(
                scope.readOrWriteFields(codec),
                codec.readOrWriteField(completeSinceVersion),
                codec.readOrWriteList(keys, ChangeLog.BLANK, key -> key.readOrWriteFields(codec)));
    }
}
