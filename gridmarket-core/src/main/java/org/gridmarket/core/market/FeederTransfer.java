package org.gridmarket.core.market;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.SupplySignal;
import org.gridmarket.core.allowance.SwitchState;
import org.gridmarket.core.clearing.ChildTransfer;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.time.Horizon;

/**
 * Moves a feeder from one path to the other, with its link, its allowance, its base load and its part of the supply curve. The common
 * ancestor's sums of all four stay the same, unless an outage removes the base load. See journal/feeder-switch.md.
 */
final class FeederTransfer {
    private final MarketRegistry markets;
    private final Market feeder;
    private final String feederId;
    private final boolean isReturn;
    private final List<String> destinationIds;

    /** Each runs from the lowest common ancestor down to the parent. */
    private final List<Market> source;

    private final List<Market> destination;

    /** By row, the feeder's net committed flow, and at least 0. It keeps this much of its allowance. */
    private final long[] allowances;

    FeederTransfer(MarketRegistry markets, Market feeder, FeederSwitch open) {
        this.markets = markets;
        this.feeder = feeder;
        feederId = feeder.getNode().id();
        isReturn = open.phase() == FeederSwitch.Phase.RETURNING;
        destinationIds = isReturn ? open.oldAncestorIds() : open.newAncestorIds();
        source = feeder.getAncestorIds().stream()
                .skip(open.findCommonDepth())
                .map(markets::get)
                .toList();
        destination = destinationIds.stream()
                .skip(open.findCommonDepth())
                .map(markets::get)
                .toList();
        allowances = new long[feeder.getAllowanceState().getHorizon().getRowCount()];
        Arrays.setAll(allowances, row -> Math.max(0, feeder.getAllocator().getPosition(row)));
    }

    List<String> getDestinationIds() {
        return destinationIds;
    }

    /** Returns whether nothing is in flight on either path, and nobody relies on the feeder's flow. */
    boolean isReady() {
        return isReadyButForRelief() && streamPathMarkets().noneMatch(Market::isInReliefRound);
    }

    /** On a busy tree one relief round follows another, so a transfer that waits for nothing else pauses them. */
    void pauseRelief() {
        if (isReadyButForRelief()) {
            streamPathMarkets().forEach(Market::pauseRelief);
        }
    }

    /** Returns the feeder and the ancestors on one path only. */
    private Stream<Market> streamPathMarkets() {
        return Stream.concat(
                Stream.of(feeder),
                Stream.of(source, destination).flatMap(path -> path.stream().skip(1)));
    }

    private boolean isReadyButForRelief() {
        if (!isSettled(getLast(source), feeder)
                || IntStream.range(0, allowances.length)
                        .anyMatch(row -> feeder.getAllowanceState().getAllowance(row) < allowances[row])) {
            return false;
        }
        for (int index = 1; index < source.size(); index++) {
            if (!isSettled(source.get(index - 1), source.get(index))
                    || !isSettled(destination.get(index - 1), destination.get(index))
                    || !canRelease(source.get(index - 1), source.get(index))) {
                return false;
            }
        }
        // The old ancestors cannot curtail the feeder after the transfer, and they reserve one forecast.
        return isReturn
                || (isEffective(feeder)
                        && source.stream().skip(1).allMatch(FeederTransfer::isEffective)
                        && !getLast(destination).getAllowanceState().isRetired());
    }

    private static boolean isSettled(Market parent, Market child) {
        String childId = child.getNode().id();
        return !parent.isRecovering()
                && !child.isRecovering()
                && parent.findLink(childId) != null
                && getTransfer(parent).isLinkSettled(childId);
    }

    private static boolean isEffective(Market market) {
        Capacity capacity = market.getAllowanceState().getCapacity();
        return capacity.getEffectiveVersion() == capacity.getRequestedVersion()
                && !capacity.hasExcess()
                && capacity.computeExcessWatts(market::computeExcessWatts) <= 0;
    }

    /** Where {@code child} nets the feeder's flow against a sibling's pledge, {@code parent} must accept that pledge. */
    private boolean canRelease(Market parent, Market child) {
        IntPredicate needsPledge =
                row -> allowances[row] > Math.max(0, child.getAllowanceState().getAllowance(row));
        return IntStream.range(0, allowances.length)
                .filter(needsPledge)
                .allMatch(
                        row -> getTransfer(parent).acceptsPledge(row) && !needsPledge.test(Horizon.toOppositeRow(row)));
    }

    /** Returns the version of each ancestor on one path only that is effective once it fits. */
    Map<String, Long> run() {
        source.forEach(Market::prepareForChange);
        destination.forEach(Market::prepareForChange);
        feeder.prepareForChange();
        AllowanceState allowanceState = feeder.getAllowanceState();
        for (int row = 0; row < allowances.length; row++) {
            allowanceState.releaseDownTo(row, allowances[row]);
        }
        feeder.flushLink(allowanceState.getLink());
        getLast(source).getSwitches().addFormerChild(feederId);
        // The old ancestors may keep allowance that they got for the feeder's revived fills.
        source.stream()
                .skip(1)
                .forEach(ancestor -> ancestor.getAllowanceState().joinHold(allowanceState.getUnconfirmedEpoch()));
        destination.stream().skip(1).forEach(FeederTransfer::recordCause);
        Stream.concat(source.stream().skip(1), destination.stream().skip(1))
                .forEach(ancestor ->
                        ancestor.getAllowanceState().getCapacity().getMeter().keepMeasuredRise());
        getTransfer(getLast(destination)).takeChild(getTransfer(getLast(source)), feederId);
        feeder.setAncestorIds(destinationIds);
        markets.updateLinks(feeder);
        getTransfer(getLast(destination)).setSwitching(feederId, true);

        Map<String, Long> versionsByMarketId = updateReservations();
        shiftPath(destination, 1);
        shiftPath(source, -1);
        if (!isReturn) {
            recordBorrowedAllowance();
        }
        // The common ancestor must get both new summaries in this input, since a move may follow it.
        for (List<Market> path : List.of(source, destination)) {
            path.get(0)
                    .flushLink(Objects.requireNonNull(
                            path.get(0).findLink(path.get(1).getNode().id())));
            for (int index = path.size() - 1; index > 0; index--) {
                path.get(index).report();
            }
        }
        Market parent = getLast(destination);
        parent.flushLink(Objects.requireNonNull(parent.findLink(feederId)));
        return versionsByMarketId;
    }

