package org.gridmarket.shard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.jspecify.annotations.Nullable;

/** Compares a replica's recent state hashes with its peers'. It is thread-safe. */
final class DivergenceDetector {
    private static final int RETAINED_HASH_COUNT = 16;

    /** Four times the usual interval, since ticks are slower under load. */
    private static final Duration MAX_HASH_INTERVAL = Duration.ofSeconds(4);

    /** How a standby whose state is a copy decides between its peers. Either one's snapshot may hold the fault. */
    private enum Arbitration {
        NONE,
        AWAITS_LEADER_SNAPSHOT,

        /** Its execution can contradict the leader, but cannot confirm it. */
        HAS_LEADER_SNAPSHOT,

        /** The state must be recomputed from one after which every market has been hashed. */
        AWAITS_REPLAY
    }

    private final ArrayDeque<StateHash> ownHashes = new ArrayDeque<>();
    private final Map<String, StateHashReport> reportsByNodeId = new HashMap<>();
    private int unverifiedMarketCount;
    private int hashRecoveryEpoch;
    private int logRecoveryEpoch;
    private @Nullable StateHash loggedHash;
    private int hashCycleLength;
    private String sourceNodeId = "";
    private Arbitration arbitration = Arbitration.NONE;
    private @Nullable String arbitratedLeaderId;
    private boolean hasDivergence;
    private volatile boolean peersDisagree;
    private volatile boolean disputed;

    /**
     * A checkpoint at which a peer has another hash.
     *
     * @param outvoted whether a majority of the replicas agree on another hash, so that this replica is the wrong one
     */
    record Divergence(long index, boolean outvoted) {}

