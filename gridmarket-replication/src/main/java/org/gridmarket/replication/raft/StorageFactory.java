package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import org.gridmarket.replication.storage.VoteFile;

/** Gives the library this module's storage instead of RocksDB and its own snapshot and vote files. */
record StorageFactory(ReplicaContext context) implements JRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new LogStorageAdapter(context);
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
        return new SnapshotStorageAdapter(context);
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        return new VoteStorage(context, context.storage().vote());
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
        return LogEntryV2CodecFactory.getInstance();
    }

    private record VoteStorage(ReplicaContext context, VoteFile file) implements RaftMetaStorage {
        @Override
        public boolean init(RaftMetaStorageOptions options) {
            return true;
        }

        @Override
        public long getTerm() {
            return file.getState().getTerm();
        }

        @Override
        public PeerId getVotedFor() {
            return RaftConversions.toPeerId(file.getState().getVotedFor());
        }

        @Override
        public boolean setTerm(long term) {
            return setTermAndVotedFor(term, getVotedFor());
        }

        @Override
        public boolean setVotedFor(PeerId peerId) {
            return setTermAndVotedFor(getTerm(), peerId);
        }

        @Override
        public boolean setTermAndVotedFor(long term, PeerId peerId) {
            return context.runOrFail(() -> {
                context.requireRunning();
                context.requireCurrentEpoch(term, RaftConversions.toNodeId(peerId));
                file.saveVote(term, RaftConversions.toNodeId(peerId));
            });
        }

        @Override
        public void shutdown() {}
    }
}
