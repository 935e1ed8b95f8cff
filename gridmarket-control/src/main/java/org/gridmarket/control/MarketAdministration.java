package org.gridmarket.control;

import com.google.common.base.Strings;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.Parameters;
import org.jspecify.annotations.Nullable;

/**
 * Changes that span the control shard and market shards. Each is validated first, and then runs as idempotent steps, so
 * repeating an interrupted call completes it. The methods block.
 */
final class MarketAdministration {
    private static final Duration PARAMETER_WAIT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MILLIS = 50;

    private final ControlPlane control;
    private final ControlProposer proposer;
    private final GridClient client;

    MarketAdministration(ControlPlane control, ControlProposer proposer, GridClient client) {
        this.control = control;
        this.proposer = proposer;
        this.client = client;
    }

    /** Commits the change, which no failure can then interrupt, and waits briefly for the present leaders to apply it. */
    ControlView setParameters(Parameters overrides) throws InterruptedException {
        ControlView latest = control.createOperatorChanges()
                .commitChange(
                        ControlWrite.of(overrides),
                        view -> ControlChanges.setParameters(view, overrides.getValuesMap()));
        long deadlineNanos = System.nanoTime() + PARAMETER_WAIT.toNanos();
        while (hasOutdatedShard() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return latest;
    }

    private boolean hasOutdatedShard() {
        return control.collectStatus().join().getShardsList().stream()
                .anyMatch(shard -> shard.getProblemsList().contains(StatusReports.OUTDATED_PARAMETERS));
    }

    /** Attaches the feeder last, because its parent grants nothing from then until the feeder has reported. */
    ControlView addFeeder(AddFeederRequest request) throws InterruptedException {
        NetworkNode feeder = new NetworkNode(
                request.getId(),
                Strings.emptyToNull(request.getParentId()),
                MarketDefinitions.toNodeKind(request),
                request.getImportLimitWatts(),
                request.getExportLimitWatts());
        List<BaseLoad> baseLoads = new TreeMap<>(request.getBaseLoadWattsMap())
                .entrySet().stream()
                        .map(entry -> new BaseLoad(entry.getKey(), entry.getValue()))
                        .toList();
        long marketMillis = Futures.await(client.getQueries().getClock()).readingMillis();
        baseLoads.forEach(load -> load.checkLeadTime(marketMillis));
        MarketOverview added = findMarketOfRepeat(request);
        if (added != null
                && (added.retired()
                        || added.openSwitch() != null
                        || !Objects.equals(added.node().parentId(), feeder.parentId()))) {
            return proposer.getCachedView();
        }
        List<String> ancestorIds = findAncestorIds(feeder);
        Operation addition = new Operation.AddMarket(feeder, ancestorIds, List.of());
        Function<ControlView, ControlChange> placement =
                view -> placeFeeder(view, feeder, MemoryModel.estimateForecastBytes(baseLoads, marketMillis));
        // A call that only completes an interrupted one is not a change of its own.
        boolean isNew = proposer.getCachedView().findMarket(feeder.id()) == null;
        ControlView placed = isNew
                ? control.createOperatorChanges().commitChange(ControlWrite.of(request), placement)
                : proposer.updateState(added == null ? placement : view -> ControlChanges.NONE);
        List<Operation.SetBaseLoad> forecast = baseLoads.isEmpty()
                ? List.of()
                : List.of(new Operation.SetBaseLoad(feeder.id(), baseLoads, Operation.Publication.INITIAL_TIME));
        boolean mayHaveChanged = isNew;
        boolean hasOtherForecast;
        boolean hasActiveParent = true;
        try {
            if (added == null) {
                Futures.await(client.getOperations().apply(addition));
            }
            mayHaveChanged = true;
            // Another call must not mix its forecast with the market's. This call's own fills the periods that have
            // none.
            hasOtherForecast = !isNew
                    && added == null
                    && !Futures.await(client.getOperations().preview(forecast)).isEmpty();
            if (!hasOtherForecast) {
                hasOtherForecast =
                        !Futures.await(client.getOperations().publish(forecast)).isEmpty();
                openMarket(feeder, ancestorIds, !baseLoads.isEmpty(), placed);
                hasActiveParent = attachMarket(feeder);
            }
        } catch (InvalidInputException | ClientException exception) {
            if (exception instanceof InvalidInputException && !mayHaveChanged) {
                throw exception;
            }
            // Any other status would state that nothing has changed.
            throw Status.UNAVAILABLE
                    .withDescription("market '" + feeder.id()
                            + "' is placed but may not be attached, so repeat the call: " + exception.getMessage())
                    .withCause(exception)
                    .asRuntimeException();
        }
        if (!hasActiveParent) {
            throw new InvalidInputException("parent '" + feeder.parentId()
                    + "' was retired during the call, so market '" + feeder.id() + "' is retired too");
        }
        if (hasOtherForecast && added == null) {
            throw new InvalidInputException("market '" + feeder.id()
                    + "' already exists with another base load; to change it, use base-load (POST /v1/markets/"
                    + feeder.id() + "/base-load)");
        }
        return placed;
    }

    /** Returns the market that an earlier call with the same idempotency key has added, and which may have changed since, or null. */
    private @Nullable MarketOverview findMarketOfRepeat(AddFeederRequest request) throws InterruptedException {
        if (!control.createOperatorChanges().isRepeat(ControlWrite.of(request), proposer.readLatestView())) {
            return null;
        }
        try {
            return Futures.await(client.getQueries().getMarket(request.getId())).overview();
        } catch (ClientException exception) {
            if (exception.getKind() == ClientException.Kind.NOT_FOUND) {
                return null;
            }
            throw exception;
        }
    }

    private void openMarket(NetworkNode node, List<String> ancestorIds, boolean hasForecast, ControlView view) {
        int recoveryEpoch = view.getState().getRecoveryEpoch();
        String parentId = node.parentId();
        if (parentId == null) {
            Futures.await(client.getOperations()
                    .apply(new Operation.OpenMarket(node.id(), false, 0, recoveryEpoch, view.hasChild(node.id()))));
            return;
        }
        MarketDetail parent = Futures.await(client.getQueries().getMarket(parentId));
        // Where other feeders have base load, an absent forecast does not mean that this one has none.
        boolean needsForecast = node.kind() == NodeKind.FEEDER
                && !hasForecast
                && (parent.hasForecastBelow()
                        || Futures.await(client.getQueries().getMarket(ancestorIds.get(0)))
                                .hasForecastBelow());
        Futures.await(client.getOperations()
                .apply(new Operation.OpenMarket(
                        node.id(),
                        needsForecast,
                        parent.unconfirmedEpoch(),
                        recoveryEpoch,
                        view.hasChild(node.id()) || parent.childIds().contains(node.id()))));
    }

    /** Returns false if a retirement of the parent has overtaken the call. The market then joins it as retired, with no base load. */
    private boolean attachMarket(NetworkNode node) {
        String parentId = node.parentId();
        if (parentId == null) {
            return true;
        }
        try {
            Futures.await(client.getOperations().apply(new Operation.AddChild(parentId, node.id())));
            return true;
        } catch (InvalidInputException exception) {
            if (!isRetired(parentId)) {
                throw exception;
            }
        }
        Futures.await(client.getOperations().apply(new Operation.RetireMarket(node.id(), /* cancelOrders= */ true)));
        Futures.await(
                client.getOperations().apply(new Operation.AddChild(parentId, node.id(), /* isChildRetired= */ true)));
        return false;
    }

    private boolean isRetired(String marketId) {
        return Futures.await(client.getQueries().getMarket(marketId)).overview().retired();
    }

    private ControlChange placeFeeder(ControlView view, NetworkNode feeder, long forecastBytes) {
        ControlChange change = ControlChanges.addFeeder(view, MarketDefinitions.fromNode(feeder, 0));
        for (MarketAssignment market : change.getMarketsList()) {
            control.checkMemory(
                    view.getReplicaNodeIds(market.getShardId()),
                    MemoryModel.estimateMarketBytes(view.getParameters(), 0) + forecastBytes);
        }
        return change;
    }

    private List<String> findAncestorIds(NetworkNode node) throws InterruptedException {
        String parentId = node.parentId();
        if ((parentId == null) != (node.kind() == NodeKind.GSP)) {
            throw new InvalidInputException(
                    parentId == null
                            ? "parentId is required, except for the kind gsp"
                            : "parentId '" + parentId + "' is invalid: a gsp has no parent");
        }
        ControlView view = proposer.readLatestView();
        if (view.getState().getLoad().getPhase() != Load.Phase.LOADED) {
            throw new InvalidInputException("a market cannot be added before the cluster's load has finished");
        }
        if (parentId == null) {
            return List.of();
        }
        List<String> path = new ArrayList<>();
        for (String id = parentId; !id.isEmpty(); ) {
            MarketAssignment ancestor = view.findMarket(id);
            if (ancestor == null) {
                throw new InvalidInputException("node '" + id + "' is not in the network");
            }
            if (ancestor.getMarket().getKind() == MarketDefinition.Kind.FEEDER) {
                throw new InvalidInputException("parent '" + id + "' is a feeder, not a substation or a gsp");
            }
            path.add(0, id);
            id = ancestor.getMarket().getParentId();
        }
        if (isRetired(parentId)) {
            throw new InvalidInputException("parent '" + parentId + "' is retired");
        }
        return path;
    }
}
