package org.gridmarket.server.control;

import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.server.placement.CellLayout;

/** Reads and changes the control state from any node, through the control shard's leader. Its methods block. */
public final class ControlProposer {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PROPAGATION_WAIT = Duration.ofSeconds(2);
    private static final long RETRY_DELAY_MILLIS = 100;

    private final ControlCache cache;
    private final ControlPeers peers;

    ControlProposer(ControlCache cache, ControlPeers peers) {
        this.cache = cache;
        this.peers = peers;
    }

    /** Returns a view that contains every change committed before the call. */
    public ControlView readLatestView() throws InterruptedException {
        return commitChange(ControlChanges.NONE);
    }

    /**
     * Commits what {@code planner} returns until it returns {@link ControlChanges#NONE}, so a change that loses the
     * compare-and-set is planned again. It then waits for the reachable nodes to have that version.
     */
    public ControlView updateState(Function<ControlView, ControlChange> planner) throws InterruptedException {
        ControlView view = readLatestView();
        for (ControlChange change = planner.apply(view);
                !change.equals(ControlChanges.NONE);
                change = planner.apply(view)) {
            view = commitChange(change);
        }
        awaitPropagation(view);
        return view;
    }

    private ControlView commitChange(ControlChange change) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
        while (true) {
            for (String nodeId : cache.getView().getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID)) {
                try {
                    cache.applyUpdate(peers.proposeChange(nodeId, change).get());
                    return cache.getView();
                } catch (ExecutionException exception) {
                    if (System.nanoTime() - deadlineNanos > 0) {
                        throw Status.UNAVAILABLE
                                .withDescription("the control shard has had no reachable leader for "
                                        + LEADER_TIMEOUT.toSeconds() + " s")
                                .withCause(exception)
                                .asRuntimeException();
                    }
                }
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }

    private void awaitPropagation(ControlView view) {
        CompletableFuture<?>[] responses = view.getNodeIds().stream()
                .map(nodeId -> peers.requestStatus(nodeId, view.getVersion(), PROPAGATION_WAIT))
                .toArray(CompletableFuture[]::new);
        // An unreachable node fetches the change when it returns.
        CompletableFuture.allOf(responses).exceptionally(failure -> null).join();
    }
}
