package org.gridmarket.core.market;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.SwitchState;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.FeederSwitch.Phase;
import org.jspecify.annotations.Nullable;

/** Checks and applies the steps of a {@link FeederSwitch}. Each is one input, of a shard that has all the markets involved. */
final class FeederSwitches {
    private FeederSwitches() {}

    static void applyStep(MarketRegistry markets, Market feeder, Operation.SwitchStep step) {
        FeederSwitch open = feeder.getSwitches().getOwnSwitch();
        if (step instanceof Operation.BeginSwitch begin) {
            if (open == null) {
                beginSwitch(markets, feeder, begin);
            } else if (open.phase() == Phase.RETURNING || !open.newAncestorIds().equals(begin.ancestorIds())) {
                throw new InvalidInputException("feeder '" + step.marketId() + "' has an open switch to '"
                        + open.getNewParentId() + "', which must end first");
            }
            return;
        }
        if (open == null) {
            throw new InvalidInputException("market '" + step.marketId() + "' has no open switch");
        }
        requireHosted(markets, open);
        if (step instanceof Operation.ConfirmSwitch confirmation) {
            confirmSwitch(markets, feeder, open, confirmation.fromMillis());
        } else if (step instanceof Operation.TransferFeeder transfer) {
            if (!transfer.equals(findDueTransfer(markets, feeder))) {
                throw new InvalidInputException("no transfer of feeder '" + step.marketId() + "' is due");
            }
            transferFeeder(markets, feeder, open);
        } else if (open.phase() == Phase.PREPARING) {
            endSwitch(markets, feeder, open);
        } else {
            feeder.getSwitches().setOwnSwitch(open.withPhase(Phase.RETURNING, open.versionsByMarketId()));
        }
    }

