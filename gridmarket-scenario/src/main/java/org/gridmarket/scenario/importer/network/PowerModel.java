package org.gridmarket.scenario.importer.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gridmarket.core.network.DeviceKind;

/** The in-service elements of a bus-branch model, in any file format. Open switches and branches are left out. */
record PowerModel(
        List<Source> sources,
        List<Branch> branches,
        List<Coupler> couplers,
        List<Injection> injections,
        List<FlexibleUnit> units,
        List<ProfileTable> loadProfiles,
        List<ProfileTable> generationProfiles) {
    static final double MEGA = 1e6;

    /**
     * No single circuit or transformer has a higher rating. For an unknown one, pandapower's converters write 999, 9999 or
     * 99999.
     */
    static final double MAX_KILOAMPERES = 50;

    static final double MAX_TRANSFORMER_MVA = 5000;

    private static final Map<String, DeviceKind> DEVICE_KINDS_BY_PROFILE_PREFIX = Map.of(
            "HLS", DeviceKind.EV, "APLS", DeviceKind.EV, "AIR", DeviceKind.HEAT_PUMP, "SOIL", DeviceKind.HEAT_PUMP);

    /** A connection to the upstream grid. A limit that the model does not state is infinite. */
    record Source(String name, String bus, double importWatts, double exportWatts) {
        Source(String name, String bus) {
            this(name, bus, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
        }
    }

    enum BranchKind {
        LINE,
        TRANSFORMER,
        /** A closed switch between two buses that has a rating, unlike a {@link Coupler}. */
        SWITCH
    }

    /**
     * A rated connection between two buses. An unknown value is NaN.
     *
     * @param kilovolts the rated voltage; a transformer's lower one
     * @param impedance in any unit that is the same for all branches between the same buses
     * @param switchRatingVa the lowest rating of the switches at the branch's ends, or infinity
     */
    record Branch(
            String name,
            String fromBus,
            String toBus,
            BranchKind kind,
            double kilovolts,
            double ratingVa,
            double impedance,
            double switchRatingVa) {
        Branch(
                String name,
                String fromBus,
                String toBus,
                BranchKind kind,
                double kilovolts,
                double ratingVa,
                double impedance) {
            this(name, fromBus, toBus, kind, kilovolts, ratingVa, impedance, Double.POSITIVE_INFINITY);
        }

        static Branch ofLine(String name, String fromBus, String toBus, double kilovolts, double amperes, double ohms) {
            return new Branch(
                    name, fromBus, toBus, BranchKind.LINE, kilovolts, toVoltAmperes(kilovolts, amperes), ohms);
        }

        /** Returns one winding of a three-winding transformer. The windings are joined at a star point. */
        static Branch ofWinding(String name, String transformerId, String bus, double kilovolts, double ratingVa) {
            return new Branch(
                    name, "star " + transformerId, bus, BranchKind.TRANSFORMER, kilovolts, ratingVa, Double.NaN);
        }

        boolean hasRating() {
            return ratingVa > 0 && Double.isFinite(ratingVa);
        }

        double getUsableRatingVa() {
            return Math.min(ratingVa, switchRatingVa);
        }

        Branch withRatings(double newRatingVa, double newSwitchRatingVa) {
            return new Branch(name, fromBus, toBus, kind, kilovolts, newRatingVa, impedance, newSwitchRatingVa);
        }
    }

    /** A closed switch between two buses that has no rating. */
    record Coupler(String firstBus, String secondBus) {}

    enum InjectionKind {
        LOAD,
        /** A motor, a shunt or a network equivalent, which does not follow the household shape. */
        CONSTANT_LOAD,
        SOLAR,
        OTHER_GENERATION;

        private static final Pattern TECHNOLOGY = Pattern.compile(
                "(?<solar>pv|solar|photovoltaic)|wind|wp|biomass|bm|hydro|run of river|waste|gas",
                Pattern.CASE_INSENSITIVE);

        /** SimBench's equivalents of a whole network's generators. Its low-voltage networks have only solar. */
        private static final Pattern EQUIVALENT =
                Pattern.compile("(?<solar>lv_)|mv_|hv_|mixed", Pattern.CASE_INSENSITIVE);

        /** Returns the kind that the start of a generator's type or profile name implies, if any. */
        static Optional<InjectionKind> classifyGenerator(String type, String profile) {
            return Stream.of(TECHNOLOGY, EQUIVALENT)
                    .flatMap(pattern -> Stream.of(type, profile).map(pattern::matcher))
                    .filter(Matcher::lookingAt)
                    .findFirst()
                    .map(match -> match.group("solar") == null ? OTHER_GENERATION : SOLAR);
        }

        boolean isLoad() {
            return this == LOAD || this == CONSTANT_LOAD;
        }
    }

    /** An inflexible load or generator. {@code profile} names its time series, and is empty if it has none. */
    record Injection(String name, String bus, InjectionKind kind, double watts, String profile) {}

    /** An element that becomes a device. Those on one bus form a home. */
    record FlexibleUnit(String name, String bus, DeviceKind kind, double importWatts, double exportWatts) {
        /**
         * Returns a battery of a SimBench model. SimBench gives every battery an upper bound of 0 although its profile
         * charges it, so only a bound that is neither 0 nor NaN lowers the rating.
         */
        static FlexibleUnit ofSimBenchStorage(
                String name, String bus, double ratingWatts, double minWatts, double maxWatts) {
            return new FlexibleUnit(
                    name,
                    bus,
                    DeviceKind.BATTERY,
                    maxWatts > 0 ? Math.min(ratingWatts, maxWatts) : ratingWatts,
                    minWatts < 0 ? Math.min(ratingWatts, -minWatts) : ratingWatts);
        }
    }

    PowerModel() {
        this(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    /** Returns the apparent power of a balanced three-phase current. */
    static double toVoltAmperes(double kilovolts, double amperes) {
        return Math.sqrt(3) * kilovolts * 1000 * amperes;
    }

    /** Returns {@code rating}, or NaN if it is a placeholder. {@code location} names the field and its value. */
    static double discardPlaceholder(double rating, double maximum, String location, Consumer<String> notes) {
        if (rating > maximum) {
            notes.accept(location + ": no equipment has such a rating, so it counts as missing");
            return Double.NaN;
        }
        return rating;
    }

    /** Returns the usable share of a rating. A maximum loading of 0 or NaN means that none is set. */
    static double toLoadingFactor(double maxLoadingPercent) {
        return maxLoadingPercent > 0 ? Math.min(1, maxLoadingPercent / 100) : 1;
    }

    /** Adds a device if {@code profile} is that of a SimBench charger or heat pump, and an inflexible load otherwise. */
    void addLoad(String name, String bus, double watts, String profile) {
        DeviceKind kind = DEVICE_KINDS_BY_PROFILE_PREFIX.get(
                profile.toUpperCase(Locale.ROOT).split("_", 2)[0]);
        if (kind == null) {
            injections.add(new Injection(name, bus, InjectionKind.LOAD, watts, profile));
        } else {
            units.add(new FlexibleUnit(name, bus, kind, watts, 0));
        }
    }
}
