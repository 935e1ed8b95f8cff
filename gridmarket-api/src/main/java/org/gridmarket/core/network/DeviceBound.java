package org.gridmarket.core.network;

import java.math.BigDecimal;
import java.util.Optional;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;

/**
 * The most that the import ratings, and the export ratings, of a feeder's devices may add up to. A node's limit bounds only its net flow, so
 * opposite flows of larger devices could overload a line that is no node of its own.
 */
public record DeviceBound(long importWatts, long exportWatts) {
    public static final long UNBOUNDED = InputBounds.MAX_DEVICES_PER_FEEDER * (long) InputBounds.MAX_DEVICE_WATTS;
    public static final DeviceBound NONE = new DeviceBound(UNBOUNDED, UNBOUNDED);

    public DeviceBound {
        InputBounds.checkPower("device import bound", importWatts, 0, UNBOUNDED);
        InputBounds.checkPower("device export bound", exportWatts, 0, UNBOUNDED);
    }

    public long getWatts(Direction direction) {
        return direction == Direction.IMPORT ? importWatts : exportWatts;
    }

    /** Returns nothing if {@code direction} is unbounded. */
    public Optional<BigDecimal> findKilowatts(Direction direction) {
        return getWatts(direction) == UNBOUNDED ? Optional.empty() : Optional.of(Units.toKilo(getWatts(direction)));
    }

    /** Throws {@link InvalidInputException} if the feeder cannot take this bound, because its devices' ratings add up to {@code totalWatts}. */
    public void checkEnrolledRatings(String feederId, Direction direction, long totalWatts) {
        if (totalWatts > getWatts(direction)) {
            throw new InvalidInputException("feeder '" + feederId + "': the " + formatDirection(direction)
                    + " ratings of its devices add up to " + totalWatts + " W, above the new bound of "
                    + getWatts(direction) + " W; first lower them with 'gridmarket device change'");
        }
    }

    private static String formatDirection(Direction direction) {
        return direction == Direction.IMPORT ? "import" : "export";
    }

    /** Returns the reason for refusing ratings that exceed the bound in {@code direction}. */
    public String describeExcess(Direction direction) {
        return "the " + formatDirection(direction)
                + " ratings of the feeder's devices would exceed its bound of " + getWatts(direction)
                + " W, which protects lines that the network omits; removed devices count, so to replace a device"
                + " in its home, first set the old one's ratings to 0; an operator changes the bound with 'gridmarket rating'";
    }
}
