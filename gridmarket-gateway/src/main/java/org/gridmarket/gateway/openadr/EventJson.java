package org.gridmarket.gateway.openadr;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/**
 * A feeder's prices or a device's schedule. An event keeps its id, and its intervals move with the horizon. Where events
 * overlap, a client may keep only that of the highest priority, so a device's event outranks and repeats its prices.
 */
record EventJson(
        @JsonUnwrapped Metadata metadata,
        String programID,
        String eventName,
        int priority,
        List<String> targets,
        List<PayloadDescriptor> payloadDescriptors,
        List<Interval> intervals) {
    private static final int DEVICE_PRIORITY = 0;
    private static final int FEEDER_PRIORITY = 1;

    private static final PayloadDescriptor PRICE = new PayloadDescriptor("PRICE", "KWH", "GBP");
    private static final PayloadDescriptor EXPORT_PRICE = new PayloadDescriptor("EXPORT_PRICE", "KWH", "GBP");

    /** The consumption that a resource must have. It is negative for export, for which OpenADR has no setpoint of its own. */
    private static final PayloadDescriptor SETPOINT = new PayloadDescriptor("DISPATCH_SETPOINT", "KW", null);

    static final List<PayloadDescriptor> ALL_PAYLOAD_DESCRIPTORS = List.of(PRICE, EXPORT_PRICE, SETPOINT);

    record PayloadDescriptor(
            String objectType,
            String payloadType,
            String units,
            @Nullable String currency) {
        PayloadDescriptor(String payloadType, String units, @Nullable String currency) {
            this("EVENT_PAYLOAD_DESCRIPTOR", payloadType, units, currency);
        }

        ValuesMap createPayload(BigDecimal value) {
            return ValuesMap.of(payloadType, value);
        }
    }

    record IntervalPeriod(Instant start, String duration) {}

    record Interval(int id, IntervalPeriod intervalPeriod, List<ValuesMap> payloads) {
        static Interval of(int id, long startMillis, long durationMillis, List<ValuesMap> payloads) {
            String duration = Duration.ofMillis(durationMillis).toString();
            return new Interval(id, new IntervalPeriod(Instant.ofEpochMilli(startMillis), duration), payloads);
        }
    }

    /** Returns an event with an interval for each open slot. */
    static EventJson ofQuote(Quote quote, MarketParameters parameters, long nowMillis) {
        List<Interval> intervals = new ArrayList<>();
        for (Quote.SlotPrice slot : quote.slots()) {
            intervals.add(Interval.of(
                    intervals.size(), slot.startMillis(), parameters.getSlotMillis(), createPricePayloads(slot)));
        }
        return create(
                ObjectIds.formatFeederTarget(quote.marketId()),
                "Prices of " + quote.marketId(),
                FEEDER_PRIORITY,
                List.of(PRICE, EXPORT_PRICE),
                intervals,
                nowMillis);
    }

    /** Returns an event whose intervals cover the horizon without a gap, so the setpoint is 0 outside the fills. */
    static EventJson ofSchedule(DeviceDetail detail, Quote quote, MarketParameters parameters, long nowMillis) {
        long startMillis = nowMillis - nowMillis % 1000;
        long endMillis = startMillis + TimeUnit.HOURS.toMillis(parameters.get(Parameter.HORIZON_HOURS));
        NavigableMap<Long, Long> powerSteps = computePowerSteps(detail, startMillis);
        NavigableMap<Long, List<ValuesMap>> priceSteps = computePriceSteps(quote, parameters);
        priceSteps.keySet().forEach(millis -> powerSteps.putIfAbsent(millis, 0L));
        List<Interval> intervals = new ArrayList<>();
        long importWatts = 0;
        while (startMillis < endMillis) {
            importWatts += powerSteps.getOrDefault(startMillis, 0L);
            long nextMillis = Objects.requireNonNullElse(powerSteps.higherKey(startMillis), endMillis);
            List<ValuesMap> payloads = new ArrayList<>();
            payloads.add(SETPOINT.createPayload(Units.toKilo(importWatts)));
            payloads.addAll(
                    Objects.requireNonNull(priceSteps.floorEntry(startMillis)).getValue());
            intervals.add(Interval.of(intervals.size(), startMillis, nextMillis - startMillis, payloads));
            startMillis = nextMillis;
        }
        return create(
                ObjectIds.formatResourceId(detail.device()),
                "Schedule of " + detail.device().id(),
                DEVICE_PRIORITY,
                List.of(SETPOINT, PRICE, EXPORT_PRICE),
                intervals,
                nowMillis);
    }

    private static List<ValuesMap> createPricePayloads(Quote.SlotPrice slot) {
        BigDecimal poundsPerKwh = Units.toPoundsPerMwh(slot.price()).movePointLeft(3);
        return List.of(PRICE.createPayload(poundsPerKwh), EXPORT_PRICE.createPayload(poundsPerKwh));
    }

    /** Returns the price payloads by the time from which they apply. There are none outside the open slots. */
    private static NavigableMap<Long, List<ValuesMap>> computePriceSteps(Quote quote, MarketParameters parameters) {
        NavigableMap<Long, List<ValuesMap>> steps = new TreeMap<>(Map.of(Long.MIN_VALUE, List.of()));
        for (Quote.SlotPrice slot : quote.slots()) {
            steps.put(slot.startMillis(), createPricePayloads(slot));
            steps.put(slot.startMillis() + parameters.getSlotMillis(), List.of());
        }
        return steps;
    }

    /** Returns each change in net import, in watts, by time. Changes before {@code startMillis} count at that time. */
    private static NavigableMap<Long, Long> computePowerSteps(DeviceDetail detail, long startMillis) {
        NavigableMap<Long, Long> steps = new TreeMap<>();
        List<DeviceDetail.Fill> fills = new ArrayList<>(detail.trimmedFills());
        detail.orders().forEach(order -> fills.addAll(order.schedule()));
        for (DeviceDetail.Fill fill : fills) {
            steps.merge(Math.max(startMillis, fill.startMillis()), (long) fill.powerWatts(), Long::sum);
            steps.merge(Math.max(startMillis, fill.endMillis()), (long) -fill.powerWatts(), Long::sum);
        }
        steps.values().removeIf(watts -> watts == 0);
        return steps;
    }

    private static EventJson create(
            String target,
            String name,
            int priority,
            List<PayloadDescriptor> descriptors,
            List<Interval> intervals,
            long nowMillis) {
        Metadata metadata =
                new Metadata(ObjectIds.formatEventId(target), "EVENT", Instant.EPOCH, Instant.ofEpochMilli(nowMillis));
        return new EventJson(metadata, ObjectIds.PROGRAM_ID, name, priority, List.of(target), descriptors, intervals);
    }
}
