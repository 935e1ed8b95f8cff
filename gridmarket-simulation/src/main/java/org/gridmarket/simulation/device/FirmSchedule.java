package org.gridmarket.simulation.device;

import java.util.Arrays;

/** A device's scheduled net import as a step function of time, consumed from the front. */
final class FirmSchedule {
    private static final long[] NO_STEPS = {};

    /** Each step is an epoch second in the high 32 bits and a change of power in the low 32 bits, in time order. */
    private long[] steps = NO_STEPS;

    private int watts;

    void addChange(long startMillis, long endMillis, int changeWatts) {
        addStep(startMillis / 1000, changeWatts);
        addStep(endMillis / 1000, -changeWatts);
    }

    /** Discards the steps up to {@code timeMillis}, and returns the power from then until {@link #getNextStepMillis}. */
    int advanceTo(long timeMillis) {
        int count = 0;
        while (count < steps.length && getSecond(count) * 1000 <= timeMillis) {
            watts += (int) steps[count++];
        }
        if (count > 0) {
            steps = count == steps.length ? NO_STEPS : Arrays.copyOfRange(steps, count, steps.length);
        }
        return watts;
    }

    long getNextStepMillis() {
        return steps.length == 0 ? Long.MAX_VALUE : getSecond(0) * 1000;
    }

    private void addStep(long second, int changeWatts) {
        int index = 0;
        while (index < steps.length && getSecond(index) < second) {
            index++;
        }
        int replacedCount = index < steps.length && getSecond(index) == second ? 1 : 0;
        int totalWatts = replacedCount == 0 ? changeWatts : changeWatts + (int) steps[index];
        int insertedCount = totalWatts == 0 ? 0 : 1;
        long[] newSteps = Arrays.copyOf(steps, steps.length - replacedCount + insertedCount);
        System.arraycopy(
                steps, index + replacedCount, newSteps, index + insertedCount, steps.length - index - replacedCount);
        if (insertedCount > 0) {
            newSteps[index] = (second << 32) | Integer.toUnsignedLong(totalWatts);
        }
        steps = newSteps;
    }

    private long getSecond(int index) {
        return steps[index] >>> 32;
    }
}
