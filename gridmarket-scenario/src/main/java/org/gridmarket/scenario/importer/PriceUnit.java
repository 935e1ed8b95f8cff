package org.gridmarket.scenario.importer;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;

/** The unit of a price column. */
public enum PriceUnit {
    GBP_PER_MWH(0),
    GBP_PER_KWH(3),
    PENCE_PER_KWH(1);

    private static final int MWH_EXPONENT = 6;
    private static final Set<String> HUNDREDTHS =
            Set.of("p", "pence", "gbx", "c", "ct", "cent", "cents", "¢", "ore", "øre", "öre");
    private static final Set<String> CURRENCIES = Set.of(
            "£", "gbp", "pound", "pounds", "€", "eur", "euro", "$", "usd", "aud", "chf", "dkk", "nok", "sek", "pln");
    private static final Set<String> STERLING = Set.of("£", "gbp", "pound", "pounds", "p", "pence", "gbx");

    private final int exponent;

    PriceUnit(int exponent) {
        this.exponent = exponent;
    }

    /** Returns the power of ten that converts a price to pounds per MWh. */
    int getExponent() {
        return exponent;
    }

    /** As {@link #getExponent}, for the unit that {@code label} states. {@code location} starts each message. */
    static int inferExponent(ColumnLabel label, String location, Consumer<String> notes) {
        Optional<String> hundredth = label.findWord(HUNDREDTHS);
        Optional<String> currency = hundredth.or(() -> label.findWord(CURRENCIES));
        Optional<Integer> energyExponent = label.findEnergyExponent();
        boolean isPerMwh = energyExponent.orElse(MWH_EXPONENT) == MWH_EXPONENT;
        if ((!isPerMwh && currency.isEmpty()) || (hundredth.isPresent() && energyExponent.isEmpty())) {
            throw new InvalidInputException(location + " states only part of its unit; pass --price-unit"
                    + " pence_per_kwh, gbp_per_kwh or gbp_per_mwh");
        }
        if (energyExponent.isEmpty()) {
            notes.accept(location + " states no unit of energy, so it is read per MWh; see --price-unit");
        }
        if (currency.isPresent() && !STERLING.contains(currency.get())) {
            notes.accept(location + " is not in pounds; its amounts are used at an exchange rate of 1");
        }
        return MWH_EXPONENT - energyExponent.orElse(MWH_EXPONENT) - (hundredth.isPresent() ? 2 : 0);
    }
}
