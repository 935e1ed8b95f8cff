package org.gridmarket.scenario.generator;

import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTerms;

/**
 * The demand under a node, reduced to what is needed to find the limit that causes a given shortage.
 *
 * <p>Scheduling under one limit is a maximum flow from orders to slots. By the max-flow min-cut theorem, the unserved
 * energy is the largest excess, over all sets of slots, of the energy that cannot move out of the set over the set's
 * headroom. Demand has one daily peak, so a few intervals of each day stand in for all sets.
 */
final class SubtreeDemand {
    private record Interval(double startHour, double endHour) {}

    private static final List<Interval> IMPORT_INTERVALS =
            combineHours(new double[] {15, 16, 17, 18, 19, 20.5, 22, 23}, new double[] {22.5, 30, 31, 31.5, 32, 33});
    private static final List<Interval> EXPORT_INTERVALS =
            combineHours(new double[] {9, 9.5, 10, 10.5, 11}, new double[] {14.5, 15, 15.5, 16, 16.5});

    /** Base load alone never reaches a generated limit. */
    private static final double MIN_LIMIT_TO_BASE_RATIO = 1.02;

    private static final int BISECTION_STEPS = 40;

    private final ScenarioCalendar calendar;
    private final Direction direction;
    private final List<Interval> intervals;
    private final long[] baseLoadWatts;
    private final long[] ratingWatts = new long[Direction.BOTH.size()];

    /** By day and interval: the energy that must flow inside it, less what the opposite side can offset there. */
    private final long[] inflexibleWh;

    private long requestedWh;

    SubtreeDemand(ScenarioCalendar calendar, Direction direction) {
        this.calendar = calendar;
        this.direction = direction;
        intervals = direction == Direction.IMPORT ? IMPORT_INTERVALS : EXPORT_INTERVALS;
        baseLoadWatts = new long[calendar.getPeriodIndex(calendar.getEndMillis())];
        inflexibleWh = new long[calendar.getDayCount() * intervals.size()];
    }

    void addBaseLoad(BaseLoad load) {
        baseLoadWatts[calendar.getPeriodIndex(load.startMillis())] += load.watts();
    }

    void addRatings(Device device) {
        ratingWatts[Direction.IMPORT.getIndex()] += device.maxImportWatts();
        ratingWatts[Direction.EXPORT.getIndex()] += device.maxExportWatts();
    }

    void addRequest(Request request) {
        if (request.isCancelled()) {
            return;
        }
        OrderTerms terms = request.terms();
        boolean isRelief = terms.side().getDirection() != direction;
        requestedWh += isRelief ? 0 : terms.energyWh();
        long startMillis = Math.max(request.timeMillis(), terms.earliestStartMillis());
        for (int index = 0; index < intervals.size(); index++) {
            Interval interval = intervals.get(index);
            long insideMillis = Math.max(
                    0,
                    Math.min(terms.deadlineMillis(), calendar.toMillis(request.dayIndex(), interval.endHour()))
                            - Math.max(startMillis, calendar.toMillis(request.dayIndex(), interval.startHour())));
            long usableMillis = isRelief ? insideMillis : terms.deadlineMillis() - startMillis - insideMillis;
            long movableWh =
                    Math.min(terms.energyWh(), Units.computeEnergyWh(terms.maxPowerWatts(), usableMillis / 1000));
            inflexibleWh[request.dayIndex() * intervals.size() + index] +=
                    (isRelief ? 0 : terms.energyWh()) - movableWh;
        }
    }

    void addChild(SubtreeDemand child) {
        Arrays.setAll(baseLoadWatts, index -> baseLoadWatts[index] + child.baseLoadWatts[index]);
        Arrays.setAll(ratingWatts, index -> ratingWatts[index] + child.ratingWatts[index]);
        Arrays.setAll(inflexibleWh, index -> inflexibleWh[index] + child.inflexibleWh[index]);
        requestedWh += child.requestedWh;
    }

    /** Returns a limit that admits every device at full power on top of the peak base load. */
    double computeAmpleLimitWatts(Direction limitDirection) {
        return computeMinLimitWatts(limitDirection) + ratingWatts[limitDirection.getIndex()];
    }

    /** Returns the lowest limit at which at most {@code shortage}, a fraction, of the requested energy is unserved. */
    double findLimitWatts(double shortage) {
        double low = computeMinLimitWatts(direction);
        double high = computeAmpleLimitWatts(direction);
        for (int step = 0; step < BISECTION_STEPS && high - low > 1; step++) {
            double middle = (low + high) / 2;
            if (computeUnservedWh(middle) > shortage * requestedWh) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }

    private double computeMinLimitWatts(Direction limitDirection) {
        long peakWatts = Arrays.stream(baseLoadWatts)
                .map(watts -> watts * limitDirection.getSign())
                .reduce(0, Math::max);
        return MIN_LIMIT_TO_BASE_RATIO * peakWatts;
    }

    private double computeUnservedWh(double limitWatts) {
        double unservedWh = 0;
        for (int dayIndex = 0; dayIndex < calendar.getDayCount(); dayIndex++) {
            double largestExcessWh = 0;
            for (int index = 0; index < intervals.size(); index++) {
                double headroomWh = computeHeadroomWh(limitWatts, dayIndex, intervals.get(index));
                largestExcessWh =
                        Math.max(largestExcessWh, inflexibleWh[dayIndex * intervals.size() + index] - headroomWh);
            }
            unservedWh += largestExcessWh;
        }
        return unservedWh;
    }

    private double computeHeadroomWh(double limitWatts, int dayIndex, Interval interval) {
        int startIndex = calendar.getPeriodIndex(calendar.toMillis(dayIndex, interval.startHour()));
        int endIndex = calendar.getPeriodIndex(calendar.toMillis(dayIndex, interval.endHour()));
        double headroomWatts = 0;
        for (int index = startIndex; index < endIndex; index++) {
            headroomWatts += limitWatts - (double) (direction.getSign() * baseLoadWatts[index]);
        }
        return headroomWatts * BaseLoad.PERIOD_MILLIS / ScenarioCalendar.HOUR_MILLIS;
    }

    private static List<Interval> combineHours(double[] startHours, double[] endHours) {
        return Arrays.stream(startHours)
                .boxed()
                .flatMap(start ->
                        Arrays.stream(endHours).filter(end -> end > start).mapToObj(end -> new Interval(start, end)))
                .toList();
    }
}
