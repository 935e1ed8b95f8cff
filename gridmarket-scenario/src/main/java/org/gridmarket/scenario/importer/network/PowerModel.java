package org.gridmarket.scenario.importer.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gridmarket.core.network.DeviceKind;

/** The in-service elements of a bus-branch model, in any file format. Open switches and branches are left out. */
record PowerModel(
        List<Source> sources,
        List<Branch> branches,
        List<Coupler> couplers,
        List<Injection> injections,
        List<FlexibleUnit> units) {
    static final double MEGA = 1e6;

    /** A connection to the upstream grid. */
    record Source(String name, String bus) {}

    /**
     * A line or a transformer. An unknown value is NaN.
     *
     * @param kilovolts the rated voltage; a transformer's lower one
     * @param impedance in any unit that is the same for all branches between the same buses
     */
    record Branch(
            String name,
            String fromBus,
            String toBus,
            boolean isTransformer,
            double kilovolts,
            double ratingVa,
            double impedance) {
        static Branch ofLine(String name, String fromBus, String toBus, double kilovolts, double amperes, double ohms) {
            return new Branch(name, fromBus, toBus, false, kilovolts, Math.sqrt(3) * kilovolts * 1000 * amperes, ohms);
        }

        boolean hasRating() {
            return ratingVa > 0 && Double.isFinite(ratingVa);
        }

        Branch withRating(double newRatingVa) {
            return new Branch(name, fromBus, toBus, isTransformer, kilovolts, newRatingVa, impedance);
        }
    }

    /** A closed switch between two buses. */
    record Coupler(String firstBus, String secondBus) {}

    enum InjectionKind {
        LOAD,
        SOLAR,
        OTHER_GENERATION;

        private static final Pattern SOLAR_NAME = Pattern.compile("pv|solar|photovoltaic", Pattern.CASE_INSENSITIVE);
        private static final Pattern OTHER_NAME = Pattern.compile("wind|wp|biomass|bm|hydro", Pattern.CASE_INSENSITIVE);

        /** Returns the kind that the start of a generator's type or profile name implies, if any. */
        static Optional<InjectionKind> classifyGenerator(String name) {
            if (SOLAR_NAME.matcher(name).lookingAt()) {
                return Optional.of(SOLAR);
            }
            return OTHER_NAME.matcher(name).lookingAt() ? Optional.of(OTHER_GENERATION) : Optional.empty();
        }
    }

    /** An inflexible load or generator. {@code profile} names its time series, and is empty if it has none. */
    record Injection(String name, String bus, InjectionKind kind, double watts, String profile) {}

    /** An element that becomes a device. Those on one bus form a home. */
    record FlexibleUnit(String name, String bus, DeviceKind kind, double importWatts, double exportWatts) {}

    PowerModel() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
}
