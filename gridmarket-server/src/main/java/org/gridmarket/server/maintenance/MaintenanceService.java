package org.gridmarket.server.maintenance;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.ControlWrite;
import org.gridmarket.control.MembershipChanges;
import org.gridmarket.control.Sites;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.control.AddNodesRequest;
import org.gridmarket.protocol.control.ChangeResponse;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.GetControlStateRequest;
import org.gridmarket.protocol.control.GetRecoveryRequest;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeReference;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.PauseReference;
import org.gridmarket.protocol.control.RecoveryReport;
import org.gridmarket.protocol.control.ReplacementDelay;
import org.gridmarket.protocol.control.SetSitesRequest;
import org.gridmarket.protocol.control.UnconfirmedItems;
import org.gridmarket.shard.rpc.CallExecutors;
import org.gridmarket.shard.rpc.Statuses;

/** The {@code Maintenance} gRPC service. */
public final class MaintenanceService extends MaintenanceGrpc.MaintenanceImplBase implements AutoCloseable {
    private final ControlPlane control;
    private final ControlProposer proposer;
    private final NodeRequests nodes;
    private final RecoveryConfirmer confirmer;
    private final ExecutorService executor = CallExecutors.createExecutor("maintenance-call", 1);

    private interface BlockingCall<T> {
        T run() throws InterruptedException;
    }

    public MaintenanceService(ControlPlane control, NodeRequests nodes) {
        this.control = control;
        this.nodes = nodes;
        proposer = control.createProposer();
        confirmer = new RecoveryConfirmer(proposer, nodes);
    }

    @Override
    public void getControlState(GetControlStateRequest request, StreamObserver<ControlState> observer) {
        Statuses.respond(observer, () -> runCall(proposer::readLatestView).thenApply(ControlView::getState));
    }

    @Override
    public void addNodes(AddNodesRequest request, StreamObserver<ChangeResponse> observer) {
        runChange(observer, () -> proposer.updateState(view -> MembershipChanges.addNodes(view, request)));
    }

    @Override
    public void drainNode(NodeReference node, StreamObserver<ChangeResponse> observer) {
        runChange(observer, () -> control.replaceNode(node.getNodeId()));
    }

    @Override
    public void removeNode(NodeReference node, StreamObserver<ChangeResponse> observer) {
        runChange(observer, () -> proposer.updateState(view -> MembershipChanges.removeNode(view, node.getNodeId())));
    }

    @Override
    public void setSites(SetSitesRequest request, StreamObserver<ChangeResponse> observer) {
        runChange(observer, () -> proposer.updateState(view -> Sites.setSites(view, request.getSitesByNodeIdMap())));
    }

    @Override
    public void setReplacementDelay(ReplacementDelay delay, StreamObserver<ChangeResponse> observer) {
        runChange(
                observer,
                () -> control.createOperatorChanges()
                        .commitChange(
                                ControlWrite.of(delay), view -> MembershipChanges.setReplacementDelay(view, delay)));
    }

    @Override
    public void resume(PauseReference pause, StreamObserver<ChangeResponse> observer) {
        runChange(observer, () -> proposer.updateState(view -> MembershipChanges.resume(view, pause)));
    }

    @Override
    public void getRecovery(GetRecoveryRequest request, StreamObserver<RecoveryReport> observer) {
        Statuses.respond(observer, () -> runCall(confirmer::createReport));
    }

    @Override
    public void confirmRecovery(UnconfirmedItems items, StreamObserver<ChangeResponse> observer) {
        runChange(observer, () -> confirmer.confirmItems(items, control.createOperatorChanges()));
    }

    @Override
    public void callNode(NodeRequest request, StreamObserver<NodeResponse> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().require(Permission.ADMINISTRATION);
            if (request.hasConfirmRecoveryShardId()) {
                // The request names the caller for the record.
                throw new InvalidInputException("only a node may send confirm_recovery_shard_id; call ConfirmRecovery");
            }
            MembershipChanges.requireMember(control.getView(), request.getNodeId());
            return nodes.sendRequest(request);
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runChange(StreamObserver<ChangeResponse> observer, BlockingCall<ControlView> call) {
        Statuses.respond(
                observer,
                () -> runCall(call)
                        .thenApply(view -> ChangeResponse.newBuilder()
                                .setControlVersion(view.getVersion())
                                .build()));
    }

    private <T> CompletableFuture<T> runCall(BlockingCall<T> call) {
        Caller.getCurrent().require(Permission.ADMINISTRATION);
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return call.run();
                    } catch (InterruptedException exception) {
                        Thread.currentThread().interrupt();
                        throw Statuses.createShutdownException();
                    }
                },
                Context.currentContextExecutor(executor));
    }
}
