package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.Units;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.protocol.v1.DeviceStatement;

/** A home's statement for a period, from those of its devices. */
final class Statement {
    private final String homeId;
    private final List<Line> lines = new ArrayList<>();

    /** The net result of one order. Energy is positive for import, and the amount is positive when the home pays. */
    record Line(
            String deviceId,
            String orderId,
            Instant start,
            Instant end,
            BigDecimal energyKwh,
            BigDecimal curtailedKwh,
            BigDecimal amountGbp,
            BigDecimal releaseMarginGbp) {
        static Line of(String deviceId, DeviceStatement.Line line) {
            return new Line(
                    deviceId,
                    line.getOrderId(),
                    Instant.ofEpochMilli(line.getStartMillis()),
                    Instant.ofEpochMilli(line.getEndMillis()),
                    Units.toKilo(line.getEnergyWh()),
                    Units.toKilo(line.getCurtailedWh()),
                    Units.toPounds(line.getAmount()),
                    Units.toPounds(line.getReleaseMargin()));
        }
    }

    record Summary(
            String homeId, BigDecimal energyKwh, BigDecimal amountGbp, BigDecimal releaseMarginGbp, List<Line> lines) {}

    /** Throws if the period starts before the retention of any device's statement. */
    Statement(String homeId, Period period, Map<String, DeviceStatement> statementsByDeviceId) {
        long completeFromMillis = statementsByDeviceId.values().stream()
                .mapToLong(DeviceStatement::getCompleteFromMillis)
                .max()
                .orElse(0);
        if (period.fromMillis() < completeFromMillis) {
            Instant completeFrom = Instant.ofEpochMilli(completeFromMillis);
            throw HttpException.expired("the earlier statements of home '" + homeId
                            + "' are no longer retained, so 'from' must be " + completeFrom + " or later")
                    .withDetail("earliestFrom", completeFrom);
        }
        this.homeId = homeId;
        statementsByDeviceId.forEach(
                (deviceId, statement) -> statement.getLinesList().forEach(line -> lines.add(Line.of(deviceId, line))));
    }

    Summary summarize() {
        return new Summary(
                homeId,
                lines.stream().map(Line::energyKwh).reduce(Units.toKilo(0), BigDecimal::add),
                lines.stream().map(Line::amountGbp).reduce(Units.toPounds(0), BigDecimal::add),
                lines.stream().map(Line::releaseMarginGbp).reduce(Units.toPounds(0), BigDecimal::add),
                lines);
    }

    String formatCsv() {
        StringBuilder text = new StringBuilder(
                "home_id,device_id,order_id,start,end,energy_kwh,curtailed_kwh,amount_gbp,release_margin_gbp\n");
        for (Line line : lines) {
            text.append(Csv.formatRow(
                    homeId,
                    line.deviceId,
                    line.orderId,
                    line.start,
                    line.end,
                    line.energyKwh,
                    line.curtailedKwh,
                    line.amountGbp,
                    line.releaseMarginGbp));
        }
        return text.toString();
    }
}