    /** Returns the feeder's present base load and committed flow. */
    static SwitchState.FeederFlow measureFlow(Market feeder) {
        Horizon horizon = feeder.getAllowanceState().getHorizon();
        SwitchState.FeederFlow flow = new SwitchState.FeederFlow(
                feeder.getAllowanceState().getCapacity().getSubtreeForecast(), new TreeMap<>());
        for (int row = 0; row < horizon.getRowCount(); row++) {
            if (!feeder.getAllocator().isDrained(row)) {
                flow.wattsByRowId()
                        .put(
                                horizon.toRowId(row),
                                Math.max(0L, feeder.getAllocator().getPosition(row)));
            }
        }
        return flow;
    }

    private Map<String, Long> updateReservations() {
        SwitchState.FeederFlow flow = measureFlow(feeder);
        Map<String, Long> versionsByMarketId = new TreeMap<>();
        for (int index = 1; index < source.size(); index++) {
            for (Market market : List.of(source.get(index), destination.get(index))) {
                market.getSwitches().removeReservation(feederId);
                if (!isReturn) {
                    market.getSwitches()
                            .addReservation(
                                    feederId,
                                    source.contains(market)
                                            ? flow
                                            : new SwitchState.FeederFlow(flow.baseLoad(), new TreeMap<>()),
                                    source.contains(market));
                    versionsByMarketId.put(
                            market.getNode().id(),
                            market.getAllowanceState().getCapacity().requestVersion());
                }
            }
        }
        if (!isReturn) {
            recordCause(feeder);
            FeederSwitch open = Objects.requireNonNull(feeder.getSwitches().getOwnSwitch());
            feeder.getSwitches().setOwnSwitch(open.withPhase(FeederSwitch.Phase.TRANSFERRED, versionsByMarketId));
            feeder.getSwitches().setOwnFlow(flow);
            feeder.review();
        }
        return versionsByMarketId;
    }

    /** Below a new ancestor that has no room for the feeder, no sibling may use that part of the feeder's allowance. */
    private void recordBorrowedAllowance() {
        Horizon horizon = feeder.getAllowanceState().getHorizon();
        for (int row = 0; row < allowances.length; row++) {
            long excessWatts = 0;
            for (int index = 2; index < destination.size() && allowances[row] > 0; index++) {
                Market parent = destination.get(index - 1);
                excessWatts = Math.max(
                        excessWatts,
                        parent.getAllocator().getExposure(row)
                                - parent.getAllowanceState().getCapacity().getWatts(row));
                destination
                        .get(index)
                        .getSwitches()
                        .getReservedFlow(feederId)
                        .wattsByRowId()
                        .put(horizon.toRowId(row), Math.min(allowances[row], excessWatts));
            }
        }
    }

    /** Adds the feeder to each link of {@code path}, or with a {@code sign} of -1 subtracts it. */
    private void shiftPath(List<Market> path, int sign) {
        SupplySignal supply = feeder.getAllowanceState().getLink().getSupplySignal();
        for (int index = path.size() - 1; index > 0; index--) {
            Market market = path.get(index);
            AllowanceState allowanceState = market.getAllowanceState();
            getTransfer(path.get(index - 1)).shiftSignal(market.getNode().id(), sign, allowances, supply);
            for (int row = 0; sign < 0 && row < allowances.length; row++) {
                allowanceState.releaseDownTo(row, allowanceState.getAllowance(row) - allowances[row]);
            }
            Objects.requireNonNull(path.get(index - 1).findLink(market.getNode().id()))
                    .shiftIncomingForecast(
                            feeder.getAllowanceState().getCapacity().getSubtreeForecast(), sign);
            ((Clearing) market.getAllocator()).refreshTotals();
            allowanceState
                    .getCapacity()
                    .exemptSwitchedLoad(feeder.getAllowanceState().getCapacity().getSubtreeForecast(), sign);
            market.applyForecastChange(CauseKind.UNRESERVED_FLOW);
            allowanceState.getCapacity().requestOutageReservation(/* isWider= */ true);
            market.getAllocator().recomputeAllSlots();
            market.flushLink(allowanceState.getLink());
        }
    }

    /** The feeder's flow can cause an excess in a row whose capacity does not fall. */
    static void recordCause(Market market) {
        Capacity capacity = market.getAllowanceState().getCapacity();
        capacity.getCauses().recordAddedFlow(capacity, market.getAllocator());
    }

    private static ChildTransfer getTransfer(Market parent) {
        return ((Clearing) parent.getAllocator()).getChildTransfer();
    }

    private static Market getLast(List<Market> path) {
        return path.get(path.size() - 1);
    }
}
