package org.gridmarket.replication.rejoin;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.storage.LogEnd;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.Memberships;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.jspecify.annotations.Nullable;

/** The reports that a starting replica has collected, including its own, and the rules for when they suffice. */
public final class PeerLogStates {
    /** A few bad blocks hide only the last seconds of a log. */
    private static final long MAX_SHORT_TAIL_BYTES = 64 << 10;

    /** More than the entries in flight when a cell stops. */
    private static final long MAX_IN_FLIGHT_ENTRIES = 64;

    private final String nodeId;
    private final Map<String, ProbeReport> reports = new HashMap<>();
    private Collection<String> assignedMembers = List.of();

    public PeerLogStates(String nodeId, ProbeReport ownReport) {
        this.nodeId = nodeId;
        reports.put(nodeId, ownReport);
    }

    /** Describes {@code storage}, or an empty disk if it is null. */
    public static ProbeReport createReport(@Nullable ReplicaStorage storage) {
        if (storage == null) {
            return ProbeReport.getDefaultInstance();
        }
        LogPosition position = storage.getLastPosition();
        return ProbeReport.newBuilder()
                .setLastLogTerm(position.term())
                .setLastLogIndex(position.index())
                .setMembership(storage.getMembership())
                .setTerm(storage.getTerm())
                .build();
    }

    void addReport(String peerId, ProbeReport report) {
        reports.put(peerId, report);
    }

    /** Makes the lone survivor of a forced recovery wait for {@code members}, which may have joined it in entries that its disk has lost. */
    public void setAssignedMembers(Collection<String> members) {
        assignedMembers = members;
    }

    long getOwnTerm() {
        return Objects.requireNonNull(reports.get(nodeId)).getTerm();
    }

    /** Returns the members of the newest membership. */
    public List<String> listMembers() {
        return Memberships.listMembers(getNewestMembership());
    }

    public List<String> listMissingMembers() {
        return (isLoneSurvivor() ? assignedMembers : listMembers())
                .stream().filter(member -> !reports.containsKey(member)).toList();
    }

    /**
     * A member needs every other member's report, since any one of them may be the only other witness of a majority. A
     * spare needs a quorum of rejoined members, one of which would know if the spare had ever been added.
     */
    public boolean isSufficient() {
        if (listMembers().contains(nodeId)) {
            return listMissingMembers().isEmpty() && !lacksRecoveredLog();
        }
        return Memberships.isQuorum(
                getNewestMembership(),
                member -> reports.getOrDefault(member, ProbeReport.getDefaultInstance())
                        .getRejoined());
    }

    /** Returns whether the reports suffice for a member that has forgotten nothing, and so needs no witness. */
    public boolean hasQuorum() {
        return listMembers().contains(nodeId)
                && !isLoneSurvivor()
                && !lacksRecoveredLog()
                && Memberships.isQuorum(getNewestMembership(), reports::containsKey);
    }

    /** Returns whether a member has seen a forced recovery that no reported log contains, so that the known membership may be obsolete. */
    private boolean lacksRecoveredLog() {
        RejoinTarget target = computeTarget();
        return RecoveryEpochs.isInLaterEpoch(target.term(), target.position().term());
    }

    /** Returns the highest term and the most complete log among the members. Retired replicas do not count. */
    public RejoinTarget computeTarget() {
        List<ProbeReport> counted = listMembers().stream()
                .map(reports::get)
                .filter(Objects::nonNull)
                .toList();
        return new RejoinTarget(
                counted.stream().mapToLong(ProbeReport::getTerm).max().orElse(0),
                counted.stream()
                        .map(PeerLogStates::getPosition)
                        .max(Comparator.naturalOrder())
                        .orElse(LogPosition.EMPTY));
    }

    /**
     * Returns whether a peer's disk may have lost entries that only the hidden part after {@code end} still has: the peers do not run, and
     * one is empty, or much is hidden and their logs end far apart.
     */
    public boolean suggestsLostEntries(LogEnd end) {
        if (findRunningMember(true) != null && findRunningMember(false) != null) {
            return false;
        }
        LongSummaryStatistics lastIndexes = listMembers().stream()
                .filter(member -> !member.equals(nodeId))
                .mapToLong(member -> reports.getOrDefault(member, ProbeReport.getDefaultInstance())
                        .getLastLogIndex())
                .summaryStatistics();
        return lastIndexes.getCount() < 2
                || lastIndexes.getMin() == 0
                || (end.hiddenBytes() > MAX_SHORT_TAIL_BYTES
                        && lastIndexes.getMax() - lastIndexes.getMin() > MAX_IN_FLIGHT_ENTRIES);
    }

    /** Returns the leader or a follower of the highest term, with its report, or null if none has rejoined. */
    public Map.@Nullable Entry<String, ProbeReport> findRunningMember(boolean leading) {
        long term = computeTarget().term();
        return reports.entrySet().stream()
                .filter(entry -> listMembers().contains(entry.getKey())
                        && entry.getValue().getRejoined()
                        && entry.getValue().getTerm() == term
                        && entry.getValue().getLeading() == leading)
                .findAny()
                .orElse(null);
    }

    /** Says what is missing while the reports are not sufficient. */
    public String describeWait() {
        if (listMembers().isEmpty()) {
            return "a peer that has this group's log";
        }
        if (listMissingMembers().isEmpty() && lacksRecoveredLog()) {
            return "a peer that has the log of the last forced recovery";
        }
        return listMembers().contains(nodeId)
                ? "rejoin reports from " + listMissingMembers()
                : "a running majority of " + listMembers();
    }

    public boolean isLoneSurvivor() {
        return listMembers().equals(List.of(nodeId))
                && RecoveryEpochs.isInLaterEpoch(computeTarget().term(), 0);
    }

    private GroupMembership getNewestMembership() {
        return Collections.max(reports.values(), Comparator.comparing(PeerLogStates::getPosition))
                .getMembership();
    }

    private static LogPosition getPosition(ProbeReport report) {
        return new LogPosition(report.getLastLogTerm(), report.getLastLogIndex());
    }
}
