package org.gridmarket.control;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.change.ChangeRecords;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.BaseLoadFile;
import org.gridmarket.protocol.control.BeginLoadRequest;
import org.gridmarket.protocol.control.ChangeResponse;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.CreateTokenResponse;
import org.gridmarket.protocol.control.FinishLoadRequest;
import org.gridmarket.protocol.control.FleetRun;
import org.gridmarket.protocol.control.GetClusterStatusRequest;
import org.gridmarket.protocol.control.GetParametersRequest;
import org.gridmarket.protocol.control.GetVersionRequest;
import org.gridmarket.protocol.control.ListTokensRequest;
import org.gridmarket.protocol.control.ListTokensResponse;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.RevokeTokenRequest;
import org.gridmarket.protocol.control.SupplyFile;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.BeginChangeRequest;
import org.gridmarket.protocol.v1.ListChangesRequest;
import org.gridmarket.protocol.v1.ListChangesResponse;
import org.gridmarket.shard.rpc.CallExecutors;
import org.gridmarket.shard.rpc.Statuses;

/** The {@code Control} gRPC service. A node runs its operator calls one at a time, off the event loop. */
public final class ControlService extends ControlGrpc.ControlImplBase implements AutoCloseable {

    /** A status costs a message to every node, so callers share one for this long per node. */
    private static final long STATUS_CACHE_MILLIS_PER_NODE = 5;

    private final ControlPlane control;
    private final ControlProposer proposer;
    private final OperatorChanges changes;
    private final GridClient client;
    private final long startupVersion;

    private final Supplier<CompletableFuture<ClusterStatus>> status;
    private final ExecutorService executor = CallExecutors.createExecutor("control-call", 1);

    private interface OperatorCall<T> {
        T run(MarketAdministration markets) throws InterruptedException;
    }

    public ControlService(ControlPlane control, GridClient client) {
        this.control = control;
        this.client = client;
        proposer = control.createProposer();
        changes = control.createOperatorChanges();

        startupVersion = control.getView().getVersion();
        long cacheMillis =
                STATUS_CACHE_MILLIS_PER_NODE * control.getView().getNodeIds().size();
        status = Suppliers.memoizeWithExpiration(control::collectStatus, Duration.ofMillis(cacheMillis))::get;
    }

