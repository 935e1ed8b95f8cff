package org.gridmarket.simulation.bench;

import org.gridmarket.core.Limits;

/**
 * The offered rate of the whole benchmark, second by second: a warm-up, then the measured period.
 *
 * @param rate commands per second
 * @param herdStartSeconds when the herd begins, from the start of the measured period
 * @param herdSeconds how long the rate is {@code herdFactor} times higher; 0 for no herd
 */
public record LoadProfile(
        int rate, int warmUpSeconds, int durationSeconds, int herdFactor, int herdStartSeconds, int herdSeconds) {
    /** The warm-up and the measured period together must end before the first orders' deadlines. */
    private static final int MAX_PERIOD_SECONDS = 5400;

    public LoadProfile {
        Limits.checkRange("rate", rate, 1, 100_000_000);
        Limits.checkRange("warm-up seconds", warmUpSeconds, 0, MAX_PERIOD_SECONDS);
        Limits.checkRange("duration seconds", durationSeconds, 1, MAX_PERIOD_SECONDS);
        Limits.checkRange("herd factor", herdFactor, 1, 1000);
        Limits.checkRange("herd seconds", herdSeconds, 0, durationSeconds);
        Limits.checkRange("herd start seconds", herdStartSeconds, 0, durationSeconds - herdSeconds);
    }

    int computeTotalSeconds() {
        return warmUpSeconds + durationSeconds;
    }

    /** Returns the rate in {@code second}, counted from the start of the warm-up. */
    long computeRate(int second) {
        int secondOfHerd = second - warmUpSeconds - herdStartSeconds;
        return secondOfHerd >= 0 && secondOfHerd < herdSeconds ? (long) rate * herdFactor : rate;
    }
}
