package org.gridmarket.scenario.importer.network;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.scenario.importer.network.PowerModel.FlexibleUnit;
import org.gridmarket.scenario.importer.network.PowerModel.Injection;
import org.gridmarket.scenario.importer.network.PowerModel.Source;

/**
 * A part of the network that one pair of limits protects. The two ratings differ only for a mesh.
 *
 * @param spareRatings for each branch that has no limit of its own, the ratings that devices may add at or below the section
 * @param sources those that supply the section's island; empty unless the section is a root
 */
record Section(
        String name,
        double importRatingVa,
        double exportRatingVa,
        List<Section> children,
        List<Injection> injections,
        List<FlexibleUnit> units,
        List<FlowBounds> spareRatings,
        List<Source> sources) {
    Section(String name, double importRatingVa, double exportRatingVa) {
        this(
                name,
                importRatingVa,
                exportRatingVa,
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    /** Returns what each feeder at or below this section may add to its devices' ratings, as far as this section's branches matter. */
    FlowBounds computeSpareRatingPerFeeder() {
        FlowBounds spare = spareRatings.stream().reduce(FlowBounds.UNBOUNDED, FlowBounds::min);
        return spare.equals(FlowBounds.UNBOUNDED) ? spare : spare.divide(countFeeders());
    }

    private int countFeeders() {
        return (children.isEmpty() || hasCustomers() ? 1 : 0)
                + children.stream().mapToInt(Section::countFeeders).sum();
    }

    /** Returns whether loads or devices are connected to this section itself. */
    boolean hasCustomers() {
        return !units.isEmpty()
                || injections.stream().anyMatch(injection -> injection.kind() == PowerModel.InjectionKind.LOAD);
    }
}
