package org.gridmarket.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.control.Member;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the committed control state, in memory and on disk. Its version never decreases. Only {@link
 * #applyUpdate} blocks, so trading reads it whether or not the control shard is available.
 */
public final class ControlCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlCache.class);
    private static final int MAX_RECENT_CHANGES = 256;

    /** How long a node trusts its tokens without an answer from any other node. */
    private static final Duration CONFIRMATION_VALIDITY = Duration.ofSeconds(30);

    /** Two long polls. */
    private static final Duration MAX_UPSTREAM_SILENCE = Duration.ofSeconds(10);

    private final ControlStateWriter writer;
    private final Path lostStateFile;
    private final ControlView seedView;
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    private final VersionHistory versionHistory = new VersionHistory();
    private volatile Content content;
    private volatile @Nullable ControlView viewBeforeRecovery;
    private volatile boolean populated;
    private volatile long confirmationNanos = System.nanoTime() - CONFIRMATION_VALIDITY.toNanos();
    private volatile long upstreamResponseNanos = System.nanoTime() - MAX_UPSTREAM_SILENCE.toNanos();

    /** A view and the consecutive changes that led to it. */
    private record Content(ControlView view, List<ControlChange> recentChanges) {}

    private record Waiter(long knownVersion, CompletableFuture<Void> future) {}

    /** Reads {@code file}. If it is missing, damaged or outdated, {@code initialState} only tells the node which peers to ask. */
    ControlCache(Path file, ControlState initialState) {
        writer = new ControlStateWriter(file);
        seedView = new ControlView(initialState);
        ControlState state = initialState;
        try {
            state = ControlStateFile.readState(file);
            populated = true;
        } catch (IOException exception) {
            LOGGER.warn("The control state will be fetched from a peer: {}", exception.toString());
        }
        content = new Content(new ControlView(state), List.of());
        versionHistory.addVersion(state.getVersion(), System.nanoTime());
        lostStateFile = file.resolveSibling(file.getFileName() + ".before-recovery");
        try {
            viewBeforeRecovery =
                    Files.exists(lostStateFile) ? new ControlView(ControlStateFile.readState(lostStateFile)) : null;
        } catch (IOException exception) {
            LOGGER.warn("Ignoring the control state from before the last recovery: {}", exception.toString());
        }
    }

    public ControlView getView() {
        return content.view();
    }

    VersionHistory getVersionHistory() {
        return versionHistory;
    }

    /** Returns the view that a forced recovery of the control shard has replaced on this node. It survives a restart. */
    @Nullable
    ControlView findViewBeforeRecovery() {
        return viewBeforeRecovery;
    }

    /** Returns the member from the view or else from the node's bundle, which may be newer than its disk. */
    public @Nullable Member findMember(String nodeId) {
        Member member = getView().findMember(nodeId);
        return member != null ? member : seedView.findMember(nodeId);
    }

    /** Returns the peers that the node's bundle names. */
    List<String> listSeedPeerIds(String nodeId) {
        return seedView.listPeerIds(nodeId);
    }

    /** Returns whether the view has recently been compared with another node's. If not, it may hold revoked tokens. */
    public boolean isConfirmed() {
        return isConfirmedWithin(CONFIRMATION_VALIDITY);
    }

    boolean isConfirmedWithin(Duration maxAge) {
        return System.nanoTime() - confirmationNanos < maxAge.toNanos();
    }

    /** Records that the view includes the answer to a request that was sent at {@code requestNanos}. */
    void markConfirmed(long requestNanos) {
        confirmationNanos = requestNanos;
    }

    /** Returns whether a node of the control shard, or an ancestor for which this holds, has recently responded. */
    boolean isFollowingControlShard() {
        return System.nanoTime() - upstreamResponseNanos < MAX_UPSTREAM_SILENCE.toNanos();
    }

    void markFollowingControlShard() {
        upstreamResponseNanos = System.nanoTime();
    }

    /** Returns whether the view came from the disk, a peer or the log. */
    boolean isPopulated() {
        return populated;
    }

    /** Applies the part of {@code update} that is newer than the cache. */
    synchronized void applyUpdate(ControlUpdate update) {
        ControlView view = content.view();
        List<ControlChange> changes = new ArrayList<>(content.recentChanges());
        if (update.getState().getVersion() > view.getVersion()) {
            view = new ControlView(update.getState());
            if (populated && view.getRecoveryCount() > getView().getRecoveryCount()) {
                keepLostView(getView());
            }
            changes.clear();
        }
        for (ControlChange change : update.getChangesList()) {
            if (change.getBaseVersion() == view.getVersion()) {
                view = view.applyChange(change);
                changes.add(change);
            }
        }
        if (populated && view.getVersion() == getView().getVersion()) {
            return;
        }
        versionHistory.addVersion(view.getVersion(), System.nanoTime());
        writer.writeState(view.getState());
        content = new Content(
                view, List.copyOf(changes.subList(Math.max(0, changes.size() - MAX_RECENT_CHANGES), changes.size())));
        populated = true;
        waiters.forEach(this::completeIfNewer);
    }

    /** An earlier lost view stays if it has changes of nodes that the recovery before this one had not repeated yet. */
    private void keepLostView(ControlView lostView) {
        ControlView earlier = viewBeforeRecovery;
        if (earlier != null
                && MembershipChanges.getMembershipVersion(earlier.getState())
                        > MembershipChanges.getMembershipVersion(lostView.getState())) {
            return;
        }
        viewBeforeRecovery = lostView;
        try {
            ControlStateFile.writeState(lostStateFile, lostView.getState());
        } catch (IOException exception) {
            LOGGER.error("Cannot store the control state from before the recovery in {}", lostStateFile, exception);
        }
    }

    /** Returns what a node with {@code knownVersion} lacks. */
    ControlUpdate getUpdate(long knownVersion) {
        Content current = content;
        long missingCount = Math.max(0, current.view().getVersion() - knownVersion);
        List<ControlChange> changes = current.recentChanges();
        if (missingCount > changes.size()) {
            return ControlUpdate.newBuilder()
                    .setState(current.view().getState())
                    .build();
        }
        return ControlUpdate.newBuilder()
                .addAllChanges(changes.subList(changes.size() - (int) missingCount, changes.size()))
                .build();
    }

    /** Completes when the version exceeds {@code knownVersion}, or after {@code timeoutMillis}. */
    CompletableFuture<Void> awaitNewerVersion(long knownVersion, long timeoutMillis) {
        Waiter waiter = new Waiter(knownVersion, new CompletableFuture<>());
        waiters.add(waiter);
        completeIfNewer(waiter);
        return waiter.future()
                .completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS)
                .thenRun(() -> waiters.remove(waiter));
    }

    @Override
    public void close() {
        writer.close();
    }

    private void completeIfNewer(Waiter waiter) {
        if (getView().getVersion() > waiter.knownVersion()) {
            waiter.future().complete(null);
        }
    }
}
