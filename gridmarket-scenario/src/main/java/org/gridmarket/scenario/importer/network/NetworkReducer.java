package org.gridmarket.scenario.importer.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.scenario.importer.network.PowerModel.FlexibleUnit;
import org.gridmarket.scenario.importer.network.PowerModel.Injection;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;
import org.gridmarket.scenario.importer.network.PowerModel.Source;
import org.gridmarket.scenario.importer.network.RadialForest.Connection;
import org.gridmarket.scenario.importer.network.RadialForest.Vertex;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a model to a tree of sections. A section starts at each source, transformer and mesh, at each line that leaves
 * one of those, and at each line that the limit of the section above it does not protect.
 *
 * <p>A limit bounds only the net flow into its section. A line inside carries that flow plus whatever the rest of the
 * section sends the other way: generation beside it adds to its import, and load beside it adds to its export. Devices that are
 * enrolled later can be at any bus, so each section also states what ratings they may add.
 */
final class NetworkReducer {
    /** Ratings that differ only by floating-point noise are equal. */
    private static final double RATING_TOLERANCE = 1e-6;

    private final RadialForest forest;
    private final double usableWattsPerVa;
    private final Consumer<String> notes;

    /** The bounds of all that is connected at or below each vertex. */
    private final Map<Vertex, FlowBounds> subtreeBounds = new HashMap<>();

    /** The first vertex of each vertex's section. */
    private final Map<Vertex, Vertex> heads = new HashMap<>();

    private final Map<Vertex, Section> sectionsByHead = new HashMap<>();

    private NetworkReducer(PowerModel model, double usableWattsPerVa, Consumer<String> notes) {
        forest = new RadialForest(model, notes);
        this.usableWattsPerVa = usableWattsPerVa;
        this.notes = notes;
    }

    /**
     * Returns the root sections.
     *
     * @param usableWattsPerVa the power that a market sells per VA of a rating, after the power factor and the margin
     * @param notes receives each assumption, and each element that is left out
     */
    static List<Section> reduceModel(
            PowerModel model,
            Function<Injection, FlowBounds> injectionBounds,
            double usableWattsPerVa,
            Consumer<String> notes) {
        NetworkReducer reducer = new NetworkReducer(model, usableWattsPerVa, notes);
        reducer.computeSubtreeBounds(model, injectionBounds);
        List<Section> roots = reducer.createSections();
        reducer.assignElements(model);
        return roots;
    }

    private void computeSubtreeBounds(PowerModel model, Function<Injection, FlowBounds> injectionBounds) {
        for (Injection injection : model.injections()) {
            addBounds(injection.bus(), injectionBounds.apply(injection));
            if (model.units().isEmpty() && injection.kind() == InjectionKind.LOAD) {
                // The devices come later, and any customer may have them.
                addBounds(injection.bus(), new FlowBounds(InputBounds.MAX_DEVICE_WATTS, 0));
            }
        }
        for (FlexibleUnit unit : model.units()) {
            addBounds(unit.bus(), new FlowBounds(Math.round(unit.importWatts()), Math.round(unit.exportWatts())));
        }
        List<Vertex> vertices = forest.getVertices();
        for (int index = vertices.size() - 1; index >= 0; index--) {
            Vertex vertex = vertices.get(index);
            if (vertex.parentBus() != null) {
                addBounds(vertex.parentBus(), getBounds(vertex));
            }
        }
    }

    private void addBounds(String bus, FlowBounds bounds) {
        Vertex vertex = forest.findVertex(bus);
        if (vertex != null) {
            subtreeBounds.merge(vertex, bounds, FlowBounds::plus);
        }
    }

    private FlowBounds getBounds(Vertex vertex) {
        return subtreeBounds.getOrDefault(vertex, FlowBounds.ZERO);
    }

    private List<Section> createSections() {
        List<Section> roots = new ArrayList<>();
        for (Vertex vertex : forest.getVertices()) {
            Vertex headAbove = vertex.parentBus() == null ? null : requireNonNull(heads.get(forest.getParent(vertex)));
            FlowBounds spareRating = headAbove == null ? null : findSpareRating(vertex, headAbove);
            if (spareRating != null) {
                getSection(requireNonNull(headAbove)).spareRatings().add(spareRating);
                heads.put(vertex, headAbove);
                continue;
            }
            Section section = vertex.connection() == Connection.MESH
                    ? createMeshSection(vertex)
                    : new Section(vertex.name(), vertex.ratingVa(), vertex.ratingVa());
            (headAbove == null ? roots : getSection(headAbove).children()).add(section);
            heads.put(vertex, vertex);
            sectionsByHead.put(vertex, section);
        }
        return roots;
    }

