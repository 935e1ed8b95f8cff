package org.gridmarket.scenario.importer;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.TimelineEntry;
import org.jspecify.annotations.Nullable;

/**
 * Turns a price series into a scenario's supply. Each slot gets one tranche as large as the root's import limit,
 * published 24 to 30 hours ahead or at the scenario's start.
 */
public final class PriceImporter {
    private static final long MIN_LEAD_MILLIS = Duration.ofHours(24).toMillis();
    private static final long PUBLICATION_INTERVAL_MILLIS = Duration.ofHours(6).toMillis();

    /** A scenario that starts at midnight in a nearby time zone does not have its first day on the day before. */
    private static final long MIN_FIRST_DAY_MILLIS = Duration.ofHours(3).toMillis();

    private final PriceSeries prices;
    private final long slotMillis;
    private final long startMillis;
    private final long endMillis;
    private final LocalDate startDate;
    private final LocalDate priceDate;
    private boolean hasRepeatedPrices;

    private PriceImporter(PriceSeries prices, Scenario scenario, @Nullable LocalDate requestedDate) {
        this.prices = prices;
        slotMillis = scenario.getParameters().getSlotMillis();
        LongSummaryStatistics times = collectTimes(scenario);
        startMillis = times.getMin() - times.getMin() % BaseLoad.PERIOD_MILLIS;
        endMillis = times.getMax();
        InputBounds.checkRange(
                "scenario length in days",
                Duration.ofMillis(endMillis - startMillis).toDays(),
                0,
                InputBounds.MAX_FORECAST_DAYS);
        startDate = prices.toLocalTime(startMillis + MIN_FIRST_DAY_MILLIS).toLocalDate();
        priceDate = Objects.requireNonNullElse(
                requestedDate, prices.coversTime(startMillis) ? startDate : prices.getFirstWholeDate());
    }

    /**
     * Returns publications that cover the scenario's orders and base load.
     *
     * @param priceDate the day of the series that falls on the scenario's first day. If null, it is the same day if the
     *     series has it, and the series' first whole day otherwise.
     */
    public static List<TimedOperation> buildSupply(
            PriceSeries prices, Scenario scenario, @Nullable LocalDate priceDate, Consumer<String> notes) {
        PriceImporter importer = new PriceImporter(prices, scenario, priceDate);
        List<TimedOperation> publications = scenario.getNetwork().getRoots().stream()
                .flatMap(importer::buildPublications)
                .sorted(TimelineEntry.BY_TIME)
                .toList();
        List<Long> periodMinutes = prices.listPeriodMinutes();
        if (!periodMinutes.equals(List.of(Duration.ofMillis(importer.slotMillis).toMinutes()))) {
            notes.accept("the file's periods last " + periodMinutes + " minutes, and each slot gets their mean price");
        }
        notes.accept("the scenario's first day, " + importer.startDate + ", has the prices of " + importer.priceDate);
        if (importer.hasRepeatedPrices) {
            notes.accept("the prices do not cover the whole scenario, so they repeat from " + importer.priceDate);
        }
        return publications;
    }

    private static LongSummaryStatistics collectTimes(Scenario scenario) {
        LongSummaryStatistics times = new LongSummaryStatistics();
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            for (BaseLoad load : scenario.getBaseLoad(node.id())) {
                times.accept(load.startMillis());
                times.accept(load.startMillis() + BaseLoad.PERIOD_MILLIS);
            }
        }
        try (Cursor<OrderRow> orders = scenario.openOrders(refusal -> {})) {
            orders.forEachRemaining(row -> {
                times.accept(row.timeMillis());
                if (row.terms() != null) {
                    times.accept(row.terms().deadlineMillis());
                }
            });
        }
        if (times.getCount() == 0
                && scenario.getTimedOperations().stream()
                        .anyMatch(entry -> entry.operation() instanceof Operation.PublishSupply)) {
            times.accept(scenario.getStartMillis());
            times.accept(scenario.getEndMillis());
        }
        if (times.getCount() == 0) {
            throw new InvalidInputException(
                    "the scenario has no orders, base load or supply, so its dates are unknown");
        }
        return times;
    }

    private Stream<TimedOperation> buildPublications(NetworkNode root) {
        Map<Long, List<SlotSupply>> slotsByTime = new TreeMap<>();
        for (long slotStart = startMillis; slotStart < endMillis; slotStart += slotMillis) {
            long timeMillis =
                    Math.max(startMillis, slotStart - slotStart % PUBLICATION_INTERVAL_MILLIS - MIN_LEAD_MILLIS);
            Tranche tranche = new Tranche(findPrice(slotStart), root.importLimitWatts());
            slotsByTime
                    .computeIfAbsent(timeMillis, key -> new ArrayList<>())
                    .add(new SlotSupply(slotStart, List.of(tranche)));
        }
        return slotsByTime.entrySet().stream()
                .map(entry ->
                        new TimedOperation(entry.getKey(), new Operation.PublishSupply(root.id(), entry.getValue())));
    }

    /** Matches by local time of day, so that the evening peak stays in the evening across clock changes. */
    private int findPrice(long slotStartMillis) {
        ZonedDateTime localTime = prices.toLocalTime(slotStartMillis);
        long dayIndex = ChronoUnit.DAYS.between(startDate, localTime.toLocalDate());
        long wholeDayCount = ChronoUnit.DAYS.between(
                priceDate, prices.toLocalTime(prices.getEndMillis()).toLocalDate());
        if (!prices.coversTime(toPriceMillis(localTime, dayIndex)) && wholeDayCount > 0) {
            hasRepeatedPrices = true;
            dayIndex = Math.floorMod(dayIndex, wholeDayCount);
        }
        return prices.computeMeanPrice(toPriceMillis(localTime, dayIndex), slotMillis);
    }

    private long toPriceMillis(ZonedDateTime localTime, long dayIndex) {
        return localTime.with(priceDate.plusDays(dayIndex)).toInstant().toEpochMilli();
    }
}