    static List<Operation.TransferFeeder> listDueTransfers(MarketRegistry markets) {
        return Arrays.stream(markets.listParentsFirst())
                .map(market -> findDueTransfer(markets, market))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Must run in each tick. Each feeder that awaits a transfer has a reservation at its old parent. */
    static void pauseRelief(MarketRegistry markets) {
        for (int index = 0; index < markets.getParentCount(); index++) {
            SwitchState switches = markets.listParentsFirst()[index].getSwitches();
            if (switches.hasReservations()) {
                switches.listReservedFeederIds().stream()
                        .map(markets::find)
                        .filter(Objects::nonNull)
                        .map(feeder -> findAwaitedTransfer(markets, feeder))
                        .filter(Objects::nonNull)
                        .forEach(FeederTransfer::pauseRelief);
            }
        }
    }

    private static @Nullable FeederTransfer findAwaitedTransfer(MarketRegistry markets, Market feeder) {
        FeederSwitch open = feeder.getSwitches().getOwnSwitch();
        if (open == null
                || open.phase() == Phase.TRANSFERRED
                || open.listInvolvedIds().stream().anyMatch(id -> markets.find(id) == null)) {
            return null;
        }
        return new FeederTransfer(markets, feeder, open);
    }

    private static Operation.@Nullable TransferFeeder findDueTransfer(MarketRegistry markets, Market feeder) {
        FeederTransfer transfer = findAwaitedTransfer(markets, feeder);
        return transfer != null && transfer.isReady()
                ? new Operation.TransferFeeder(feeder.getNode().id(), transfer.getDestinationIds())
                : null;
    }

    private static void requireHosted(MarketRegistry markets, FeederSwitch open) {
        for (String marketId : open.listInvolvedIds()) {
            if (markets.find(marketId) == null) {
                throw new InvalidInputException("market '" + marketId + "'" + FeederSwitch.NOT_ON_ONE_SHARD);
            }
        }
    }

    private static void beginSwitch(MarketRegistry markets, Market feeder, Operation.BeginSwitch begin) {
        if (!feeder.isFeeder()) {
            throw new InvalidInputException("market '" + begin.marketId() + "' is not a feeder; only feeders switch");
        }
        NetworkChanges.requireActive(feeder);
        FeederSwitch opened = FeederSwitch.create(begin.marketId(), feeder.getAncestorIds(), begin.ancestorIds());
        requireHosted(markets, opened);
        Market parent = markets.get(opened.getNewParentId());
        NetworkChanges.requireActive(parent);
        if (parent.isFeeder()
                || !parent.getAncestorIds()
                        .equals(begin.ancestorIds()
                                .subList(0, begin.ancestorIds().size() - 1))) {
            throw new InvalidInputException("ancestors " + begin.ancestorIds() + " are not a path to a substation");
        }
        if (markets.get(opened.getOldParentId()).findLink(begin.marketId()) == null) {
            throw new InvalidInputException("feeder '" + begin.marketId() + "' is not attached to its parent yet");
        }
        // The old ancestors stop relying on the feeder's base load while they can still curtail its fills.
        SwitchState.FeederFlow baseLoad = new SwitchState.FeederFlow(
                feeder.getAllowanceState().getCapacity().getSubtreeForecast(), new TreeMap<>());
        for (String marketId : opened.listInvolvedIds()) {
            markets.get(marketId).prepareForChange();
            FeederTransfer.recordCause(markets.get(marketId));
            if (!opened.newAncestorIds().contains(marketId)) {
                Market market = markets.get(marketId);
                market.getSwitches().addReservation(begin.marketId(), baseLoad, /* isDetached= */ false);
                market.getAllowanceState().getCapacity().requestVersion();
                market.review();
            }
        }
        feeder.getSwitches().setOwnFlow(FeederTransfer.measureFlow(feeder));
        setSwitch(markets, feeder, opened);
    }

    private static void transferFeeder(MarketRegistry markets, Market feeder, FeederSwitch open) {
        Map<String, Long> versionsByMarketId = new FeederTransfer(markets, feeder, open).run();
        setSwitch(
                markets,
                feeder,
                open.phase() == Phase.PREPARING ? open.withPhase(Phase.TRANSFERRED, versionsByMarketId) : null);
        open.listInvolvedIds().forEach(id -> SwitchReservations.requestAllowance(markets, markets.get(id)));
        SwitchMeters.updateMeters(markets);
        open.listInvolvedIds().forEach(id -> markets.get(id).recordExpectedFlow());
    }

    private static void confirmSwitch(MarketRegistry markets, Market feeder, FeederSwitch open, long fromMillis) {
        boolean isReserved = open.phase() == Phase.TRANSFERRED
                && open.versionsByMarketId().entrySet().stream()
                        .allMatch(entry -> markets.get(entry.getKey())
                                        .getAllowanceState()
                                        .getCapacity()
                                        .getEffectiveVersion()
                                >= entry.getValue());
        if (!isReserved) {
            throw new InvalidInputException(
                    "the switch of feeder '" + feeder.getNode().id() + "' is not reserved, so it cannot be confirmed");
        }
        feeder.getAllowanceState().getHorizon().deferTradingTo(fromMillis / 1000);
        endSwitch(markets, feeder, open);
        open.listInvolvedIds()
                .forEach(id -> markets.get(id).getAllowanceState().getHorizon().deferTradingTo(fromMillis / 1000));
    }

    private static void endSwitch(MarketRegistry markets, Market feeder, FeederSwitch open) {
        open.listInvolvedIds()
                .forEach(id -> endReservation(
                        markets, markets.get(id), feeder.getNode().id()));
        setSwitch(markets, feeder, null);
    }

    private static void endReservation(MarketRegistry markets, Market ancestor, String feederId) {
        ancestor.prepareForChange();
        if (ancestor.getAllowanceState().getCapacity().endReservation(feederId)) {
            ancestor.applyMeasuredExcess();
        }
        SwitchReservations.requestAllowance(markets, ancestor);
        ancestor.reportOutages();
        ancestor.recordExpectedFlow();
        ancestor.review();
    }

    static List<Operation.EndReservation> listUnmatchedReservations(MarketRegistry markets) {
        return Arrays.stream(markets.listParentsFirst(), 0, markets.getParentCount())
                .flatMap(ancestor -> ancestor.getSwitches().listReservedFeederIds().stream()
                        .filter(feederId -> !hasLocalSwitch(markets, ancestor, feederId))
                        .map(feederId ->
                                new Operation.EndReservation(ancestor.getNode().id(), feederId)))
                .toList();
    }

    private static boolean hasLocalSwitch(MarketRegistry markets, Market ancestor, String feederId) {
        Market feeder = markets.find(feederId);
        FeederSwitch open = feeder == null ? null : feeder.getSwitches().getOwnSwitch();
        return open != null
                && open.listInvolvedIds().contains(ancestor.getNode().id());
    }

    /** Has no effect if the feeder has begun another switch with {@code ancestor}, for which it must be on this shard. */
    static void endLostSwitch(MarketRegistry markets, Market ancestor, String feederId) {
        if (!ancestor.getSwitches().listReservedFeederIds().contains(feederId)
                || hasLocalSwitch(markets, ancestor, feederId)) {
            return;
        }
        endReservation(markets, ancestor, feederId);
        if (ancestor.listChildIds().contains(feederId)) {
            ((Clearing) ancestor.getAllocator()).getChildTransfer().setSwitching(feederId, false);
        }
    }

    /** Tells the feeder and its present parent. */
    private static void setSwitch(MarketRegistry markets, Market feeder, @Nullable FeederSwitch open) {
        Market parent = markets.get(Objects.requireNonNull(feeder.getNode().parentId()));
        parent.prepareForChange();
        ((Clearing) parent.getAllocator())
                .getChildTransfer()
                .setSwitching(feeder.getNode().id(), open != null);
        feeder.getSwitches().setOwnSwitch(open);
        feeder.review();
    }
}
