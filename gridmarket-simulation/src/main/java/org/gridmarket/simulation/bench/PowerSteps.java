package org.gridmarket.simulation.bench;

import java.util.Arrays;

/** A step function of power over time, stored as its changes in time order. It suits the few steps of one order. */
final class PowerSteps {
    private static final long HOUR_MILLIS = 3_600_000;

    /** Pairs of an instant in milliseconds from the benchmark's start and the change in watts at that instant. */
    private int[] steps = new int[12];

    private int length;

    void add(long startMillis, long endMillis, int watts) {
        addStep(toOffset(startMillis), watts);
        addStep(toOffset(endMillis), -watts);
    }

    void addAll(PowerSteps other) {
        for (int index = 0; index < other.length; index += 2) {
            addStep(other.steps[index], other.steps[index + 1]);
        }
    }

    /** Returns whether the power stays in {@code [minWatts, maxWatts]} at all times after {@code fromMillis}. */
    boolean isWithin(long minWatts, long maxWatts, long fromMillis) {
        int fromOffset = toOffset(fromMillis);
        long watts = 0;
        for (int index = length - 2; index >= 0 && steps[index] > fromOffset; index -= 2) {
            watts -= steps[index + 1];
            if (watts < minWatts || watts > maxWatts) {
                return false;
            }
        }
        return true;
    }

    /** Returns the magnitude of the energy in {@code [fromMillis, toMillis)}. Each step is rounded up. */
    long sumEnergyWh(long fromMillis, long toMillis) {
        long watts = 0;
        long energyWh = 0;
        for (int index = 0; index + 2 < length; index += 2) {
            watts += steps[index + 1];
            long startMillis = Math.max(fromMillis, BenchScenario.START_MILLIS + steps[index]);
            long endMillis = Math.min(toMillis, BenchScenario.START_MILLIS + steps[index + 2]);
            long wattMillis = Math.abs(watts) * Math.max(0, endMillis - startMillis);
            energyWh += wattMillis == 0 ? 0 : 1 + wattMillis / HOUR_MILLIS;
        }
        return energyWh;
    }

    private void addStep(int offset, int watts) {
        int index = 0;
        while (index < length && steps[index] < offset) {
            index += 2;
        }
        if (index == length || steps[index] != offset) {
            if (length == steps.length) {
                steps = Arrays.copyOf(steps, 2 * length);
            }
            System.arraycopy(steps, index, steps, index + 2, length - index);
            steps[index] = offset;
            steps[index + 1] = 0;
            length += 2;
        }
        steps[index + 1] += watts;
        if (steps[index + 1] == 0) {
            length -= 2;
            System.arraycopy(steps, index + 2, steps, index, length - index);
        }
    }

    private static int toOffset(long millis) {
        return Math.toIntExact(millis - BenchScenario.START_MILLIS);
    }
}
