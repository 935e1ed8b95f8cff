package org.gridmarket.scenario.importer.network;

import java.nio.file.Path;
import java.time.LocalDate;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * How a model's loads and generators become one day of base load.
 *
 * @param loadScale multiplies every inflexible load
 * @param generationScale multiplies every generator
 * @param solarFactor the noon output of a solar generator without a profile, as a share of its stored power
 * @param loadProfiles a SimBench LoadProfile.csv, or null for the model's own
 * @param generationProfiles a SimBench RESProfile.csv, or null for the model's own
 * @param profileDate the day to take from the profiles, or null for their first
 * @param usesModelProfiles whether to read the model's own profiles; whatever has no profile gets a synthetic shape
 */
public record BaseLoadOptions(
        double loadScale,
        double generationScale,
        double solarFactor,
        @Nullable Path loadProfiles,
        @Nullable Path generationProfiles,
        @Nullable LocalDate profileDate,
        boolean usesModelProfiles) {
    public static final BaseLoadOptions DEFAULTS = new BaseLoadOptions(1, 1, 0.25, null, null, null, true);

    public BaseLoadOptions {
        checkScale("load scale", loadScale);
        checkScale("generation scale", generationScale);
        checkScale("solar factor", solarFactor);
    }

    private static void checkScale(String name, double scale) {
        if (!(scale >= 0 && scale <= 100)) {
            throw new InvalidInputException(name + " " + scale + " is outside the range 0 to 100");
        }
    }
}
