package org.gridmarket.replication;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.ProbeRequest;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.rejoin.ElectionBarrier;
import org.gridmarket.replication.rejoin.PeerLogStates;
import org.gridmarket.replication.rejoin.PeerProber;
import org.gridmarket.replication.rejoin.RejoinTarget;
import org.gridmarket.replication.storage.CorruptDataException;
import org.gridmarket.replication.storage.DirectoryLock;
import org.gridmarket.replication.storage.ExternalArchive;
import org.gridmarket.replication.storage.LogEnd;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.Memberships;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.SingleStartMarker;
import org.gridmarket.replication.storage.SnapshotArchiver;
import org.gridmarket.replication.storage.SnapshotScrubber;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a replica: it loads the storage, probes the peers, and runs Raft until a failure or a close. Every run
 * passes the rejoin gate, because a failed write can lose data just as a replaced disk does. A majority's reports suffice only
 * if the disk still has all that the process's previous run knew to be durable.
 */
final class ReplicaRun<C> {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRun.class);
    private static final long PROBE_INTERVAL_MILLIS = 100;
    private static final long IDLE_SNAPSHOT_CHECK_INTERVAL_MILLIS = 200;
    private static final long ARCHIVE_INTERVAL_MILLIS = 10_000;
    private static final int MIN_SEGMENTS_PER_SNAPSHOT = 4;
    private static final int ELECTION_TIMEOUTS_PER_READ_RETRY = 15;

    /** Damage that a run must repair. */
    record Damage(CorruptDataException cause, LogEnd end) {
        /**
         * A damaged log may still hold the only copy of an acknowledged entry. Running peers soon pass it, in a new term. Peers
         * that have restarted without its last entries wait with it for an operator. Two intact peers also have each committed
         * entry that a failed read hides.
         */
        boolean isRepairable(PeerLogStates reports) {
            return reports.computeTarget().position().isAtLeast(end.position())
                    && (end.hiddenBytes() == 0 || !reports.suggestsLostEntries(end));
        }
    }

    /** The term and the last entry that a replica has stored, and so may have promised to a peer. */
    record DurableState(long term, LogPosition lastPosition) {
        boolean isKeptBy(ReplicaStorage loaded) {
            return loaded.getTerm() >= term && loaded.getLastPosition().isAtLeast(lastPosition);
        }
    }

    private final ReplicaConfig<C> config;
    private final String nodeId;
    private final CompletableFuture<Throwable> termination = new CompletableFuture<>();

    /** While set, the directory holds damaged data, which is neither opened nor reported to peers. */
    private @Nullable Damage damage;

    /** Whether the disk is known not to be an old copy: a forced recovery has just written it, or this process has rejoined with it. */
    private boolean isDiskCurrent;

    private final @Nullable DurableState previousState;

    /** Whether the storage is known to have every vote and entry that this replica has promised. */
    private boolean hasKeptPromises;

    private volatile @Nullable ReplicaStorage storage;
    private volatile @Nullable RaftNode<C> node;
    private volatile @Nullable ReplicaContext raftContext;
    private @Nullable SnapshotArchiver archiver;
    private volatile boolean overrideRequested;
    private final AtomicReference<@Nullable CorruptDataException> reportedReadFailure = new AtomicReference<>();
    private volatile List<String> missingMembers = List.of();
    private volatile String archiveProblem = "";
    private volatile String waitingFor = "its log to load";

    ReplicaRun(
            ReplicaConfig<C> config,
            @Nullable Damage damage,
            boolean isDiskCurrent,
            @Nullable DurableState previousState) {
        this.previousState = previousState;
        this.config = config;
        this.nodeId = config.transport().getNodeId();
        this.damage = damage;
        this.isDiskCurrent = isDiskCurrent;
    }

    /** Blocks until the run ends, and returns the cause. */
    Throwable execute() {
        try (DirectoryLock lock = DirectoryLock.acquire(config.directory());
                Closeable storageCloser = this::closeStorage) {
            loadStorage();
            isDiskCurrent = isDiskCurrent || SingleStartMarker.isValid(config.directory());
            PeerLogStates reports = waitForReports();
            if (reports != null) {
                RejoinTarget target = reports.computeTarget();
                isDiskCurrent = hasReached(target);
                SingleStartMarker.deleteMarker(config.directory());
                ReplicaContext context = createContext(prepareStorage(target));
                missingMembers = List.of();
                waitingFor = "a peer's snapshot";
                SnapshotPull.pullIfQuicker(context, reports);
                runRaft(context, target, reports.listMembers());
            }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            terminate(e);
        }
        return termination.join();
    }

    void terminate(Throwable cause) {
        termination.complete(cause);
    }

    /** Ends the run. After a failed read, which returned nothing wrong, it does so only if the group can spare this replica. */
    void reportDamage(CorruptDataException cause) {
        if (cause.isReadFailure()) {
            reportedReadFailure.set(cause);
        } else {
            terminate(cause);
        }
    }

    void overrideRejoinGate() {
        overrideRequested = true;
    }

    /** After {@link #execute}, returns the damage that the next run must repair. */
    @Nullable
    Damage getDamage() {
        if (!(termination.join() instanceof CorruptDataException cause)) {
            return damage;
        }
        if (damage != null) {
            // This run never opened the log, which still ends where it did at the first report.
            return new Damage(cause, damage.end());
        }
        ReplicaStorage loaded = storage;
        return new Damage(cause, new LogEnd(loaded == null ? LogPosition.EMPTY : loaded.getLastPosition(), 0));
    }

    /** After {@link #execute}, returns null unless the replica has rejoined in this process and lost nothing since. */
    @Nullable
    DurableState getDurableState() {
        ReplicaStorage loaded = storage;
        if (getDamage() != null) {
            return null;
        }
        if (loaded == null) {
            return previousState;
        }
        return hasKeptPromises ? new DurableState(loaded.getTerm(), loaded.getLastPosition()) : null;
    }

    boolean isDiskCurrent() {
        return isDiskCurrent;
    }

    /** Returns null unless Raft is running. */
    @Nullable
    RaftNode<C> getNode() {
        return termination.isDone() ? null : node;
    }

    private void loadStorage() throws IOException {
        try {
            if (damage == null) {
                ReplicaStorage opened = openStorage();
                hasKeptPromises = previousState != null && previousState.isKeptBy(opened);
            }
        } catch (CorruptDataException e) {
            LOG.error("The replica of group {} is damaged: {}", config.groupId(), e.getMessage());
            damage = new Damage(e, ReplicaStorage.findEnd(config.directory()));
        }
    }

    private ReplicaStorage openStorage() throws IOException {
        long segmentBytes = Math.min(
                ReplicaStorage.MAX_SEGMENT_BYTES, config.options().snapshotLogBytes() / MIN_SEGMENTS_PER_SNAPSHOT);
        ReplicaStorage opened = ReplicaStorage.open(config.directory(), nodeId, segmentBytes);
        storage = opened;
        return opened;
    }

    private void closeStorage() throws IOException {
        if (archiver != null) {
            archiver.stop();
        }
        if (storage != null) {
            storage.close();
        }
    }

    /** Returns null if the run ended first. */
    private @Nullable PeerLogStates waitForReports() {
        PeerProber prober = new PeerProber(config.transport(), config.groupId());
        PeerLogStates reports = new PeerLogStates(nodeId, PeerLogStates.createReport(storage));
        long retryNanos = System.nanoTime()
                + ELECTION_TIMEOUTS_PER_READ_RETRY
                        * config.options().electionTimeout().toNanos();
        do {
            boolean isOverridden = overrideRequested;
            reports.setAssignedMembers(
                    isDiskCurrent ? List.of() : config.memberHint().get());
            boolean hasReports = probePeers(prober, reports);
            if (hasReports && (damage == null || isOverridden || damage.isRepairable(reports))) {
                return reports;
            }
            if (damage != null && damage.cause().isReadFailure() && System.nanoTime() - retryNanos > 0) {
                // The failure may have been transient, and may have hit the peers too.
                terminate(new IOException("no peer repairs " + damage.cause().getMessage()));
                damage = null;
                return null;
            }
            if (!hasReports && missingMembers.isEmpty() && reports.isLoneSurvivor()) {
                LOG.warn(
                        "Group {} waits for {}, because its files were used or copied since the forced recovery."
                                + " If those nodes are lost and this disk is current, stop the node and repeat 'cluster force-recovery'",
                        config.groupId(),
                        reports.listMissingMembers());
            }
            missingMembers = reports.listMissingMembers();
            waitingFor = (hasReports ? "a peer with a log as complete as its own" : reports.describeWait())
                    + (damage == null ? "" : ", to repair " + damage.cause().getMessage());
        } while (!waitForTermination(PROBE_INTERVAL_MILLIS));
        return null;
    }

    /** Runs one round of probes, and returns whether the replica may proceed with {@code reports}. */
    private boolean probePeers(PeerProber prober, PeerLogStates reports) {
        boolean isOverridden = overrideRequested;
        List<String> probedMembers;
        do {
            probedMembers = reports.listMembers();
            prober.collectReports(reports, listHintedPeers(), termination);
        } while (!reports.listMembers().equals(probedMembers));
        if (termination.isDone() || probedMembers.isEmpty()) {
            return false;
        }
        if (isOverridden) {
            overrideRequested = false;
            LOG.warn(
                    "Group {} rejoins by operator override, without reports from {}",
                    config.groupId(),
                    reports.listMissingMembers());
        }
        return isOverridden || reports.isSufficient() || (hasKeptPromises && reports.hasQuorum());
    }

    private List<String> listHintedPeers() {
        List<String> peerIds = new ArrayList<>(config.memberHint().get());
        ReplicaStorage loaded = storage;
        if (loaded != null
                && RecoveryEpochs.isInLaterEpoch(
                        loaded.getTerm(), loaded.getLastPosition().term())) {
            peerIds.add(loaded.vote().getState().getEpochWitnessId());
        }
        return peerIds;
    }

    private ReplicaStorage prepareStorage(RejoinTarget target) throws IOException {
        ReplicaStorage prepared = storage;
        if (prepared == null
                || isAbandoned(prepared.getLastPosition(), target)
                || isOutdatedSoleMember(prepared, target)) {
            LOG.warn("Quarantining the data in {}; the replica recovers from its peers", config.directory());
            hasKeptPromises = false;
            closeStorage();
            ReplicaStorage.quarantineData(config.directory());
            damage = null;
            prepared = openStorage();
        }

        return prepared;
    }

    private static boolean isAbandoned(LogPosition lastPosition, RejoinTarget target) {
        return lastPosition.index() > 0
                && RecoveryEpochs.isInLaterEpoch(target.position().term(), lastPosition.term());
    }

    /** The library elects the only member of a log at once, whatever the gate allows. */
    private boolean isOutdatedSoleMember(ReplicaStorage loaded, RejoinTarget target) {
        return Memberships.listMembers(loaded.getMembership()).equals(List.of(nodeId)) && !hasReached(target);
    }

    private boolean hasReached(RejoinTarget target) {
        ReplicaStorage loaded = storage;
        return loaded != null && loaded.getLastPosition().isAtLeast(target.position());
    }

    private ReplicaContext createContext(ReplicaStorage prepared) {
        return new ReplicaContext(
                config.groupId(),
                config.transport(),
                config.options().electionTimeout(),
                config.workers(),
                prepared,
                config.stateMachine().getRulesVersion(),
                config.stateMachine().getExternalArchive(),
                termination);
    }

    private void runRaft(ReplicaContext context, RejoinTarget target, List<String> members)
            throws IOException, InterruptedException {
        ReplicaStorage prepared = context.storage();
        // A recorded vote for itself makes the replica refuse every candidate of that term.
        prepared.vote().saveVote(Math.max(target.term(), prepared.getTerm()), nodeId);
        raftContext = context;
        waitingFor = "its snapshot to load";
        ElectionBarrier gate = new ElectionBarrier(target.position(), prepared::getLastPosition);
        RaftNode<C> raftNode = new RaftNode<>(
                context, config.options(), gate, config.stateMachine(), config.backoff(), config.precedence());
        try {
            raftNode.start();
            node = raftNode;
            monitorCatchUp(raftNode, gate, members);
            isDiskCurrent = gate.isOpen();
            hasKeptPromises |= isDiskCurrent;
            startArchiver(prepared);
            superviseUntilTermination(raftNode, prepared);
        } catch (IOException | RuntimeException | Error e) {
            terminate(e);
        } finally {
            raftNode.stop();
            node = null;
        }
    }

    /** Probes again while there is no leader, because the log that set the target may no longer exist. */
    private void monitorCatchUp(RaftNode<C> raftNode, ElectionBarrier gate, List<String> members) {
        while (!waitForTermination(config.options().electionTimeout().toMillis()) && !gate.isOpen()) {
            PeerLogStates reports = new PeerLogStates(nodeId, PeerLogStates.createReport(storage));
            // The prefix that has arrived so far may name only this replica.
            reports.setAssignedMembers(members);
            if (raftNode.getLeaderId() != null) {
                overrideRequested = false;
            } else if (probePeers(new PeerProber(config.transport(), config.groupId()), reports)) {
                gate.lowerTarget(reports.computeTarget().position());
            }
        }
    }

    private void superviseUntilTermination(RaftNode<C> raftNode, ReplicaStorage prepared) throws IOException {
        SnapshotScrubber scrubber =
                new SnapshotScrubber(prepared.snapshots(), config.options().scrubBytesPerSecond());
        long nextScrubNanos = System.nanoTime();
        long delayMillis = 0;
        while (!waitForTermination(delayMillis)) {
            raftNode.releaseIdleSnapshot();
            if (System.nanoTime() - nextScrubNanos >= 0) {
                long scrubDelayNanos = verifyNextFile(scrubber).toNanos();
                nextScrubNanos = System.nanoTime() + scrubDelayNanos;
            }
            repairReadFailure();
            delayMillis = Math.min(
                    IDLE_SNAPSHOT_CHECK_INTERVAL_MILLIS,
                    1 + TimeUnit.NANOSECONDS.toMillis(nextScrubNanos - System.nanoTime()));
        }
    }

    /** Returns the time until the next file is due. */
    private Duration verifyNextFile(SnapshotScrubber scrubber) throws IOException {
        try {
            return scrubber.verifyNextFile();
        } catch (CorruptDataException e) {
            reportDamage(e);
            return config.options().electionTimeout().multipliedBy(ELECTION_TIMEOUTS_PER_READ_RETRY);
        }
    }

    /** A repair needs every peer. If one is absent, the replica runs on, and the next failed read tries again. */
    private void repairReadFailure() {
        CorruptDataException failure = reportedReadFailure.getAndSet(null);
        if (failure == null) {
            return;
        }
        PeerLogStates reports = new PeerLogStates(nodeId, PeerLogStates.createReport(storage));
        new PeerProber(config.transport(), config.groupId()).collectReports(reports, List.of(), termination);
        if (reports.listMissingMembers().isEmpty()) {
            terminate(failure);
        } else {
            LOG.warn(
                    "Group {} cannot repair {} without {}",
                    config.groupId(),
                    failure.getMessage(),
                    reports.listMissingMembers());
        }
    }

    /** The archiver has a thread that nothing waits for, because a remote file system can block it indefinitely. */
    private void startArchiver(ReplicaStorage prepared) {
        ExternalArchive archive = config.stateMachine().getExternalArchive();
        if (archive == null) {
            return;
        }
        SnapshotArchiver started = new SnapshotArchiver(prepared.snapshots(), archive, config.directory());
        archiver = started;
        ThreadPriority.BACKGROUND
                .createThreadFactory("archive-" + config.groupId())
                .newThread(() -> archiveUntilTermination(started))
                .start();
    }

    private void archiveUntilTermination(SnapshotArchiver started) {
        do {
            try {
                started.archiveFiles();
                archiveProblem = "";
            } catch (IOException | UncheckedIOException e) {
                archiveProblem = String.valueOf(e.getMessage());
                LOG.warn("Group {} cannot use its external archive: {}", config.groupId(), e.toString());
            }
        } while (!waitForTermination(ARCHIVE_INTERVAL_MILLIS));
    }

    private boolean waitForTermination(long timeoutMillis) {
        try {
            termination.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException | ExecutionException e) {
            terminate(e);
        }
        return true;
    }

    /** A replica reports while it probes and after it has failed, but not while its data is unloaded or damaged. */
    ProbeReport createReport(ProbeRequest request) {
        RaftNode<C> raftNode = node;
        if (storage == null || termination.getNow(null) instanceof CorruptDataException) {
            throw new IllegalStateException("the replica of group " + config.groupId() + " has no readable log");
        }
        ReplicaContext context = raftContext;
        if (context != null) {
            context.runOrFail(() -> context.requireCurrentEpoch(request.getSenderTerm(), request.getSenderId()));
        }
        return raftNode != null ? raftNode.createReport(request) : PeerLogStates.createReport(storage);
    }

    ReplicaStatus getStatus() {
        RaftNode<C> raftNode = getNode();
        return raftNode != null ? raftNode.getStatus() : getStoppedStatus(false);
    }

    ReplicaStatus getStoppedStatus(boolean closed) {
        ReplicaStorage loaded = storage;
        ProbeReport report = PeerLogStates.createReport(loaded);
        ReplicaStatus.State openState = termination.isDone() ? ReplicaStatus.State.FAILED : ReplicaStatus.State.PROBING;
        return new ReplicaStatus(
                config.groupId(),
                closed ? ReplicaStatus.State.CLOSED : openState,
                report.getTerm(),
                null,
                Memberships.listMembers(report.getMembership()),
                missingMembers,
                report.getLastLogIndex(),
                0,
                loaded == null ? 0 : loaded.snapshots().getLatestPosition().index(),
                /* hasDeferredEntries= */ false,
                closed ? "" : describeWait());
    }

    String getArchiveProblem() {
        return archiveProblem;
    }

    String describeWait() {
        return termination.isDone() ? "a restart after " + termination.join() : waitingFor;
    }
}
