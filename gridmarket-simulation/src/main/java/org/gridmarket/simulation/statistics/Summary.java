package org.gridmarket.simulation.statistics;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run, as written to {@code summary.json} and defined in {@code docs/reference/simulation.md}.
 * A ratio with a zero divisor is null. Map keys are lower-case names or ISO dates.
 */
public record Summary(
        int formatVersion,
        String start,
        String end,
        int marketCount,
        long deviceCount,
        @Nullable BigDecimal servedPercent,
        Service buy,
        Service sell,
        Map<String, Level> levels,
        Map<String, Level> sellLevels,
        Overloads overloads,
        Accounts money,
        Commands commands,
        SkippedRows skippedRows,
        Curtailment curtailment,
        Map<String, Long> parameters) {

    /**
     * The uncancelled orders of one side, at their last revision.
     *
     * @param cancelledAmountGbp what the other orders paid for buys, or received for sells, net of refunds
     */
    public record Service(
            ServiceTally total,
            Map<String, ServiceTally> byLevel,
            Map<String, ServiceTally> byDay,
            BigDecimal cancelledAmountGbp) {}

    /** The uncancelled orders of one service level: buys under {@code levels}, and sells under {@code sellLevels}. */
    public record Level(
            BigDecimal amountGbp,
            @Nullable BigDecimal meanPricePerMwh,
            Homes homes,
            Feeders feeders,
            Map<String, Arrivals> arrivals) {}

    public record Homes(
            long homeCount,
            BigDecimal meanServedPercent,
            BigDecimal firstPercentileServedPercent,
            BigDecimal worstOnePercentServedPercent,
            @Nullable BigDecimal worstOnePercentOfMeanPercent) {}

    public record Feeders(
            @Nullable BigDecimal smallestFifthServedPercent,
            @Nullable BigDecimal largestFifthServedPercent) {}

    public record Arrivals(
            long ordersPerFifth,
            @Nullable BigDecimal earliestFifthServedPercent,
            @Nullable BigDecimal latestFifthServedPercent) {}

    /** The nodes whose flow exceeded a limit in any slot. */
    public record Overloads(int nodeCount, int unmanagedNodeCount, Map<String, List<String>> nodeIdsByCause) {}

    /** The input rows that no market decided. */
    public record SkippedRows(long rowCount, List<String> examples) {}

    /**
     * The totals of settlement.csv.
     *
     * @param congestionRentGbp the sum of the three amounts that follow it
     * @param rentPercentOfCharges counts the network rent only
     */
    public record Accounts(
            BigDecimal chargedGbp,
            BigDecimal paidToDevicesGbp,
            BigDecimal paidToSupplyGbp,
            BigDecimal congestionRentGbp,
            BigDecimal networkRentGbp,
            BigDecimal releaseMarginGbp,
            BigDecimal supplySpreadGbp,
            @Nullable BigDecimal supplyCostPerMwh,
            @Nullable BigDecimal rentPercentOfCharges,
            @Nullable BigDecimal releaseMarginPercentOfCharges,
            @Nullable BigDecimal supplySpreadPercentOfCharges) {}

    public record Commands(
            long commandCount,
            Map<String, Long> refusalCounts,
            @Nullable BigDecimal energyFilledAtCommandPercent,
            @Nullable BigDecimal ordersFilledOnPlacementPercent) {}

    public record Curtailment(
            long eventCount, long energyWh, @Nullable BigDecimal percentOfFilled) {}

    public Map<String, Level> selectLevels(Side side) {
        return side == Side.BUY ? levels : sellLevels;
    }
}