    /** @param recoveryEpoch that of the hashed entry's term */
    synchronized void recordOwnHash(StateHash hash, int recoveryEpoch) {
        hashRecoveryEpoch = recoveryEpoch;
        if (ownHashes.size() == RETAINED_HASH_COUNT) {
            ownHashes.remove();
        }
        ownHashes.add(hash);
        if (unverifiedMarketCount == 0) {
            arbitration = Arbitration.NONE;
        } else if (!peersDisagree) {
            unverifiedMarketCount--;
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

    /** Forgets the hashes of a state that has been replaced. */
    synchronized void reset() {
        ownHashes.clear();
        loggedHash = null;
        disputed = false;
    }

    /** Records that the state is that of {@code nodeId}. A fault in it can stay hidden until each market has been hashed. */
    synchronized void recordCopiedState(int marketCount, String nodeId) {
        sourceNodeId = nodeId;
        hashCycleLength = marketCount + RETAINED_HASH_COUNT;
        unverifiedMarketCount = arbitration == Arbitration.AWAITS_REPLAY ? 0 : hashCycleLength;
        if (arbitration == Arbitration.AWAITS_LEADER_SNAPSHOT) {
            arbitration = Arbitration.HAS_LEADER_SNAPSHOT;
        } else if (arbitration == Arbitration.HAS_LEADER_SNAPSHOT && !peersDisagree) {
            arbitration = Arbitration.NONE;
        }
    }

    /** Records that the state is the initial one, or this replica's own. */
    synchronized void recordOwnState() {
        unverifiedMarketCount = 0;
    }

    /** Returns the age of the state from which the next snapshot must be recomputed, or null if it may be loaded. */
    synchronized @Nullable Duration findMinStateAge() {
        return arbitration == Arbitration.AWAITS_REPLAY ? MAX_HASH_INTERVAL.multipliedBy(hashCycleLength) : null;
    }

    /** Follows {@link #compare}. Returns whether this replica must recover from the leader, because its copy cannot decide between its peers. */
    synchronized boolean advanceArbitration(@Nullable String leaderId) {
        if (unverifiedMarketCount == 0 || !peersDisagree || !hasDivergence) {
            return false;
        }
        StateHashReport leaderReport = reportsByNodeId.getOrDefault(leaderId, StateHashReport.getDefaultInstance());
        if (arbitration == Arbitration.NONE && sourceNodeId.equals(leaderId) && reportsByNodeId.containsKey(leaderId)) {
            arbitration = Arbitration.HAS_LEADER_SNAPSHOT;
            arbitratedLeaderId = leaderId;
        } else if (arbitration == Arbitration.NONE && contradictsOwnHashes(leaderReport)) {
            arbitration = Arbitration.AWAITS_LEADER_SNAPSHOT;
            arbitratedLeaderId = leaderId;
            return true;
        }
        if (arbitration != Arbitration.HAS_LEADER_SNAPSHOT) {
            return false;
        }
        if (Objects.equals(leaderId, arbitratedLeaderId) && contradictsHashesOf(leaderReport)) {
            arbitration = Arbitration.NONE;
            unverifiedMarketCount = 0;
        } else if (reportsByNodeId.values().stream().anyMatch(this::contradictsOwnHashes)) {
            arbitration = Arbitration.AWAITS_REPLAY;
        }
        return arbitration == Arbitration.AWAITS_REPLAY;
    }

    private boolean contradictsOwnHashes(StateHashReport report) {
        return report.getHashesList().stream().anyMatch(this::contradictsOwnHash);
    }

    /** Also finds a difference that only the longer span of {@code report} shows. */
    private boolean contradictsHashesOf(StateHashReport report) {
        return contradictsOwnHashes(report)
                || ownHashes.stream().anyMatch(hash -> contradictsHashes(report.getHashesList(), hash));
    }

    /** Returns whether a peer or the log contradicts this replica's state, and no peer with a verified state confirms it. */
    boolean isDisputed() {
        return disputed;
    }

    synchronized StateHashReport createReport() {
        return StateHashReport.newBuilder()
                .addAllHashes(arbitration == Arbitration.NONE ? ownHashes : List.of())
                .setRecoveryEpoch(hashRecoveryEpoch)
                .setUnverifiedCopy(unverifiedMarketCount > 0)
                .setSourceNodeId(unverifiedMarketCount > 0 ? sourceNodeId : "")
                .build();
    }

    /** Returns whether the latest reports of two peers each share a hash with this replica. */
    synchronized boolean isConfirmedByBothPeers() {
        return reportsByNodeId.values().stream()
                        .filter(report -> report.getHashesList().stream().anyMatch(ownHashes::contains))
                        .count()
                >= 2;
    }

    /** Returns whether two peers have reported different hashes for one entry, so that they need this replica's. */
    boolean doPeersDisagree() {
        return peersDisagree;
    }

    /**
     * Records a peer's report, and compares the latest reports of the {@code memberIds}.
     *
     * @param isLeader whether to ignore unverified copies, which could repeat a follower's fault and outvote the only correct state
     */
    synchronized @Nullable Divergence compare(
            String peerId, StateHashReport report, List<String> memberIds, boolean isLeader) {
        reportsByNodeId.put(peerId, report);
        reportsByNodeId.keySet().retainAll(memberIds);
        reportsByNodeId.values().removeIf(peerReport -> peerReport.getRecoveryEpoch() != logRecoveryEpoch);
        Map<StateHash, Integer> voteCounts = new HashMap<>();
        reportsByNodeId.forEach((nodeId, peerReport) -> {
            String sourceId = peerReport.getSourceNodeId();
            boolean repeatsOtherPeer = !sourceId.equals(nodeId) && reportsByNodeId.containsKey(sourceId);
            int weight = peerReport.getUnverifiedCopy() && (isLeader || repeatsOtherPeer) ? 0 : 1;
            peerReport.getHashesList().forEach(hash -> voteCounts.merge(hash, weight, Integer::sum));
        });
        peersDisagree = reportsByNodeId.values().stream()
                .anyMatch(first ->
                        reportsByNodeId.values().stream().anyMatch(second -> doReportsDisagree(first, second)));
        updateDispute();
        hasDivergence = voteCounts.keySet().stream().anyMatch(this::contradictsOwnHash);
        return voteCounts.entrySet().stream()
                .filter(votes -> contradictsOwnHash(votes.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(votes -> new Divergence(votes.getKey().getIndex(), 2 * votes.getValue() > memberIds.size()))
                .orElse(null);
    }

    /** A hash covers all earlier output, so a peer that agrees at a later index also agrees at the contradicted one. */
    private void updateDispute() {
        OptionalLong contradictedIndex = Stream.concat(
                        Stream.ofNullable(loggedHash).filter(hash -> isMissingAfterStart(ownHashes, hash)),
                        reportsByNodeId.values().stream()
                                .flatMap(report -> report.getHashesList().stream())
                                .filter(this::contradictsOwnHash))
                .mapToLong(StateHash::getIndex)
                .min();
        disputed = contradictedIndex.isPresent()
                && reportsByNodeId.values().stream()
                        .filter(report -> !report.getUnverifiedCopy())
                        .flatMap(report -> report.getHashesList().stream())
                        .noneMatch(
                                hash -> hash.getIndex() >= contradictedIndex.getAsLong() && ownHashes.contains(hash));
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
