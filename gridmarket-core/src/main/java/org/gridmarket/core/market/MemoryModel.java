package org.gridmarket.core.market;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Supply;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that markets take. Books and devices are measured; journal/bugs/bug-43-heap-exhaustion.md calibrates the rest. */
public final class MemoryModel {
    /** A device with ids of ordinary length and one order, for planning. */
    public static final long TRADING_DEVICE_BYTES = 300;

    /** A fill and its share of the spare capacity of the schedules. */
    static final long FILL_BYTES = 20;

    /** An order's row and id, with their share of the spare capacity. */
    private static final long ORDER_BYTES = 150;

    /** Five arrays in the market and three in its parent, while the forecast is pending. */
    private static final long FORECAST_PERIOD_BYTES = 64;

    /** An entry and its two steps, in the requested and in the effective schedule. After a restore those share no object. */
    public static final long SCHEDULED_LIMIT_BYTES = 600;

    /** A price and an edge at both ends of a market's link. Each has its own copy in a message or a snapshot, and after reading one. */
    private static final long CURVE_TRANCHE_BYTES = 16;

    /** The period that a forecast or supply may cover while memory is scarce, since a market sells nothing in a gap. */
    private static final Duration UNCONDITIONAL_FORECAST_LEAD = Duration.ofDays(7);

    private static final long MARKET_BYTES = 7400;
    private static final long CHILD_BYTES = 5000;
    private static final int MAX_PACKED_SLOT_SECONDS = 300;
    private static final SlotBytes SLOT_BYTES = new SlotBytes(644, 331);
    private static final SlotBytes PACKED_SLOT_BYTES = new SlotBytes(381, 68);

    /** The shard's index, the order index and the policy's account. */
    private static final long DEVICE_INDEX_BYTES = 95;

    /** The shard's index alone. */
    private static final long ARCHIVED_DEVICE_INDEX_BYTES = 24;

    private record SlotBytes(long perMarket, long perChild) {}

    private MemoryModel() {}

    /** Returns the memory of a market without devices. */
    public static long estimateMarketBytes(MarketParameters parameters, int childCount) {
        long slotSeconds = parameters.getSlotMillis() / 1000;
        long slotCount = countSlots(parameters);
        SlotBytes slotBytes = slotSeconds <= MAX_PACKED_SLOT_SECONDS ? PACKED_SLOT_BYTES : SLOT_BYTES;
        return MARKET_BYTES
                + slotCount * slotBytes.perMarket
                + childCount * (CHILD_BYTES + slotCount * slotBytes.perChild);
    }

    /** Returns the memory that one tranche in each slot of the horizon takes in each market below its root. */
    public static long estimateTrancheBytes(MarketParameters parameters) {
        return CURVE_TRANCHE_BYTES * countSlots(parameters);
    }

    /** Returns the most that one order can reserve. */
    public static long estimateMaxOrderBytes(MarketParameters parameters) {
        return ORDER_BYTES + FILL_BYTES * countSlots(parameters);
    }

    public static long countSlots(MarketParameters parameters) {
        return 1000L * Units.SECONDS_PER_HOUR * parameters.get(Parameter.HORIZON_HOURS) / parameters.getSlotMillis()
                + 1;
    }

    public static boolean isBeyondNextWeek(long millis, long nowMillis) {
        return millis > nowMillis + UNCONDITIONAL_FORECAST_LEAD.toMillis();
    }

    /** Returns the memory that {@code loads} take in a new market beyond the next week. */
    public static long estimateForecastBytes(List<BaseLoad> loads, long nowMillis) {
        return estimateForecastGrowthBytes(null, loads, nowMillis);
    }