    /**
     * Returns the ratings that later devices may add, if {@code vertex} is a line that stays inside its rating whenever the line {@code head}
     * does. Otherwise it returns null.
     */
    private @Nullable FlowBounds findSpareRating(Vertex vertex, Vertex head) {
        double spareVa = vertex.ratingVa() - head.ratingVa() * (1 - RATING_TOLERANCE);
        if (vertex.connection() != Connection.LINE || head.connection() != Connection.LINE || spareVa < 0) {
            return null;
        }
        FlowBounds below = getBounds(vertex);
        FlowBounds beside = getBounds(head).minus(below);
        FlowBounds forImport =
                selectBound(vertex.ratingVa() - toVa(below.importWatts()), spareVa - toVa(beside.exportWatts()));
        FlowBounds forExport =
                selectBound(spareVa - toVa(beside.importWatts()), vertex.ratingVa() - toVa(below.exportWatts()));
        return forImport == null || forExport == null ? null : forImport.min(forExport);
    }

    /**
     * One direction of a branch is safe while either the added import or the added export fits. Bounding the export leaves room for any
     * number of chargers. Returns null if neither has room.
     */
    private @Nullable FlowBounds selectBound(double spareImportVa, double spareExportVa) {
        if (spareExportVa >= 0) {
            return new FlowBounds(DeviceBound.UNBOUNDED, (long) (spareExportVa * usableWattsPerVa));
        }
        return spareImportVa >= 0
                ? new FlowBounds((long) (spareImportVa * usableWattsPerVa), DeviceBound.UNBOUNDED)
                : null;
    }

    /** A branch of a mesh can carry the gross import or the gross export, so each limit leaves room for the other flow. */
    private Section createMeshSection(Vertex mesh) {
        double importVa = toVa(getBounds(mesh).importWatts());
        double exportVa = toVa(getBounds(mesh).exportWatts());
        double ratingVa = mesh.ratingVa();
        Section section = new Section(
                mesh.name(),
                importVa <= ratingVa ? ratingVa : Math.max(0, ratingVa - exportVa),
                exportVa <= ratingVa ? ratingVa : Math.max(0, ratingVa - importVa));
        // A direction whose limit is below the rating has exactly the room for the model's opposite flow.
        section.spareRatings()
                .add(requireNonNull(selectBound(ratingVa - importVa, exportVa == 0 || importVa > ratingVa ? 0 : -1)));
        section.spareRatings().add(requireNonNull(selectBound(0, ratingVa - exportVa)));
        if (Math.min(section.importRatingVa(), section.exportRatingVa()) < ratingVa) {
            notes.accept("the loop '" + mesh.name() + "' is limited to " + Math.round(section.importRatingVa() / 1000)
                    + " kVA of import and " + Math.round(section.exportRatingVa() / 1000)
                    + " kVA of export, because one of its branches can also carry up to "
                    + getBounds(mesh).exportWatts() / 1000
                    + " kW from its generators and batteries to its loads; open a switch to make it radial");
        }
        return section;
    }

    private double toVa(long watts) {
        return watts == 0 ? 0 : watts / usableWattsPerVa;
    }

    private void assignElements(PowerModel model) {
        for (Source source : model.sources()) {
            getSection(forest.getRoot(requireNonNull(forest.findVertex(source.bus()))))
                    .sources()
                    .add(source);
        }
        for (Injection injection : model.injections()) {
            assignElement(
                    injection.name(),
                    injection.bus(),
                    section -> section.injections().add(injection));
        }
        for (FlexibleUnit unit : model.units()) {
            assignElement(unit.name(), unit.bus(), section -> section.units().add(unit));
        }
    }

    private void assignElement(String name, String bus, Consumer<Section> assignment) {
        Vertex vertex = forest.findVertex(bus);
        if (vertex == null) {
            notes.accept("'" + name + "' is on an island without a supply and is left out");
        } else {
            assignment.accept(getSection(vertex));
        }
    }

    private Section getSection(Vertex vertex) {
        return requireNonNull(sectionsByHead.get(heads.get(vertex)));
    }
}
