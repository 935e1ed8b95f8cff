package org.gridmarket.core.market;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/** Builds the views of one market, and changes nothing. */
final class MarketDescriber {
    private static final int MAX_LOADING_PERMILLE = 9999;

    private final Market market;
    private final AllowanceState allowanceState;
    private final Capacity capacity;
    private final Horizon horizon;
    private final Link link;
    private final Allocator allocator;

    MarketDescriber(Market market) {
        this.market = market;
        allowanceState = market.getAllowanceState();
        capacity = allowanceState.getCapacity();
        horizon = allowanceState.getHorizon();
        link = allowanceState.getLink();
        allocator = market.getAllocator();
    }

    Quote describeQuote() {
        ShardClock clock = horizon.getClock();
        return new Quote(
                market.getNode().id(),
                clock.getQuoteVersion(),
                clock.getQuoteAgeMillis(),
                getBoundaryAgeMillis(),
                market.getQuotes().listLatestPrices());
    }

    TreeNode describeTreeNode() {
        FeederSwitch open = market.getSwitches().getOwnSwitch();
        return new TreeNode(
                market.getNode().id(),
                market.getNode().parentId(),
                market.listAllChildIds(),
                link.hasReceived(),
                allowanceState.isRetired(),
                market.isRecovering(),
                market.getSwitches().listReservedFeederIds(),
                open == null ? List.of() : open.listInvolvedIds(),
                market.listLinks().stream()
                        .filter(Link::hasForeignAcknowledgement)
                        .map(Link::getPeerId)
                        .toList());
    }

    private long getBoundaryAgeMillis() {
        return allowanceState.isRoot() || market.isDetached() ? 0 : link.getSilenceMillis();
    }

    MarketOverview describeOverview(MarketRegistry markets) {
        int importRow = Horizon.toRow(0, Direction.IMPORT);
        Quote.SlotPrice price = market.getQuotes().findLatestPrice(0);
        return new MarketOverview(
                market.getConnectedNode(),
                price != null || market.isDetached() || !describeQuote().slots().isEmpty(),
                getConnectedCount(markets, Summary.Header.DEVICE_COUNT),
                getConnectedCount(markets, Summary.Header.LIVE_ORDER_COUNT),
                getConnectedCount(markets, Summary.Header.QUEUED_ORDER_COUNT),
                allocator instanceof Feeder feeder ? feeder.getQueries().sumQueuedWh() : 0,
                capacity.getBaseWatts(importRow)
                        + allocator.getPresentWatts(importRow)
                        + capacity.getSwitchedWatts(importRow),
                capacity.getLimitWatts(importRow),
                capacity.getLimitWatts(Horizon.toOppositeRow(importRow)),
                price == null ? 0 : price.price(),
                computePeakLoadingPermille(),
                getBoundaryAgeMillis(),
                getBoundaryAgeMillis() > link.getMaxAgeMillis(),
                describeChangeStatus(),
                computeForecastRemainingMillis(),
                countAssumedSlots(),
                price != null,
                capacity.describeMeasurement(),
                allowanceState.isRetired(),
                market.getSwitches().getOwnSwitch());
    }

    /** Returns a count of the summary's header, in which a feeder stays below its old parent until its switch is confirmed. */
    private long getConnectedCount(MarketRegistry markets, int field) {
        long count = link.getOutgoingHeader(field);
        for (String feederId : market.getSwitches().listReservedFeederIds()) {
            Market feeder = markets.find(feederId);
            if (feeder != null && feeder.getSwitches().isTransferred()) {
                int sign = feeder.getAncestorIds().contains(market.getNode().id()) ? -1 : 1;
                count += sign * feeder.getAllowanceState().getLink().getOutgoingHeader(field);
            }
        }
        return Math.max(0, count);
    }

    MeasuredReduction describeReduction() {
        return new MeasuredReduction(
                market.getNode().id(),
                horizon.getStartMillis(0),
                horizon.getStartMillis(Horizon.toSlot(Capacity.MEASURED_ROW_COUNT)),
                capacity.getReductionWatts(Horizon.toRow(0, Direction.IMPORT)),
                capacity.getReductionWatts(Horizon.toRow(0, Direction.EXPORT)),
                capacity.getReductionWatts(Horizon.toRow(1, Direction.IMPORT)),
                capacity.getReductionWatts(Horizon.toRow(1, Direction.EXPORT)),
                capacity.computeExcessWatts(market::computeExcessWatts) == 0
                        && !market.isRecovering()
                        && !(allocator instanceof Clearing clearing && clearing.hasUnreportedFlow()));
    }

    private long computeForecastRemainingMillis() {
        int slot = 0;
        while (slot < horizon.getSlotCount() && !capacity.isForecastMissing(slot)) {
            slot++;
        }
        return Math.max(0, horizon.getStartMillis(slot) - horizon.getClock().getMarketMillis());
    }

