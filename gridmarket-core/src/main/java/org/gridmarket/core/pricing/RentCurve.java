package org.gridmarket.core.pricing;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;

/** The eight rent levels that all markets share: zero up to 70% utilisation, then rising with the square of the level. */
public final class RentCurve {
    public static final int TOP_LEVEL = Summary.RENT_LEVEL_COUNT - 1;

    private static final int FREE_UTILISATION_PERMILLE = 700;
    private static final int PRICED_UTILISATION_PERMILLE = IntegerMath.PERMILLE - FREE_UTILISATION_PERMILLE;

    private RentCurve() {}

    /** Returns the {@linkplain #capRent capped} rent of {@code level}. */
    public static int computeRent(AllowanceState allowanceState, int row, int level) {
        if (level == 0) {
            return 0;
        }
        Rules rules = allowanceState.getHorizon().getRules();
        long topRent = rules.get(Parameter.MAX_CURVE_RENT);
        return capRent(
                rules, row, allowanceState.getEnergyPrice(row), topRent * level * level / (TOP_LEVEL * TOP_LEVEL));
    }

    /** Returns {@code rent}, cut so that the price stays inside the operator's caps. */
    public static int capRent(Rules rules, int row, int energyPrice, long rent) {
        int maxRent = Horizon.toDirection(row) == Direction.IMPORT
                ? rules.get(Parameter.PRICE_CAP) - energyPrice
                : energyPrice - rules.get(Parameter.PRICE_FLOOR);
        return (int) IntegerMath.clamp(rent, 0, maxRent);
    }

    /** Returns whether the operator's caps cut any rent at {@code energyPrice}. */
    public static boolean isCapped(Rules rules, long energyPrice) {
        return Math.min(rules.get(Parameter.PRICE_CAP) - energyPrice, energyPrice - rules.get(Parameter.PRICE_FLOOR))
                < rules.get(Parameter.MAX_CURVE_RENT);
    }

    /** Returns the least allowance at which all of {@code demandWatts} is priced at {@code level} or below. */
    public static long computeAllowance(long demandWatts, int level) {
        long utilisation = (long) FREE_UTILISATION_PERMILLE * TOP_LEVEL + (long) PRICED_UTILISATION_PERMILLE * level;
        return (demandWatts * IntegerMath.PERMILLE * TOP_LEVEL + utilisation - 1) / utilisation;
    }

    /** Returns the net energy from which {@code level}, 1 or higher, applies. The allowance may be negative. */
    static long computeThresholdWh(long allowanceWh, int level) {
        return allowanceWh
                - Math.abs(allowanceWh)
                        * PRICED_UTILISATION_PERMILLE
                        * (TOP_LEVEL + 1 - level)
                        / (IntegerMath.PERMILLE * TOP_LEVEL);
    }
}
