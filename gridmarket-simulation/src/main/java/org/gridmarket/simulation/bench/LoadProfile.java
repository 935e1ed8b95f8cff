package org.gridmarket.simulation.bench;

import java.util.List;
import org.gridmarket.core.InputBounds;

/**
 * The offered rate of the whole benchmark, second by second: a warm-up, then the measured period.
 *
 * @param rates commands per second, in steps that divide the measured period equally
 * @param herdStartSeconds when the herd begins, from the start of the measured period
 * @param herdSeconds how long the rate is {@code herdFactor} times higher; 0 for no herd
 */
public record LoadProfile(
        int warmUpRate,
        List<Integer> rates,
        int warmUpSeconds,
        int durationSeconds,
        int herdFactor,
        int herdStartSeconds,
        int herdSeconds) {
    /** The warm-up and the measured period together must end before the first orders' deadlines. */
    private static final int MAX_PERIOD_SECONDS = 5400;

    private static final int MAX_RATE = 100_000_000;

    public LoadProfile {
        rates.forEach(rate -> InputBounds.checkRange("rate", rate, 1, MAX_RATE));
        InputBounds.checkRange("warm-up rate", warmUpRate, 1, MAX_RATE);
        InputBounds.checkRange("warm-up seconds", warmUpSeconds, 0, MAX_PERIOD_SECONDS);
        InputBounds.checkRange("duration seconds", durationSeconds, 1, MAX_PERIOD_SECONDS);
        InputBounds.checkRange("number of rates", rates.size(), 1, durationSeconds);
        InputBounds.checkRange("herd factor", herdFactor, 1, 1000);
        InputBounds.checkRange("herd seconds", herdSeconds, 0, durationSeconds);
        InputBounds.checkRange("herd start seconds", herdStartSeconds, 0, durationSeconds - herdSeconds);
    }

    public LoadProfile(
            int rate, int warmUpSeconds, int durationSeconds, int herdFactor, int herdStartSeconds, int herdSeconds) {
        this(rate, List.of(rate), warmUpSeconds, durationSeconds, herdFactor, herdStartSeconds, herdSeconds);
    }

    int computeTotalSeconds() {
        return warmUpSeconds + durationSeconds;
    }

    /** Returns the first second of a step, counted from the start of the warm-up. It is the previous step's end. */
    int computeStepStartSecond(int stepIndex) {
        return warmUpSeconds + (stepIndex * durationSeconds + rates.size() - 1) / rates.size();
    }

    /** Returns the rate in {@code second}, counted from the start of the warm-up. */
    long computeRate(int second) {
        if (second < warmUpSeconds) {
            return warmUpRate;
        }
        long rate = rates.get((second - warmUpSeconds) * rates.size() / durationSeconds);
        return isHerd(second) ? rate * herdFactor : rate;
    }

    boolean isHerd(int second) {
        int secondOfHerd = second - warmUpSeconds - herdStartSeconds;
        return secondOfHerd >= 0 && secondOfHerd < herdSeconds;
    }
}
