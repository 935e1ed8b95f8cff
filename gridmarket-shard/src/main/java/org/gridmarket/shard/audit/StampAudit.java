package org.gridmarket.shard.audit;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.protocol.v1.log.LogEntry;

/** Derives the valid quote versions from the log's ticks and stamps, without trusting the age that an event states. */
final class StampAudit {
    private final Violations violations;
    private final NavigableMap<Long, Long> issueMillisByVersion = new TreeMap<>();
    private long term;

    /** The version that the current entry issues, or 0. */
    private long tickVersion;
    /** The last version of the snapshot at which the log starts, or 0 once that must have expired. */
    private long snapshotVersion;

    private long firstEntryMillis;

    StampAudit(Violations violations) {
        this.violations = violations;
    }

    /** Receives an entry before it is applied. A tick issues the version after {@code lastVersion}. */
    void acceptEntry(long entryTerm, LogEntry entry, long lastVersion) {
        long nowMillis = entry.getMonotonicMillis();
        if (term == 0) {
            snapshotVersion = lastVersion;
            firstEntryMillis = nowMillis;
        } else if (entryTerm != term || nowMillis - firstEntryMillis > EventAudit.MAX_QUOTE_AGE_MILLIS) {
            snapshotVersion = 0;
        }
        if (entryTerm != term) {
            term = entryTerm;
            issueMillisByVersion.clear();
        }
        issueMillisByVersion
                .values()
                .removeIf(issueMillis -> nowMillis - issueMillis > EventAudit.MAX_QUOTE_AGE_MILLIS);
        tickVersion = entry.getTick() ? lastVersion + 1 : 0;
        if (entry.getTick()) {
            issueMillisByVersion.put(tickVersion, nowMillis);
        }
    }

    /** Receives an import, which precedes the entry's tick. It voids all quotes, and versions continue above the source's. */
    void acceptImport(long sourceVersion) {
        snapshotVersion = 0;
        Long tickMillis = issueMillisByVersion.get(tickVersion);
        issueMillisByVersion.clear();
        if (tickMillis != null) {
            tickVersion = Math.max(tickVersion, sourceVersion + 1);
            issueMillisByVersion.put(tickVersion, tickMillis);
        }
    }

    /** Receives a recovery, which precedes the first tick of its term. */
    void acceptRecovery(long skippedVersionCount) {
        acceptImport(tickVersion - 1 + skippedVersionCount);
    }

    void acceptEvent(DeviceEvent event) {
        for (int index = 0; index < event.getChangeCount(); index++) {
            if (event.getChangeKind(index) == FillKind.FILL) {
                checkQuoteVersion(event);
                return;
            }
        }
    }

    private void checkQuoteVersion(DeviceEvent event) {
        Command command = event.getCommand();
        long version = command == null || command.quoteVersion() == Command.NO_QUOTE
                ? event.getQuoteVersion()
                : command.quoteVersion();
        boolean predatesLog = version > 0 && version <= snapshotVersion;
        if (!predatesLog && !issueMillisByVersion.containsKey(version)) {
            violations.add(
                    Check.QUOTE_AGE,
                    EventAudit.describeEvent(event) + " filled on quote " + version
                            + ", but the log's stamps allow only " + issueMillisByVersion.keySet());
        }
    }
}
