package org.gridmarket.shard.clock;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

/**
 * How a cluster's market time runs. It is fixed at creation and equal on every node.
 *
 * @param simulated false if market time is UTC; true if it begins at {@code startMillis} and halts while the whole
 *     cluster is stopped
 * @param speed market milliseconds per real millisecond
 */
public record ClockDefinition(boolean simulated, long startMillis, double speed) {
    public static final ClockDefinition UTC = new ClockDefinition(false, 0, 1);
    public static final double MAX_SPEED = 100_000;

    public ClockDefinition {
        InputBounds.checkTime("clock start", startMillis);
        if (!(speed > 0 && speed <= MAX_SPEED)) {
            throw new InvalidInputException("clock speed " + speed + " is not above 0 and at most " + MAX_SPEED);
        }
        if (!simulated && speed != 1) {
            throw new InvalidInputException("clock speed " + speed + " needs a simulated clock");
        }
    }
}
