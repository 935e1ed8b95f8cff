package org.gridmarket.core.config;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** An immutable, validated value for every {@link Parameter}. */
public final class MarketParameters {
    public static final MarketParameters DEFAULTS = new MarketParameters(Arrays.stream(Parameter.values())
            .mapToInt(Parameter::getDefaultValue)
            .toArray());

    private final int[] values;

    private MarketParameters(int[] values) {
        this.values = values;
        int slotMinutes = get(Parameter.SLOT_MINUTES);
        if (slotMinutes != 5 && slotMinutes != 15 && slotMinutes != 30) {
            throw new InvalidInputException("slot_minutes " + slotMinutes + " is not 5, 15 or 30");
        }
    }

    /**
     * Returns the parameters that this or an earlier release stored with {@link #toMap}. A key that has since been
     * removed is ignored, and one that has been added takes its default.
     */
    public static MarketParameters fromStoredValues(Map<String, Long> storedValues) {
        Map<String, Long> knownValues = new LinkedHashMap<>(storedValues);
        knownValues.keySet().retainAll(DEFAULTS.toMap().keySet());
        return DEFAULTS.withValues(knownValues);
    }

    public int get(Parameter parameter) {
        return values[parameter.ordinal()];
    }

    public long getSlotMillis() {
        return get(Parameter.SLOT_MINUTES) * 60_000L;
    }

    /** Returns a copy with {@code overrides}, keyed by {@link Parameter#getKey}, applied. */
    public MarketParameters withValues(Map<String, Long> overrides) {
        List<String> keys = List.copyOf(toMap().keySet());
        int[] newValues = values.clone();
        overrides.forEach((key, value) -> {
            int index = keys.indexOf(key);
            if (index < 0) {
                throw new InvalidInputException("market parameter '" + key + "' is unknown; expected one of " + keys);
            }
            newValues[index] = Parameter.values()[index].checkValue(value);
        });
        return new MarketParameters(newValues);
    }

    /** Returns a copy with no rent, holdback, advance share or rank: the first order to arrive gets the headroom. */
    public MarketParameters toFirstCome() {
        return withValues(Map.of(
                Parameter.MAX_CURVE_RENT.getKey(), 0L,
                Parameter.MAX_RELIEF_RENT.getKey(), 0L,
                Parameter.EXPECTED_RENT.getKey(), 0L,
                Parameter.HOLDBACK_PERMILLE.getKey(), 0L,
                Parameter.RANK_BY_SHORTFALL.getKey(), 0L,
                Parameter.ADVANCE_SHARE_GAIN.getKey(), 0L));
    }

    /** Returns every value by key. The log stores this whole map, so replay does not depend on defaults. */
    public Map<String, Long> toMap() {
        Map<String, Long> map = new LinkedHashMap<>();
        for (Parameter parameter : Parameter.values()) {
            map.put(parameter.getKey(), (long) get(parameter));
        }
        return map;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MarketParameters parameters && Arrays.equals(values, parameters.values);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(values);
    }

    @Override
    public String toString() {
        return toMap().toString();
    }
}
