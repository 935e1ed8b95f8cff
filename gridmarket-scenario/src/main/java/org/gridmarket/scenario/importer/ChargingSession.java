package org.gridmarket.scenario.importer;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.gridmarket.core.Units;

/** One stay of a vehicle at a charger. */
public record ChargingSession(String ownerId, long startMillis, long endMillis, long energyWh) {
    /** An order would otherwise wait for slots beyond the market's horizon. */
    static final long MAX_STAY_MILLIS = Duration.ofHours(24).toMillis();

    /** Returns this stay at the same local time on {@code date}, with an owner of its own for each original day. */
    public ChargingSession moveToDate(LocalDate date, ZoneId zone) {
        ZonedDateTime start = Instant.ofEpochMilli(startMillis).atZone(zone);
        long shiftMillis = start.with(date).toInstant().toEpochMilli() - startMillis;
        return new ChargingSession(
                ownerId + "_" + start.toLocalDate(), startMillis + shiftMillis, endMillis + shiftMillis, energyWh);
    }

    /** Returns {@code chargerWatts}, or more if the session's energy proves that the charger is faster. */
    long computePowerWatts(long chargerWatts) {
        return Math.max(
                chargerWatts,
                Units.computePowerWatts(energyWh, Math.min(endMillis - startMillis, MAX_STAY_MILLIS) / 1000));
    }
}
