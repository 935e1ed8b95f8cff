package org.gridmarket.control;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.control.placement.MarketPlacer;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.control.BaseLoadFile;
import org.gridmarket.protocol.control.BeginLoadRequest;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.Token;

/**
 * The rules of the control state. Each method plans the change that a request needs at one version. It returns {@link
 * #NONE} if that version already satisfies the request, which makes a retry safe, and throws {@link
 * InvalidInputException} if the request is not allowed.
 */
final class ControlChanges {
    static final ControlChange NONE = ControlChange.getDefaultInstance();

    private static final int MAX_TOKEN_COUNT = 10_000;
    private static final int MAX_BASE_LOAD_FILE_COUNT = 1024;
    private static final List<Parameter> FIXED_PARAMETERS = List.of(Parameter.SLOT_MINUTES, Parameter.HORIZON_HOURS);

    private ControlChanges() {}

    /** Also records or compares the hash of the minimum powers. */
    static ControlChange beginLoad(ControlView view, BeginLoadRequest request) {
        ControlChange.Builder change = beginLoad(view, request.getMarketsList(), request.getScenarioHash()).toBuilder();
        Load load = view.getState().getLoad();
        if (request.hasMinPowerHash() && change.hasLoad()) {
            change.getLoadBuilder().setMinPowerHash(request.getMinPowerHash());
        } else if (request.hasMinPowerHash()
                && load.hasMinPowerHash()
                && load.getMinPowerHash() != request.getMinPowerHash()) {
            throw new InvalidInputException(
                    "the cluster already holds a scenario whose devices have another min_power_kw");
        }
        return change.build();
    }

    static ControlChange beginLoad(ControlView view, List<MarketDefinition> markets, long scenarioHash) {
        if (view.getState().getLoad().getPhase() != Load.Phase.EMPTY) {
            checkSameScenario(view, scenarioHash);
            return NONE;
        }
        MarketDefinitions.toNetwork(markets);
        return startChange(view)
                .addAllMarkets(MarketPlacer.placeNetwork(markets, view.getMarketShardIds()))
                .setLoad(Load.newBuilder().setPhase(Load.Phase.LOADING).setScenarioHash(scenarioHash))
                .build();
    }

    static ControlChange finishLoad(ControlView view, long scenarioHash) {
        Load load = view.getState().getLoad();
        if (load.getPhase() == Load.Phase.EMPTY) {
            throw new InvalidInputException("no load has begun");
        }
        checkSameScenario(view, scenarioHash);
        return load.getPhase() == Load.Phase.LOADED
                ? NONE
                : startChange(view)
                        .setLoad(load.toBuilder().setPhase(Load.Phase.LOADED))
                        .build();
    }

    static ControlChange registerBaseLoadFile(ControlView view, BaseLoadFile file) {
        Load.Builder load = view.getState().getLoad().toBuilder();
        List<Long> hashes = load.getBaseLoadFilesList().stream()
                .map(BaseLoadFile::getContentHash)
                .toList();
        int index = hashes.indexOf(file.getContentHash());
        if (index < 0) {
            if (hashes.size() == MAX_BASE_LOAD_FILE_COUNT) {
                load.removeBaseLoadFiles(0);
            }
            // 0.1.0 recorded no files, so any file may be a rerun of its own. It must lose to every stored value.
            boolean mayBeRerun = !load.hasMinPowerHash();
            load.addBaseLoadFiles(mayBeRerun ? file.toBuilder().setTimeMillis(0).build() : file);
            return startChange(view).setLoad(load).build();
        }
        if (index < hashes.size() - 1) {
            throw new InvalidInputException("base_load.csv: the cluster has loaded this content before, and a later"
                    + " file has replaced it; load the latest file, or change or add a row to publish this one again");
        }
        return NONE;
    }

    static ControlChange addFeeder(ControlView view, MarketDefinition feeder) {
        MarketAssignment existing = view.findMarket(feeder.getId());
        if (existing != null) {
            if (!existing.getMarket().equals(feeder)) {
                throw new InvalidInputException("node '" + feeder.getId() + "' is already in the network");
            }
            return NONE;
        }
        return startChange(view)
                .addMarkets(
                        MarketPlacer.placeMarket(feeder, view.getState().getMarketsList(), view.getMarketShardIds()))
                .build();
    }

    static ControlChange setParameters(ControlView view, Map<String, Long> overrides) {
        MarketParameters current = view.getParameters();
        MarketParameters next = current.withValues(overrides);
        for (Parameter parameter : FIXED_PARAMETERS) {
            if (view.getState().getMarketsCount() > 0 && next.get(parameter) != current.get(parameter)) {
                throw new InvalidInputException(parameter.getKey() + " cannot change from " + current.get(parameter)
                        + " to " + next.get(parameter) + " once a market exists");
            }
        }
        return next.equals(current)
                ? NONE
                : startChange(view)
                        .setParameters(Parameters.newBuilder().putAllValues(next.toMap()))
                        .build();
    }

    static ControlChange createToken(ControlView view, Token token) {
        Token existing = view.findToken(token.getScope().getName());
        if (Objects.equals(token, existing)) {
            return NONE;
        }
        if (existing != null) {
            throw new InvalidInputException("token '" + token.getScope().getName() + "' already exists");
        }
        ControlChange change = startChange(view).addTokens(token).build();
        // A client retries this refusal, and must still learn its cause if the token expires meanwhile.
        UpgradeGate.checkChange(view, change);
        if (new Caller(token.getScope())
                .describeExpiry(System::currentTimeMillis)
                .isPresent()) {
            throw new InvalidInputException(
                    "expiresAt " + Instant.ofEpochMilli(token.getScope().getExpiresMillis())
                            + " is not after the real time " + Instant.now());
        }
        InputBounds.checkRange("token count", view.getState().getTokensCount() + 1L, 1, MAX_TOKEN_COUNT);
        return change;
    }

    static ControlChange revokeToken(ControlView view, String name) {
        if (view.findToken(name) == null) {
            return NONE;
        }
        boolean hasOtherOperator = view.getState().getTokensList().stream()
                .filter(token -> token.getUnconfirmedEpoch() == 0)
                .map(Token::getScope)
                .anyMatch(scope -> new Caller(scope).hasPermission(Permission.ADMINISTRATION)
                        && !scope.hasExpiresMillis()
                        && !scope.getName().equals(name));
        if (!hasOtherOperator) {
            throw new InvalidInputException("token '" + name
                    + "' is the last operator token that may administer and never expires; create another first");
        }
        return startChange(view).addRemovedTokenNames(name).build();
    }

    private static void checkSameScenario(ControlView view, long scenarioHash) {
        if (view.getState().getLoad().getScenarioHash() != scenarioHash) {
            throw new InvalidInputException(
                    "the cluster already holds a scenario with another network or other devices");
        }
    }

    static ControlChange.Builder startChange(ControlView view) {
        return ControlChange.newBuilder().setBaseVersion(view.getVersion());
    }
}
