package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.gateway.http.HttpException;

/** Sums a home's schedule changes that start in a period, order by order. */
final class Statement {
    /** The longest horizon, plus the slot in which it ends. */
    private static final Duration MAX_LEAD_TIME = Duration.ofHours(Parameter.HORIZON_HOURS.getMaximum() + 1L);

    private final String homeId;
    private final Period period;
    private final List<Line> lines = new ArrayList<>();
    private final Map<OrderKey, Integer> lineIndexes = new HashMap<>();

    /** The net result of one order. Energy is positive for import, and the amount is positive when the home pays. */
    record Line(
            String deviceId,
            String orderId,
            Instant start,
            Instant end,
            BigDecimal energyKwh,
            BigDecimal curtailedKwh,
            BigDecimal amountGbp) {
        Line plus(Line other) {
            return new Line(
                    deviceId,
                    orderId,
                    start.isBefore(other.start) ? start : other.start,
                    end.isAfter(other.end) ? end : other.end,
                    energyKwh.add(other.energyKwh),
                    curtailedKwh.add(other.curtailedKwh),
                    amountGbp.add(other.amountGbp));
        }
    }

    record Summary(String homeId, BigDecimal energyKwh, BigDecimal amountGbp, List<Line> lines) {}

    private record OrderKey(String deviceId, String orderId) {}

    Statement(String homeId, Period period) {
        this.homeId = homeId;
        this.period = period;
    }

    /** Throws unless the period starts after every change that a device's expired events can have made. */
    void checkRetention(String deviceId, long expiredBeforeMillis) {
        Instant completeFrom = Instant.ofEpochMilli(expiredBeforeMillis)
                .truncatedTo(ChronoUnit.HOURS)
                .plus(MAX_LEAD_TIME);
        if (period.fromMillis() < completeFrom.toEpochMilli()) {
            throw HttpException.expired("some events of device '" + deviceId
                            + "' are no longer retained, so 'from' must be " + completeFrom + " or later")
                    .withDetail("earliestFrom", completeFrom);
        }
    }

    /** Adds an event. Each device's events must arrive in sequence. */
    void addEvent(EventJson event) {
        OrderKey key = new OrderKey(event.deviceId(), event.orderId());
        if (event.type() == EventType.ACCEPTED) {
            // A device may reuse the id of a settled order.
            lineIndexes.remove(key);
        }
        for (EventJson.Change change : event.changes()) {
            if (period.contains(change.start())) {
                addChange(key, change);
            }
        }
    }

    Summary summarize() {
        return new Summary(
                homeId,
                lines.stream().map(Line::energyKwh).reduce(Units.toKilo(0), BigDecimal::add),
                lines.stream().map(Line::amountGbp).reduce(Units.toPounds(0), BigDecimal::add),
                lines);
    }

    String formatCsv() {
        StringBuilder text =
                new StringBuilder("home_id,device_id,order_id,start,end,energy_kwh,curtailed_kwh,amount_gbp\n");
        for (Line line : lines) {
            text.append(Csv.formatRow(
                    homeId,
                    line.deviceId,
                    line.orderId,
                    line.start,
                    line.end,
                    line.energyKwh,
                    line.curtailedKwh,
                    line.amountGbp));
        }
        return text.toString();
    }

    private void addChange(OrderKey key, EventJson.Change change) {
        BigDecimal curtailedKwh =
                change.kind() == FillKind.CURTAILMENT ? change.energyKwh().abs() : Units.toKilo(0);
        Line line = new Line(
                key.deviceId,
                key.orderId,
                change.start(),
                change.end(),
                change.energyKwh(),
                curtailedKwh,
                change.amountGbp());
        Integer index = lineIndexes.putIfAbsent(key, lines.size());
        if (index == null) {
            lines.add(line);
        } else {
            lines.set(index, lines.get(index).plus(line));
        }
    }
}
