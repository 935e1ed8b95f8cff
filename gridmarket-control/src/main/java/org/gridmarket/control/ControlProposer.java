package org.gridmarket.control;

import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.NodeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and changes the control state from any node, through the control shard's leader. Its methods block. */
public final class ControlProposer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlProposer.class);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PROPAGATION_WAIT = Duration.ofSeconds(2);

    /** Exceeds the connect timeout, so that a node passes over a silent ancestor before its descendants pass over it. */
    private static final Duration TREE_LEVEL_TIMEOUT = Duration.ofSeconds(3);

    private final ControlCache cache;
    private final ControlPeers peers;
    private final LeaderRequester requester;

    ControlProposer(ControlCache cache, ControlPeers peers) {
        this.cache = cache;
        this.peers = peers;
        requester = new LeaderRequester(
                CellLayout.CONTROL_SHARD_ID, () -> cache.getView().getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID));
    }

    public ControlView getCachedView() {
        return cache.getView();
    }

    /** Returns a view that contains every change committed before the call. */
    public ControlView readLatestView() throws InterruptedException {
        return commitChange(ControlChanges.NONE);
    }

    /** Like {@link #readLatestView}, for a read that every node makes at once. The children of a node share its reads. */
    ControlView readLatestViewThroughTree() throws InterruptedException {
        List<String> ancestorIds = ControlTree.listAncestorIds(cache.getView(), peers.getNodeId());
        for (int index = 0; index < ancestorIds.size(); index++) {
            Duration timeout = TREE_LEVEL_TIMEOUT.multipliedBy(ancestorIds.size() - index);
            try {
                cache.applyUpdate(peers.requestLatestUpdate(ancestorIds.get(index), timeout)
                        .get());
                return cache.getView();
            } catch (ExecutionException exception) {
                LOGGER.debug("A read through {} failed", ancestorIds.get(index), exception);
            }
        }
        return readLatestView();
    }

    /**
     * Returns the latest view, unless it has revoked the token of the present gRPC call. A node's cache can miss a revocation, so this must
     * precede each call that lifts a restriction.
     */
    public ControlView confirmCaller() throws InterruptedException {
        ControlView view = readLatestView();
        requireValidCaller(view);
        return view;
    }

    /** A node's own changes have no caller. */
    public static void requireValidCaller(ControlView view) {
        String secret = TokenInterceptor.SECRET_KEY.get();
        if (secret != null && !view.getCallersBySecretHash().containsKey(Tokens.hashSecret(secret))) {
            throw (view.isUnconfirmedToken(secret) ? Status.UNAVAILABLE : Status.UNAUTHENTICATED)
                    .withDescription("the bearer token has been revoked, or awaits the confirmation of a recovery")
                    .asRuntimeException();
        }
    }

    /**
     * Commits what {@code planner} returns until it returns {@link ControlChanges#NONE}, so a change that loses the
     * compare-and-set is planned again. It then waits for the reachable nodes to have that version.
     */
    public ControlView updateState(Function<ControlView, ControlChange> planner) throws InterruptedException {
        ControlView view = commitChanges(planner);
        announceVersion(view).join();
        return view;
    }

    /** Like {@link #updateState}, but returns at the commit, so that an unreachable node costs no timeout. */
    @SuppressWarnings("FutureReturnValueIgnored") // The announcement cannot fail.
    public ControlView updateStateWithoutPropagationWait(Function<ControlView, ControlChange> planner)
            throws InterruptedException {
        ControlView view = commitChanges(planner);
        announceVersion(view);
        return view;
    }

    /** Like {@link #updateState}, but leaves the announcement to the caller. */
    ControlView commitChanges(Function<ControlView, ControlChange> planner) throws InterruptedException {
        ControlView view = readLatestView();
        for (ControlChange change = planner.apply(view);
                !change.equals(ControlChanges.NONE);
                change = planner.apply(view)) {
            requireValidCaller(view);
            UpgradeGate.checkChange(view, change);
            view = commitChange(change);
        }
        return view;
    }

    private ControlView commitChange(ControlChange change) throws InterruptedException {
        try {
            cache.applyUpdate(requester.sendRequest(nodeId -> peers.proposeChange(nodeId, change), LEADER_TIMEOUT));
            return cache.getView();
        } catch (TimeoutException exception) {
            throw Status.UNAVAILABLE
                    .withDescription(
                            "the control shard has had no reachable leader for " + LEADER_TIMEOUT.toSeconds() + " s")
                    .withCause(exception)
                    .asRuntimeException();
        }
    }

    /** Completes when each node has the version of {@code view} or has timed out, with the ids of those that have timed out. */
    CompletableFuture<List<String>> announceVersion(ControlView view) {
        // An unreachable node fetches the change when it returns.
        return new StatusCollector(peers, view.getVersion(), PROPAGATION_WAIT)
                .collectStatuses(view.getNodeIds())
                .thenApply(statuses -> view.getNodeIds().stream()
                        .filter(nodeId -> statuses.getOrDefault(nodeId, NodeStatus.getDefaultInstance())
                                        .getControlVersion()
                                < view.getVersion())
                        .toList());
    }
}