    private int countAssumedSlots() {
        int count = 0;
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            count += capacity.isForecastMissing(slot) && allowanceState.isOpen(Horizon.toRow(slot, Direction.IMPORT))
                    ? 1
                    : 0;
        }
        return count;
    }

    private ChangeStatus describeChangeStatus() {
        long excessWatts = capacity.computeExcessWatts(market::computeExcessWatts);
        return new ChangeStatus(
                capacity.getRequestedVersion(),
                market.isDetached() ? capacity.getRequestedVersion() : capacity.getEffectiveVersion(),
                excessWatts,
                allocator instanceof Clearing clearing ? clearing.listUnreachableChildIds() : List.of(),
                findOverload(excessWatts > 0));
    }

    /** Without excess commitments, only relief counts: a parent's stale positions must not raise an alert. */
    private ChangeStatus.@Nullable Overload findOverload(boolean hasExcessCommitments) {
        ChangeStatus.Overload largest = null;
        for (int row = 0; row < horizon.getRowCount(); row++) {
            if (row == Horizon.ROWS_PER_SLOT && largest != null) {
                // A larger overload later must not hide the present one.
                break;
            }
            if (hasExcessCommitments
                    || capacity.getWatts(row) < 0
                    || !capacity.getPartSlotLimits(row).isEmpty()) {
                long positionWatts = Math.min(allocator.getPosition(row), hasExcessCommitments ? Long.MAX_VALUE : 0);
                long watts = capacity.computeOverloadWatts(row, positionWatts);
                if (watts > (largest == null ? 0 : largest.excessWatts())) {
                    largest = new ChangeStatus.Overload(
                            Horizon.toDirection(row), horizon.getStartMillis(Horizon.toSlot(row)), watts);
                }
            }
        }
        return largest;
    }

    private int computePeakLoadingPermille() {
        long peakPermille = 0;
        for (int row = 0; row < horizon.getRowCount(); row++) {
            long flowWatts = capacity.getReservedWatts(row) + allocator.getPosition(row);
            if (flowWatts > 0) {
                long limitWatts = capacity.getRowLimitWatts(row);
                if (limitWatts == 0
                        && capacity.getLimitWatts(Horizon.toRow(0, Horizon.toDirection(row))) > 0
                        && Horizon.toSlot(row) > 0
                        && allocator.getPosition(row) <= 0) {
                    // The base load in a planned outage is disconnected. It would outrank every market that is full
                    // now.
                    continue;
                }
                peakPermille = Math.max(
                        peakPermille,
                        limitWatts == 0 ? MAX_LOADING_PERMILLE : flowWatts * IntegerMath.PERMILLE / limitWatts);
            }
        }
        return (int) Math.min(peakPermille, MAX_LOADING_PERMILLE);
    }

    MarketDetail describeDetail(MarketRegistry markets) {
        List<Integer> shortfalls = ServiceLevel.ALL.stream()
                .map(level -> Summary.Header.toGroup(Direction.IMPORT, level.ordinal()))
                .map(group -> IntegerMath.toSharePpm(
                        allowanceState.getLink().getOutgoingHeader(Summary.Header.UNSERVED_WH + group),
                        allowanceState.getLink().getOutgoingHeader(Summary.Header.DEMAND_WH + group)))
                .toList();

        return new MarketDetail(
                describeOverview(markets),
                market.listAllChildIds(),
                capacity.getMarginWatts(),
                shortfalls,
                Ledger.readReportedTotals(link).plus(market.getCorrections().getTotals()),
                market.isDetached()
                        ? horizon.getStartMillis(0)
                        : link.getOutgoingHeader(Summary.Header.FINAL_SECOND) * 1000,
                IntStream.range(0, horizon.getSlotCount())
                        .mapToObj(this::describeSlot)
                        .toList(),
                capacity.listScheduledLimits(),
                capacity.hasForecastBelow(),
                allowanceState.getUnconfirmedEpoch());
    }

    private MarketDetail.Slot describeSlot(int slot) {
        int importRow = Horizon.toRow(slot, Direction.IMPORT);
        return new MarketDetail.Slot(
                horizon.getStartMillis(slot),
                market.getQuotes().findLatestPrice(slot),
                capacity.getBaseWatts(importRow),
                describeFlow(importRow),
                describeFlow(Horizon.toOppositeRow(importRow)));
    }

    private MarketDetail.Flow describeFlow(int row) {
        return new MarketDetail.Flow(
                capacity.getLimitWatts(row),
                capacity.getReportedWatts(row),
                allowanceState.isRoot() ? Math.max(0, allowanceState.getBudget(row)) : allowanceState.getAllowance(row),
                allowanceState.isRoot() ? allowanceState.getBudget(row) : allowanceState.getTarget(row),
                allocator.getPosition(row),
                allocator.getExposure(row),
                (long) link.getOutgoing(row, Summary.BAND_POINTS) - link.getOutgoing(row, Summary.FLOOR),
                IntStream.range(Summary.RENT_POINTS, Summary.FLOOR)
                        .mapToObj(column -> link.getOutgoing(row, column))
                        .toList());
    }
}