    @Override
    public void getClusterStatus(GetClusterStatusRequest request, StreamObserver<ClusterStatus> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireAllDevices();
            return status.get();
        });
    }

    @Override
    public void beginChange(BeginChangeRequest request, StreamObserver<BeginChangeRequest> observer) {
        observer.onError(Statuses.toStatusException(new InvalidInputException(ChangeHeaders.NO_TICKETS_MESSAGE)));
    }

    @Override
    public void getVersion(GetVersionRequest request, StreamObserver<ChangeResponse> observer) {
        // A simulated clock restarts at the last stamp, which may precede the last changes of its previous run.
        long minVersion = control.getView().getClock().simulated() ? startupVersion : 0;
        Stopwatch handling = Stopwatch.createStarted();
        runOperatorCall(observer, markets -> {
            long version = changes.readVersion(
                    request.getAgeMillis() + handling.elapsed().toMillis());
            return ChangeResponse.newBuilder()
                    .setControlVersion(Math.max(minVersion, version))
                    .setHandlingMillis(handling.elapsed().toMillis())
                    .build();
        });
    }

    @Override
    public void listChanges(ListChangesRequest request, StreamObserver<ListChangesResponse> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireAllDevices();
            return CompletableFuture.completedFuture(ChangeRecords.selectRecords(
                    control.getView().readChangeLog().listEntries(), request));
        });
    }

    @Override
    public void getParameters(GetParametersRequest request, StreamObserver<Parameters> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireAllDevices();
            return CompletableFuture.completedFuture(describeParameters(control.getView()));
        });
    }

    @Override
    public void setParameters(Parameters overrides, StreamObserver<Parameters> observer) {
        runOperatorCall(observer, markets -> describeParameters(markets.setParameters(overrides)));
    }

    private static Parameters describeParameters(ControlView view) {
        return view.getState().getParameters().toBuilder()
                .setControlVersion(view.getVersion())
                .build();
    }

    @Override
    public void beginLoad(BeginLoadRequest request, StreamObserver<Load> observer) {
        runOperatorCall(observer, markets -> {
            List<NodeStatus> nodes = status.get().join().getNodesList();
            ControlView placed = proposer.updateState(view -> {
                ControlChange change = ControlChanges.beginLoad(view, request);
                LoadCapacity.checkMemory(view, change.getMarketsList(), nodes);
                return change;
            });
            return placed.getState().getLoad();
        });
    }

    @Override
    public void finishLoad(FinishLoadRequest request, StreamObserver<ChangeResponse> observer) {
        runOperatorCall(
                observer,
                markets -> toResponse(
                        proposer.updateState(view -> ControlChanges.finishLoad(view, request.getScenarioHash()))));
    }

    @Override
    public void registerBaseLoadFile(BaseLoadFile file, StreamObserver<BaseLoadFile> observer) {
        runOperatorCall(observer, markets -> {
            ControlView registered = proposer.updateState(view -> ControlChanges.registerBaseLoadFile(view, file));
            Load load = registered.getState().getLoad();
            return load.getBaseLoadFiles(load.getBaseLoadFilesCount() - 1);
        });
    }

    @Override
    public void registerSupplyFile(SupplyFile file, StreamObserver<SupplyFile> observer) {
        runOperatorCall(observer, markets -> {
            Load load = proposer.updateStateWithoutPropagationWait(
                            view -> ScenarioRecords.registerSupplyFile(view, file.getContentHash()))
                    .getState()
                    .getLoad();
            return file.toBuilder()
                    .setIsReplaced(
                            load.getSupplyFileHashes(load.getSupplyFileHashesCount() - 1) != file.getContentHash())
                    .build();
        });
    }

    @Override
    public void recordFleetRun(FleetRun run, StreamObserver<ChangeResponse> observer) {
        runOperatorCall(
                observer,
                markets -> toResponse(
                        proposer.updateStateWithoutPropagationWait(view -> ScenarioRecords.recordFleetRun(view, run))));
    }

    @Override
    public void addFeeder(AddFeederRequest request, StreamObserver<ChangeResponse> observer) {
        runOperatorCall(observer, markets -> {
            if (request.getBaseLoadWattsCount() > 0) {
                Caller.getCurrent().require(Permission.FORECASTS);
            }
            return toResponse(markets.addFeeder(request));
        });
    }

    @Override
    public void createToken(TokenScope scope, StreamObserver<CreateTokenResponse> observer) {
        runOperatorCall(observer, markets -> {
            String key = ChangeHeaders.getCurrent().getIdempotencyKey();
            String context = scope.getName() + "\n" + (key.isEmpty() ? ChangeHeaders.generateKey() : key) + "\n";
            // A repeat must return the same secret, and a later token with the same key must not.
            LongFunction<String> secrets = version -> TokenVersions.appendVersion(
                    Tokens.deriveSecret(TokenInterceptor.SECRET_KEY.get(), context + version),
                    control.getView().getState().getClusterId(),
                    version);
            OperatorChanges.Execution execution = changes.commitWithoutAnnouncement(
                    ControlWrite.of(scope),
                    view -> control.createPrefixTokenTimes()
                            .stampCreation(ControlChanges.createToken(
                                    view, Tokens.createToken(scope, secrets.apply(view.getVersion() + 1)))));
            proposer.announceVersion(execution.view()).join();
            // A release before 0.4.0 created the token without a version in its secret.
            String plainSecret = Tokens.deriveSecret(TokenInterceptor.SECRET_KEY.get(), context + execution.version());
            Token stored = execution.view().findToken(scope.getName());
            boolean isPlain = stored != null && stored.getSecretSha256().equals(Tokens.hashSecret(plainSecret));
            return CreateTokenResponse.newBuilder()
                    .setSecret(isPlain ? plainSecret : secrets.apply(execution.version()))
                    .build();
        });
    }

    @Override
    public void revokeToken(RevokeTokenRequest request, StreamObserver<ChangeResponse> observer) {
        String name = request.getName();
        runOperatorCall(observer, markets -> {
            ControlView revoked = changes.commitWithoutAnnouncement(ControlWrite.of(request), view -> {
                        Token token = Statuses.requireFound(view.findToken(name), "token '" + name + "'");
                        return control.createPrefixTokenTimes()
                                .stampRevocation(ControlChanges.revokeToken(view, name), token);
                    })
                    .view();
            return toResponse(revoked).toBuilder()
                    .addAllUnconfirmedNodeIds(proposer.announceVersion(revoked).join())
                    .build();
        });
    }

    @Override
    public void listTokens(ListTokensRequest request, StreamObserver<ListTokensResponse> observer) {
        runOperatorCall(observer, markets -> {
            ControlView view = proposer.readLatestView();
            List<Token> tokens = view.getState().getTokensList();
            return ListTokensResponse.newBuilder()
                    .setControlVersion(view.getVersion())
                    .addAllTokens(tokens.stream().map(Token::getScope).toList())
                    .build();
        });
    }

    private <T> void runOperatorCall(StreamObserver<T> observer, OperatorCall<T> call) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().require(Permission.ADMINISTRATION);
            Context context = Context.current();
            GridClient callerClient = client.withToken(TokenInterceptor.SECRET_KEY.get())
                    .withChangeOptions(ChangeOptions.forProxy(new ChangeOrigin(null, context::isCancelled))
                            .withReason(ChangeHeaders.getCurrent().getReason()));
            MarketAdministration markets = new MarketAdministration(control, proposer, callerClient);
            return CompletableFuture.supplyAsync(
                    () -> runBlocking(call, markets), context.fixedContextExecutor(executor));
        });
    }

    private static <T> T runBlocking(OperatorCall<T> call, MarketAdministration markets) {
        try {
            return call.run(markets);
        } catch (ClientException exception) {
            if (exception.getKind() == ClientException.Kind.SUPERSEDED) {
                throw Status.FAILED_PRECONDITION
                        .withDescription(exception.getMessage())
                        .asRuntimeException();
            }
            throw Status.UNAVAILABLE
                    .withDescription(
                            "the change has not reached every shard, so repeat the call: " + exception.getMessage())
                    .asRuntimeException();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw Statuses.createShutdownException();
        }
    }

    private static ChangeResponse toResponse(ControlView view) {
        return ChangeResponse.newBuilder().setControlVersion(view.getVersion()).build();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
