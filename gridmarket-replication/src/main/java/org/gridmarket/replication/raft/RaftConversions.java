package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;

/** Converts between this module's types and the library's. A node id is the host of a library endpoint. */
public final class RaftConversions {
    private static final int UNUSED_PORT = 1;

    private RaftConversions() {}

    public static PeerId toPeerId(String nodeId) {
        return nodeId.isEmpty() ? PeerId.emptyPeer() : new PeerId(nodeId, UNUSED_PORT);
    }

    public static String toNodeId(PeerId peerId) {
        return peerId.isEmpty() ? "" : peerId.getIp();
    }

    public static List<PeerId> toPeerIds(Collection<String> nodeIds) {
        return nodeIds.stream().map(RaftConversions::toPeerId).toList();
    }

    static LogRecord toRecord(LogEntry entry) {
        LogPosition position =
                new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
        return switch (entry.getType()) {
            case ENTRY_TYPE_DATA -> new LogRecord(position, false, entry.sliceData());
            case ENTRY_TYPE_CONFIGURATION ->
                LogRecord.ofMembership(
                        position,
                        toMembership(
                                entry.getPeers(),
                                Objects.requireNonNullElse(entry.getOldPeers(), List.of()),
                                PeerId::getIp));
            default -> throw new IllegalArgumentException("unsupported entry type " + entry.getType());
        };
    }

    static LogEntry toEntry(LogRecord record) {
        LogEntry entry =
                new LogEntry(record.isMembership() ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(record.getIndex(), record.position().term()));
        if (record.isMembership()) {
            GroupMembership membership = record.parseMembership();
            entry.setPeers(toPeerIds(membership.getMembersList()));
            entry.setOldPeers(toPeerIds(membership.getOldMembersList()));
        } else {
            entry.setData(record.payload());
        }
        return entry;
    }

    public static GroupMembership toMembership(SnapshotMeta meta) {
        return toMembership(
                meta.getPeersList(),
                meta.getOldPeersList(),
                peer -> PeerId.parsePeer(peer).getIp());
    }

    private static <T> GroupMembership toMembership(List<T> peers, List<T> oldPeers, Function<T, String> getNodeId) {
        return GroupMembership.newBuilder()
                .addAllMembers(peers.stream().map(getNodeId).toList())
                .addAllOldMembers(oldPeers.stream().map(getNodeId).toList())
                .build();
    }

    public static SnapshotMeta toSnapshotMeta(LogPosition position, GroupMembership membership) {
        SnapshotMeta.Builder meta =
                SnapshotMeta.newBuilder().setLastIncludedIndex(position.index()).setLastIncludedTerm(position.term());
        toPeerIds(membership.getMembersList()).forEach(peer -> meta.addPeers(peer.toString()));
        toPeerIds(membership.getOldMembersList()).forEach(peer -> meta.addOldPeers(peer.toString()));
        return meta.build();
    }
}
