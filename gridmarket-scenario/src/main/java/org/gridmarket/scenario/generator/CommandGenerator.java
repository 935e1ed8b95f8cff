package org.gridmarket.scenario.generator;

import java.util.Arrays;
import java.util.function.Consumer;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.scenario.OrderRow;

/** Turns a request into commands: a place, amendments that end at the request's terms, and perhaps a cancel. */
final class CommandGenerator {
    /** The local hour of the price cut in {@link ScenarioKind#HERDING}. */
    static final int HERD_HOUR = 20;

    private static final long HERD_DURATION_MILLIS = 10_000;

    /** Yields about five commands per device and day. */
    private static final double MEAN_AMENDMENT_COUNT = 3.1;

    private static final long AMENDMENT_PERIOD_MILLIS = 3 * ScenarioCalendar.HOUR_MILLIS;
    private static final long MAX_CANCEL_DELAY_MILLIS = 10 * ScenarioCalendar.MINUTE_MILLIS;
    private static final double DEADLINE_CHANGE_PROBABILITY = 0.3;

    private final GeneratorOptions options;
    private final ScenarioCalendar calendar;
    private final Consumer<OrderRow> action;

    CommandGenerator(GeneratorOptions options, ScenarioCalendar calendar, Consumer<OrderRow> action) {
        this.options = options;
        this.calendar = calendar;
        this.action = action;
    }

    /** Emits the home's commands. Those of one order are in time order. */
    void generateCommands(Home home) {
        RequestGenerator.generateRequests(options, calendar, home, request -> generateOrder(home, request));
    }

    private void generateOrder(Home home, Request request) {
        String deviceId = request.device().id();
        String orderId = "o" + (request.dayIndex() + 1) + "-" + request.number();
        RandomSource random = new RandomSource(options.seed(), orderId, deviceId);
        long[] times = drawRevisionTimes(home, request, random);
        for (int index = 0; index < times.length; index++) {
            OrderTerms terms =
                    index == times.length - 1 ? request.terms() : drawEstimate(request.terms(), times[index], random);
            action.accept(
                    new OrderRow(times[index], index == 0 ? Action.PLACE : Action.AMEND, deviceId, orderId, terms));
        }
        if (request.isCancelled()) {
            long lastMillis = times[times.length - 1];
            long endMillis = Math.min(request.terms().deadlineMillis(), lastMillis + MAX_CANCEL_DELAY_MILLIS);
            action.accept(new OrderRow(random.nextTime(lastMillis, endMillis), Action.CANCEL, deviceId, orderId, null));
        }
    }

    private long[] drawRevisionTimes(Home home, Request request, RandomSource random) {
        long placeMillis = request.timeMillis();
        long latestMillis = request.computeLatestStartMillis();
        long endMillis = placeMillis + Math.min(AMENDMENT_PERIOD_MILLIS, (latestMillis - placeMillis) / 2);
        long herdMillis = calendar.toMillis(request.dayIndex(), HERD_HOUR);
        boolean joinsHerd = options.kind() == ScenarioKind.HERDING
                && placeMillis < herdMillis
                && herdMillis + HERD_DURATION_MILLIS < latestMillis;
        int amendmentCount = (int)
                (MEAN_AMENDMENT_COUNT * home.amendmentFactor() * random.nextUniform(0, 2) + random.nextUniform(0, 1));
        long[] times = new long[1 + amendmentCount + (joinsHerd ? 1 : 0)];
        Arrays.setAll(times, index -> index == 0 ? placeMillis : random.nextTime(placeMillis, endMillis));
        if (joinsHerd) {
            times[1] = random.nextTime(herdMillis, herdMillis + HERD_DURATION_MILLIS);
        }
        Arrays.sort(times);
        return times;
    }

    /** Returns an earlier estimate of {@code terms} that is feasible from {@code timeMillis}. */
    private static OrderTerms drawEstimate(OrderTerms terms, long timeMillis, RandomSource random) {
        long startMillis = Math.max(timeMillis, terms.earliestStartMillis());
        long deadlineMillis = terms.deadlineMillis();
        if (random.nextBoolean(DEADLINE_CHANGE_PROBABILITY)) {
            long advanceMillis = random.nextTime(0, (deadlineMillis - startMillis) / 8);
            deadlineMillis -= advanceMillis - advanceMillis % ScenarioCalendar.MINUTE_MILLIS;
        }
        long energyWh = Request.limitEnergyWh(
                terms.energyWh() * random.nextUniform(0.8, 1.15), terms.maxPowerWatts(), startMillis, deadlineMillis);
        return new OrderTerms(
                terms.side(),
                Math.max(1, energyWh),
                terms.earliestStartMillis(),
                deadlineMillis,
                terms.maxPowerWatts(),
                terms.serviceLevel(),
                terms.limitPrice());
    }
}
