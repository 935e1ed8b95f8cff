package org.gridmarket.simulation.statistics;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;

/** Derives a {@link Summary} from the sums of a finished run. */
final class SummaryBuilder {
    private static final int FORMAT_VERSION = 1;

    private SummaryBuilder() {}

    static Summary buildSummary(RunStatistics run, MarketParameters parameters) {
        EventTotals totals = run.getTotals();
        ServiceStatistics.SideTallies buy = run.service.getSide(Side.BUY);
        ServiceStatistics.SideTallies sell = run.service.getSide(Side.SELL);
        ServiceTally overall = new ServiceTally();
        overall.addAll(buy.total);
        overall.addAll(sell.total);
        long curtailedWh = totals.curtailedWh.computeSum();
        return new Summary(
                FORMAT_VERSION,
                Instant.ofEpochMilli(run.getGrid().startMillis()).toString(),
                Instant.ofEpochMilli(run.getGrid().getSlotStartMillis(run.getSlotCount()))
                        .toString(),
                run.getLoading().getNodes().size(),
                run.feeders.stream().mapToLong(feeder -> feeder.deviceCount).sum(),
                overall.getServedPercent(),
                buildService(buy, Side.BUY),
                buildService(sell, Side.SELL),
                mapByName(buy.byLevel, (level, tally) -> buildLevel(run, Side.BUY, level)),
                mapByName(sell.byLevel, (level, tally) -> buildLevel(run, Side.SELL, level)),
                buildOverloads(run.getRankedAssets()),
                buildAccounts(totals, run.getSlotCount()),
                new Summary.Commands(
                        totals.commandCount,
                        mapByName(totals.refusalCounts, (reason, count) -> count),
                        Ratios.toPercent(totals.filledAtCommandWh, totals.filledWh),
                        Ratios.toPercent(totals.filledOnPlacementCount, totals.placedOrderCount)),
                run.getSkippedRows(),
                new Summary.Curtailment(
                        totals.curtailmentCount, curtailedWh, Ratios.toPercent(curtailedWh, totals.filledWh)),
                parameters.toMap());
    }

    private static Summary.Service buildService(ServiceStatistics.SideTallies tallies, Side orderSide) {
        return new Summary.Service(
                tallies.total,
                mapByName(tallies.byLevel, (level, tally) -> tally),
                mapByName(tallies.byDay, (day, tally) -> tally),
                Units.toPounds(orderSide.getDirection().getSign() * tallies.cancelledAmount));
    }

    private static Summary.Overloads buildOverloads(List<AssetLoading> assets) {
        return new Summary.Overloads(
                AssetLoading.countOverloadedNodes(assets, AssetLoading::usage),
                AssetLoading.countOverloadedNodes(assets, AssetLoading::unmanagedUsage),
                mapByName(AssetLoading.groupOverloadedNodes(assets, AssetLoading::usage), (cause, nodeIds) -> nodeIds));
    }

    private static Summary.Level buildLevel(RunStatistics run, Side side, ServiceLevel level) {
        ServiceStatistics.LevelTallies tallies = run.service.getLevel(side, level);
        return new Summary.Level(
                Units.toPounds(side.getDirection().getSign() * tallies.paidAmount),
                Ratios.toPoundsPerMwh(tallies.paidAmount, tallies.importWh),
                buildHomes(run.computeHomeDistribution(side, level)),
                buildFeeders(run.feeders, side, level),
                mapByName(
                        tallies.arrivalsByKind,
                        (kind, fifths) -> new Summary.Arrivals(
                                fifths.earliest().getOrderCount(),
                                fifths.earliest().getServedPercent(),
                                fifths.latest().getServedPercent())));
    }

    private static Summary.Homes buildHomes(HomeDistribution homes) {
        int mean = homes.getMeanOfWorst(100);
        int worst = homes.getMeanOfWorst(1);
        return new Summary.Homes(
                homes.getHomeCount(),
                BigDecimal.valueOf(mean, 2),
                BigDecimal.valueOf(homes.getPercentile(1), 2),
                BigDecimal.valueOf(worst, 2),
                Ratios.toPercent(worst, mean));
    }

    private static Summary.Feeders buildFeeders(List<FeederRecord> feeders, Side side, ServiceLevel level) {
        List<FeederRecord> bySize = feeders.stream()
                .filter(feeder -> feeder.getTally(side, level).getOrderCount() > 0)
                .sorted(Comparator.comparingInt(feeder -> feeder.deviceCount))
                .toList();
        int fifthSize = (bySize.size() + 4) / 5;
        return new Summary.Feeders(
                computeServedPercent(bySize.subList(0, fifthSize), side, level),
                computeServedPercent(bySize.subList(bySize.size() - fifthSize, bySize.size()), side, level));
    }

    private static @Nullable BigDecimal computeServedPercent(
            List<FeederRecord> feeders, Side side, ServiceLevel level) {
        ServiceTally sum = new ServiceTally();
        feeders.forEach(feeder -> sum.addAll(feeder.getTally(side, level)));
        return sum.getServedPercent();
    }

    private static Summary.Accounts buildAccounts(EventTotals totals, int slotCount) {
        long charged = totals.charged.computeSum();
        long paidToSupply = totals.paidToSupply.computeSum();
        long networkRent = totals.networkRent.computeSum();
        long releaseMargin = totals.releaseMargin.computeSum();
        long supplySpread = totals.supplySpread.computeSum();
        return new Summary.Accounts(
                Units.toPounds(charged),
                Units.toPounds(totals.paidToDevices.computeSum()),
                Units.toPounds(paidToSupply),
                Units.toPounds(networkRent + releaseMargin + supplySpread),
                Units.toPounds(networkRent),
                Units.toPounds(releaseMargin),
                Units.toPounds(supplySpread),
                computeSupplyCost(totals, slotCount),
                Ratios.toPercent(networkRent, charged),
                Ratios.toPercent(releaseMargin, charged),
                Ratios.toPercent(supplySpread, charged));
    }

    /**
     * Returns the payment to supply per MWh of net import, over the slots in which buys are at least twice the sells.
     * Where they nearly cancel, the payment is their price difference, and the quotient is not a price.
     */
    private static @Nullable BigDecimal computeSupplyCost(EventTotals totals, int slotCount) {
        long amount = 0;
        long importWh = 0;
        for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
            long boughtWh = totals.boughtWh.get(slotIndex);
            long soldWh = totals.soldWh.get(slotIndex);
            if (boughtWh > 0 && boughtWh >= 2 * soldWh) {
                amount += totals.paidToSupply.get(slotIndex);
                importWh += boughtWh - soldWh;
            }
        }
        return Ratios.toPoundsPerMwh(amount, importWh);
    }

    private static <K, V, R> Map<String, R> mapByName(Map<K, V> source, BiFunction<K, V, R> converter) {
        Map<String, R> result = new LinkedHashMap<>();
        source.forEach(
                (key, value) -> result.put(key.toString().toLowerCase(Locale.ROOT), converter.apply(key, value)));
        return result;
    }
}
