package org.gridmarket.scenario.importer.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.gridmarket.scenario.importer.network.PowerModel.FlexibleUnit;
import org.gridmarket.scenario.importer.network.PowerModel.Injection;
import org.gridmarket.scenario.importer.network.PowerModel.Source;
import org.gridmarket.scenario.importer.network.RadialForest.Connection;
import org.gridmarket.scenario.importer.network.RadialForest.Vertex;

/**
 * A part of the network that one rating limits. A section starts at each source, transformer and mesh, at each line
 * that leaves one of those, and at each line that is weaker than the section above it.
 *
 * @param sources those that supply the section's island; empty unless the section is a root
 */
record Section(
        String name,
        double ratingVa,
        List<Section> children,
        List<Injection> injections,
        List<FlexibleUnit> units,
        List<Source> sources) {
    /** Ratings that differ only by floating-point noise are equal. */
    private static final double RATING_TOLERANCE = 1e-6;

    /** Returns the root sections. {@code notes} receives each assumption, and each element that is left out. */
    static List<Section> reduceModel(PowerModel model, Consumer<String> notes) {
        RadialForest forest = new RadialForest(model, notes);
        List<Section> roots = new ArrayList<>();
        Map<Vertex, Section> sections = new HashMap<>();
        for (Vertex vertex : forest.getVertices()) {
            if (vertex.parentBus() == null) {
                sections.put(vertex, addSection(vertex, roots));
                continue;
            }
            Vertex parent = forest.getParent(vertex);
            Section above = requireNonNull(sections.get(parent));
            boolean continuesSection = vertex.connection() == Connection.LINE
                    && parent.connection() == Connection.LINE
                    && vertex.ratingVa() >= above.ratingVa() * (1 - RATING_TOLERANCE);
            sections.put(vertex, continuesSection ? above : addSection(vertex, above.children()));
        }
        for (Source source : model.sources()) {
            Vertex root = forest.getRoot(requireNonNull(forest.findVertex(source.bus())));
            requireNonNull(sections.get(root)).sources().add(source);
        }
        Section unsupplied = new Section("", 0, List.of(), new ArrayList<>(), new ArrayList<>(), List.of());
        Function<String, Section> locator = bus -> sections.getOrDefault(forest.findVertex(bus), unsupplied);
        model.injections()
                .forEach(
                        injection -> locator.apply(injection.bus()).injections().add(injection));
        model.units().forEach(unit -> locator.apply(unit.bus()).units().add(unit));
        Stream.concat(
                        unsupplied.injections().stream().map(Injection::name),
                        unsupplied.units().stream().map(FlexibleUnit::name))
                .forEach(name -> notes.accept("'" + name + "' is on an island without a supply and is left out"));
        return roots;
    }

    /** Returns whether loads or devices are connected to this section itself. */
    boolean hasCustomers() {
        return !units.isEmpty()
                || injections.stream().anyMatch(injection -> injection.kind() == PowerModel.InjectionKind.LOAD);
    }

    private static Section addSection(Vertex vertex, List<Section> siblings) {
        Section section = new Section(
                vertex.name(),
                vertex.ratingVa(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        siblings.add(section);
        return section;
    }
}