    /** Returns the memory of a new market, of devices without a row, or of base load or supply beyond the next week. */
    static long estimateAddedBytes(ShardContext context, MarketRegistry markets, Operation operation) {
        Market market = operation instanceof Operation.OnMarket change ? markets.find(change.marketId()) : null;
        long nowMillis = context.clock.getMarketMillis();
        if (operation instanceof Operation.AddMarket addition && market == null) {
            return estimateMarketBytes(
                    context.rules.getParameters(), addition.childIds().size());
        }
        if (operation instanceof Operation.EnrolDevices enrolment) {
            return TRADING_DEVICE_BYTES
                    * enrolment.devices().stream()
                            .filter(device ->
                                    !DeviceIndex.hasRow(markets.getDeviceIndex().find(device.id())))
                            .count();
        }
        if (operation instanceof Operation.PublishSupply supply) {
            return estimateSupplyGrowthBytes(
                    market, supply.slots().stream().filter(slot -> isBeyondNextWeek(slot.startMillis(), nowMillis)));
        }
        return operation instanceof Operation.SetBaseLoad forecast
                ? estimateForecastGrowthBytes(market, forecast.loads(), nowMillis)
                : 0;
    }

    static long estimateSupplyGrowthBytes(@Nullable Market market, Stream<SlotSupply> slots) {
        return slots.mapToLong(slot -> market == null
                        ? Supply.estimateBytes(slot.tranches())
                        : Math.max(0, market.getSupply().estimateGrowthBytes(slot)))
                .sum();
    }

    /** Returns the memory of the stored supply and limits, in constant time. */
    static long estimateScheduleBytes(Market market) {
        return market.getSupply().getAllocatedBytes()
                + SCHEDULED_LIMIT_BYTES
                        * market.getAllowanceState().getCapacity().getScheduledLimitCount();
    }

    /** Returns the memory that {@code loads} add beyond the stored forecast of {@code market} and the next week. */
    private static long estimateForecastGrowthBytes(@Nullable Market market, List<BaseLoad> loads, long nowMillis) {
        long storedEndMillis = market == null
                ? 0
                : market.getAllowanceState().getLink().getOutgoingForecast().getEndMillis();
        long oldEndMillis = Math.max(storedEndMillis, nowMillis + UNCONDITIONAL_FORECAST_LEAD.toMillis());
        long endMillis = loads.stream()
                .mapToLong(load -> load.startMillis() + BaseLoad.PERIOD_MILLIS)
                .reduce(oldEndMillis, Math::max);
        return (endMillis - oldEndMillis) / BaseLoad.PERIOD_MILLIS * FORECAST_PERIOD_BYTES;
    }

    /** See {@link ShardQueries#visitOrderBytes}. */
    static int visitOrderBytes(
            Feeder feeder, @Nullable UnaryOperator<String> ownerFinder, ObjLongConsumer<String> visitor) {
        feeder.getQueries()
                .visitOrderCounts(
                        ownerFinder,
                        (owner, orderCount, fillCount) ->
                                visitor.accept(owner, ORDER_BYTES * orderCount + FILL_BYTES * fillCount));
        return feeder.getDevices().getRowCount();
    }

    /** Includes the fills that queued orders have yet to receive. */
    static long estimateBytes(MarketParameters parameters, Market market) {
        long forecastBytes = market.getAllowanceState().getLink().estimateForecastBytes()
                + CURVE_TRANCHE_BYTES
                        * market.getAllowanceState().getLink().getCurves().getTrancheCount()
                + estimateScheduleBytes(market)
                + market.getOperatorState().getAllocatedBytes();
        if (!(market.getAllocator() instanceof Feeder feeder)) {
            List<String> childIds = market.listChildIds();
            return estimateMarketBytes(parameters, childIds.size())
                    + forecastBytes
                    + childIds.stream()
                            .mapToLong(id ->
                                    Objects.requireNonNull(market.findLink(id)).estimateForecastBytes())
                            .sum();
        }
        DeviceTable devices = feeder.getDevices();
        return (market.isDetached()
                        ? MARKET_BYTES + Market.DETACHED_SLOT_COUNT * SLOT_BYTES.perMarket
                        : estimateMarketBytes(parameters, 0))
                + feeder.getQueries().estimateBookBytes()
                + FILL_BYTES * feeder.getQueries().estimateFutureFillCount()
                + forecastBytes
                + devices.getAllocatedBytes()
                + DEVICE_INDEX_BYTES * devices.getRowCount()
                + feeder.getArchive().getAllocatedBytes()
                + ARCHIVED_DEVICE_INDEX_BYTES * feeder.getArchive().getCount();
    }
}
