package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.util.List;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.SegmentedLog;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/** Presents a {@link SegmentedLog} to the library. Any I/O error stops the replica. */
final class LogStorageAdapter implements LogStorage {
    private final ReplicaContext context;
    private final SegmentedLog log;

    LogStorageAdapter(ReplicaContext context) {
        this.context = context;
        this.log = context.storage().log();
    }

    @Override
    public boolean init(LogStorageOptions options) {
        for (LogRecord record : log.getMembershipRecords()) {
            LogEntry entry = RaftConversions.toEntry(record);
            options.getConfigurationManager()
                    .add(new ConfigurationEntry(
                            entry.getId(),
                            new Configuration(entry.getPeers()),
                            new Configuration(entry.getOldPeers())));
        }
        return true;
    }

    @Override
    public long getFirstLogIndex() {
        // A follower cannot apply the entries of other rules, so it must receive a snapshot instead.
        StoredSnapshot snapshot = context.storage().snapshots().getLatest();
        long baseIndex = snapshot == null ? 0 : snapshot.findReplayBaseIndex(context.rulesVersion());
        return Math.max(log.getFirstIndex(), baseIndex + 1);
    }

    @Override
    public long getLastLogIndex() {
        return log.getLastPosition().index();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        try {
            LogRecord record = log.readRecord(index);
            return record == null ? null : RaftConversions.toEntry(record);
        } catch (IOException e) {
            context.termination().complete(e);
            return null;
        }
    }

    @Override
    @Deprecated
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        return context.runOrFail(() -> log.appendRecords(
                        entries.stream().map(RaftConversions::toRecord).toList()))
                ? entries.size()
                : 0;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        return context.runOrFail(() -> log.truncatePrefix(firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        return context.runOrFail(() -> log.truncateSuffix(lastIndexKept));
    }

    @Override
    public boolean reset(long nextLogIndex) {
        return truncateSuffix(0);
    }

    @Override
    public void shutdown() {}
}
