package org.gridmarket.shard;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a replica's recent state hashes with its peers'. Two states are independent votes only if no node's execution is a source of
 * both. Where the votes decide nothing, each replica checks itself by a replay. It is thread-safe.
 */
final class DivergenceDetector {
    /** Leaves time for the third replica's vote, and exceeds the interval of the reports. */
    static final long REPLAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceDetector.class);
    private static final int RETAINED_HASH_COUNT = 16;

    /** The first replay starts at the latest snapshot, and the last at a verified state. */
    private static final int MAX_REPLAY_COUNT = 2;

    /** What a replica must do after a comparison. */
    enum Action {
        NONE,

        /** Restore the state, and execute the log again. */
        REPLAY,

        /** Set the data aside, and copy a peer's. */
        RECOVER
    }

    private record Peer(String nodeId, StateHashReport report, long receivedNanos) {
        boolean isRunning(long nowNanos) {
            return nowNanos - receivedNanos < REPLAY_DELAY_NANOS;
        }
    }

    /** Outlasts the contradiction that began it, because a replica reports no hashes while it replays. */
    private static final class Dispute {
        private final long index;

        /** The peers that have contradicted this replica, and not confirmed it since. */
        private final Set<String> opponentIds = new HashSet<>();

        private List<StateHash> hashesBeforeReplay = List.of();
        private int startedReplayCount;
        private boolean isRestorePending;
        private @Nullable Long waitStartNanos;

        Dispute(long index) {
            this.index = index;
        }
    }

    private final int shardId;
    private final String nodeId;
    private final ArrayDeque<StateHash> ownHashes = new ArrayDeque<>();
    private final Set<String> sourceNodeIds = new TreeSet<>();
    private final Map<String, Peer> peersById = new HashMap<>();
    private int hashCycleLength;
    private long hashCountSinceLoad;
    private long unconfirmedHashCount;
    private int hashRecoveryEpoch;
    private int logRecoveryEpoch;
    private @Nullable StateHash loggedHash;
    private boolean isRecoveryPending;
    private long divergedIndex;
    private volatile @Nullable Dispute dispute;
    private volatile boolean hasDiverged;
    private volatile boolean isVoteNeeded;

    DivergenceDetector(int shardId, String nodeId) {
        this.shardId = shardId;
        this.nodeId = nodeId;
        sourceNodeIds.add(nodeId);
    }

    /** Returns after how many hashes a fault in any of {@code marketCount} markets has shown. */
    static int computeHashCycleLength(int marketCount) {
        return marketCount + RETAINED_HASH_COUNT;
    }

    /** @param recoveryEpoch that of the hashed entry's term */
    synchronized void recordOwnHash(StateHash hash, int recoveryEpoch) {
        hashRecoveryEpoch = recoveryEpoch;
        if (ownHashes.size() == RETAINED_HASH_COUNT) {
            ownHashes.remove();
        }
        ownHashes.add(hash);
        hashCountSinceLoad++;
        unconfirmedHashCount++;
        if (dispute != null && contradictsHashes(dispute.hashesBeforeReplay, hash)) {
            markDiverged();
        }
    }

    /** Records the hash that a leader put in an entry. It is that leader's vote, even after the leader has failed. */
    synchronized void recordLoggedHash(StateHash hash) {
        loggedHash = hash;
        updateDispute();
    }

    /** Sets the recovery count of the log's term. Reports with another count describe other entries at the same indexes. */
    synchronized void setLogRecoveryEpoch(int recoveryEpoch) {
        logRecoveryEpoch = recoveryEpoch;
    }

    /** Forgets the hashes of a state that is being replaced. Returns whether an {@link Action} has caused that. */
    synchronized boolean startRestore() {
        boolean followsAction = isRecoveryPending || (dispute != null && dispute.isRestorePending);
        ownHashes.clear();
        loggedHash = null;
        if (isRecoveryPending) {
            isRecoveryPending = false;
            hasDiverged = false;
            dispute = null;
        } else if (dispute != null) {
            dispute.isRestorePending = false;
        }
        return followsAction;
    }

    /** Returns whether a restore must not trust the latest snapshot, and recompute it from a verified state. */
    synchronized boolean isSnapshotSuspect() {
        return dispute != null && dispute.startedReplayCount == MAX_REPLAY_COUNT;
    }

    /** Returns the hash cycle of the state that was loaded last. */
    synchronized int getHashCycleLength() {
        return hashCycleLength;
    }

    /** Records that the state is that of a snapshot, whose writer had {@code report}. */
    synchronized void recordLoadedState(StateHashReport report, int marketCount) {
        ownHashes.clear();
        ownHashes.addAll(report.getHashesList());
        hashRecoveryEpoch = report.getRecoveryEpoch();
        sourceNodeIds.clear();
        sourceNodeIds.add(nodeId);
        sourceNodeIds.addAll(report.getSourceNodeIdsList());
        unconfirmedHashCount = report.getUnconfirmedHashCount();
        hashCountSinceLoad = 0;
        hashCycleLength = computeHashCycleLength(marketCount);
    }

    /** Records that the stored data holds a fault. The replica then only votes, until its peers can replace that data. */
    synchronized void markDiverged() {
        divergedIndex = ownHashes.isEmpty() ? 0 : ownHashes.getLast().getIndex();
        hasDiverged = true;
    }

    boolean hasDiverged() {
        return hasDiverged;
    }

    /** Returns whether the stored data is wrong, or the state is contradicted and no independent one confirms it. */
    boolean isDisputed() {
        return dispute != null || hasDiverged;
    }

    /** Returns whether two peers have different hashes for one entry, or one of them waits for a confirmation. */
    boolean isVoteNeeded() {
        return isVoteNeeded;
    }

    synchronized StateHashReport createReport() {
        return StateHashReport.newBuilder()
                .addAllHashes(ownHashes)
                .setRecoveryEpoch(hashRecoveryEpoch)
                .addAllSourceNodeIds(sourceNodeIds)
                .setUnconfirmedHashCount(unconfirmedHashCount)
                .setDisputed(dispute != null)
                .setReplayCount(dispute == null ? 0 : dispute.startedReplayCount - (isReplaying(dispute) ? 1 : 0))
                .setDiverged(hasDiverged)
                .build();
    }

    /** Records a peer's report, and compares the latest reports of the {@code memberIds}. The caller must take the returned action. */
    synchronized Action compare(
            String peerId, StateHashReport report, List<String> memberIds, boolean isLeader, long nowNanos) {
        peersById.put(peerId, new Peer(peerId, report, nowNanos));
        peersById.keySet().retainAll(memberIds);
        peersById.values().removeIf(peer -> peer.report().getRecoveryEpoch() != logRecoveryEpoch);
        if (dispute != null) {
            dispute.opponentIds.retainAll(memberIds);
        }
        Collection<Peer> peers = peersById.values();
        isVoteNeeded = peers.stream()
                .anyMatch(first -> first.report().getDisputed()
                        || first.report().getDiverged()
                        || peers.stream().anyMatch(second -> doReportsDisagree(first.report(), second.report())));
        if (isRecoveryPending) {
            return Action.NONE;
        }
        listContradictingHashes().stream()
                .mapToLong(StateHash::getIndex)
                .min()
                .ifPresent(index -> LOGGER.error(
                        "The replicas of shard {} have different state hashes at entry {}", shardId, index));
        verifyState();
        updateDispute();
        // A recovery would stop the shard until an absent peer returns.
        if (peers.stream().filter(peer -> peer.isRunning(nowNanos)).count() >= 2
                && (isOutvoted(memberIds.size()) || (hasDiverged && isRecoveryPossible()))) {
            isRecoveryPending = true;
            hasDiverged = true;
            ownHashes.clear();
            return Action.RECOVER;
        }
        return dispute != null && tryStartReplay(dispute, isLeader, nowNanos) ? Action.REPLAY : Action.NONE;
    }

    /** A copy becomes this replica's own state once a whole cycle of its hashes is confirmed. */
    private void verifyState() {
        long laterHashCount = ownHashes.size();
        for (StateHash hash : ownHashes) {
            laterHashCount--;
            List<Peer> holders = listHolders(hash);
            if (holders.size() >= 2 || holders.stream().anyMatch(this::isIndependent)) {
                unconfirmedHashCount = Math.min(unconfirmedHashCount, laterHashCount);
            }
        }
        if (hashCountSinceLoad - unconfirmedHashCount >= hashCycleLength) {
            sourceNodeIds.retainAll(Set.of(nodeId));
        }
    }

    /** A hash covers all earlier output, so a peer that agrees at a later index also agrees at the contradicted one. */
    private void updateDispute() {
        OptionalLong contradictedIndex = findContradictedIndex();
        if (dispute == null && contradictedIndex.isEmpty()) {
            return;
        }
        Dispute current = dispute != null ? dispute : new Dispute(contradictedIndex.getAsLong());
        long minIndex = Math.max(current.index, contradictedIndex.orElse(0));
        List<Peer> confirmers = ownHashes.stream()
                .filter(hash -> hash.getIndex() >= minIndex)
                .flatMap(hash -> listHolders(hash).stream())
                .toList();
        confirmers.forEach(peer -> current.opponentIds.remove(peer.nodeId()));
        peersById.values().stream()
                .filter(peer -> peer.report().getHashesList().stream().anyMatch(this::contradictsOwnHash))
                .forEach(peer -> current.opponentIds.add(peer.nodeId()));
        // After the last replay, nothing but the peers can decide against the hash of a former leader.
        boolean hasLastReplay = current.startedReplayCount == MAX_REPLAY_COUNT && !isReplaying(current);
        boolean isUnopposed = current.opponentIds.isEmpty()
                && (contradictedIndex.isEmpty() || hasLastReplay)
                && (current.startedReplayCount == 0 || !confirmers.isEmpty());
        if (isUnopposed || confirmers.stream().anyMatch(this::isIndependent)) {
            dispute = null;
            loggedHash = null;
        } else {
            dispute = current;
        }
    }

    private OptionalLong findContradictedIndex() {
        // A disputed leader proposes nothing, so an index after the last own checkpoint could never be confirmed.
        LongStream loggedIndex = loggedHash != null && isMissingAfterStart(ownHashes, loggedHash)
                ? LongStream.of(
                        Math.min(loggedHash.getIndex(), ownHashes.getLast().getIndex()))
                : LongStream.empty();
        return LongStream.concat(loggedIndex, listContradictingHashes().stream().mapToLong(StateHash::getIndex))
                .min();
    }

    private boolean isOutvoted(int memberCount) {
        return listContradictingHashes().stream()
                .map(this::listHolders)
                .filter(holders -> 2 * holders.size() > memberCount)
                .anyMatch(holders -> holders.stream()
                        .skip(1)
                        .anyMatch(peer ->
                                hasNoSourceIn(peer, holders.get(0).report().getSourceNodeIdsList())));
    }

    /** A recovery needs both peers, so two replicas that share a fault take turns. */
    private boolean isRecoveryPossible() {
        return ownHashes.stream()
                        .anyMatch(hash -> hash.getIndex() >= divergedIndex
                                && listHolders(hash).size() >= 2)
                && dispute == null
                && peersById.values().stream()
                        .noneMatch(peer ->
                                peer.report().getDiverged() && peer.nodeId().compareTo(nodeId) < 0);
    }

    /** Replicas replay in step, and the leader last, so that none starts a replay that another's result makes needless. */
    private boolean tryStartReplay(Dispute current, boolean isLeader, long nowNanos) {
        if (current.waitStartNanos == null || isReplaying(current)) {
            current.waitStartNanos = nowNanos;
        }
        int requiredCount = current.startedReplayCount + (isLeader ? 1 : 0);
        boolean awaitsOpponent = peersById.values().stream()
                .anyMatch(peer -> current.opponentIds.contains(peer.nodeId())
                        && peer.isRunning(nowNanos)
                        && peer.report().getDisputed()
                        && peer.report().getReplayCount() < requiredCount);
        if (awaitsOpponent
                || current.startedReplayCount == MAX_REPLAY_COUNT
                || nowNanos - current.waitStartNanos < REPLAY_DELAY_NANOS) {
            return false;
        }
        if (current.startedReplayCount++ == 0) {
            current.hashesBeforeReplay = List.copyOf(ownHashes);
        }
        current.isRestorePending = true;
        current.waitStartNanos = null;
        return true;
    }

    private boolean isReplaying(Dispute current) {
        return current.startedReplayCount > 0
                && (current.isRestorePending || ownHashes.stream().noneMatch(hash -> hash.getIndex() >= current.index));
    }

    private boolean isIndependent(Peer peer) {
        return hasNoSourceIn(peer, sourceNodeIds);
    }

    private static boolean hasNoSourceIn(Peer peer, Collection<String> nodeIds) {
        return Collections.disjoint(peer.report().getSourceNodeIdsList(), nodeIds);
    }

    private List<Peer> listHolders(StateHash hash) {
        return peersById.values().stream()
                .filter(peer -> peer.report().getHashesList().contains(hash))
                .toList();
    }

    private List<StateHash> listContradictingHashes() {
        return peersById.values().stream()
                .flatMap(peer -> peer.report().getHashesList().stream())
                .filter(this::contradictsOwnHash)
                .toList();
    }

    private boolean contradictsOwnHash(StateHash hash) {
        return contradictsHashes(ownHashes, hash);
    }

    private static boolean doReportsDisagree(StateHashReport first, StateHashReport second) {
        return second.getHashesList().stream().anyMatch(hash -> contradictsHashes(first.getHashesList(), hash));
    }

    /**
     * Returns whether the consecutive {@code hashes} of one replica span the index of {@code hash} and lack it. The state determines which
     * entries are checkpoints, so two diverged replicas may have no index in common.
     */
    private static boolean contradictsHashes(Collection<StateHash> hashes, StateHash hash) {
        return isMissingAfterStart(hashes, hash)
                && hashes.stream().anyMatch(other -> other.getIndex() >= hash.getIndex());
    }

    private static boolean isMissingAfterStart(Collection<StateHash> hashes, StateHash hash) {
        return !hashes.contains(hash) && hashes.stream().anyMatch(other -> other.getIndex() <= hash.getIndex());
    }
}
