package org.gridmarket.scenario.importer.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gridmarket.scenario.importer.network.PowerModel.Branch;
import org.jspecify.annotations.Nullable;

/**
 * A model's buses as one tree per supplied island. Closed switches merge buses, and parallel branches become one.
 *
 * <p>The buses of a closed loop become one vertex with the loop's lowest rating. No branch of a mesh carries more than
 * the gross total that the mesh delivers, however the flow divides. Opening the loop would not be safe: the branch that
 * is left out still carries flow.
 */
final class RadialForest {
    /**
     * A bus with the connection that supplies it.
     *
     * @param name the name of that connection
     * @param parentBus null at a source, whose rating is infinite
     */
    record Vertex(
            String bus, @Nullable String parentBus, int depth, String name, Connection connection, double ratingVa) {}

    enum Connection {
        SOURCE,
        TRANSFORMER,
        LINE,
        MESH
    }

    private final DisjointSets buses = new DisjointSets();
    private final Map<String, Map<String, List<Branch>>> branchesByEnds = new HashMap<>();
    private final Map<String, Vertex> verticesByBus = new LinkedHashMap<>();

    /** Second supplies of buses that are already in a tree. */
    private final List<Vertex> loopClosures = new ArrayList<>();

    private final Consumer<String> notes;

    RadialForest(PowerModel model, Consumer<String> notes) {
        this.notes = notes;
        model.couplers().forEach(coupler -> buses.mergeInto(coupler.firstBus(), coupler.secondBus()));
        for (Branch branch : fillMissingRatings(model.branches())) {
            addDirection(branch.fromBus(), branch.toBus(), branch);
            addDirection(branch.toBus(), branch.fromBus(), branch);
        }
        model.sources().forEach(this::addSource);
        loopClosures.forEach(this::contractLoop);
    }

    /** Returns parents before their children. */
    List<Vertex> getVertices() {
        return verticesByBus.values().stream()
                .sorted(Comparator.comparingInt(Vertex::depth))
                .toList();
    }

    /** Returns the vertex that contains {@code bus}, or null if no source supplies it. */
    @Nullable
    Vertex findVertex(String bus) {
        return verticesByBus.get(buses.findRepresentative(bus));
    }

    /** Requires that {@code vertex} is not a source. */
    Vertex getParent(Vertex vertex) {
        return requireNonNull(findVertex(requireNonNull(vertex.parentBus())));
    }

    Vertex getRoot(Vertex vertex) {
        Vertex root = vertex;
        while (root.parentBus() != null) {
            root = getParent(root);
        }
        return root;
    }

    private List<Branch> fillMissingRatings(List<Branch> branches) {
        Function<Branch, List<?>> classifier = branch -> List.of(branch.kind(), branch.kilovolts());
        Map<List<?>, Double> lowestRatings = branches.stream()
                .filter(Branch::hasRating)
                .collect(Collectors.toMap(classifier, Branch::ratingVa, Math::min));
        List<Branch> rated = new ArrayList<>();
        for (Branch branch : branches) {
            double fallbackVa = lowestRatings.getOrDefault(classifier.apply(branch), 0.0);
            if (!branch.hasRating()) {
                notes.accept("'" + branch.name() + "' has no rating; it gets " + Math.round(fallbackVa / 1000)
                        + " kVA, the lowest known rating of its kind and voltage");
            }
            rated.add(branch.hasRating() ? branch : branch.withRatings(fallbackVa, branch.switchRatingVa()));
        }
        return rated;
    }

    private void addDirection(String fromBus, String toBus, Branch branch) {
        branchesByEnds
                .computeIfAbsent(buses.findRepresentative(fromBus), bus -> new LinkedHashMap<>())
                .computeIfAbsent(buses.findRepresentative(toBus), bus -> new ArrayList<>())
                .add(branch);
    }

    private void addSource(PowerModel.Source source) {
        String bus = buses.findRepresentative(source.bus());
        Vertex existing = verticesByBus.get(bus);
        if (existing == null) {
            growTree(new Vertex(bus, null, 0, source.name(), Connection.SOURCE, Double.POSITIVE_INFINITY));
            return;
        }

        // Two sources on one island close a loop through the upstream grid.
        loopClosures.add(new Vertex(
                bus, getRoot(existing).bus(), 1, source.name(), Connection.SOURCE, Double.POSITIVE_INFINITY));
    }

    private void growTree(Vertex root) {
        verticesByBus.put(root.bus(), root);
        Set<String> expandedBuses = new HashSet<>();
        Queue<Vertex> queue = new ArrayDeque<>(List.of(root));
        while (!queue.isEmpty()) {
            Vertex parent = queue.remove();
            expandedBuses.add(parent.bus());
            branchesByEnds.getOrDefault(parent.bus(), Map.of()).forEach((bus, branches) -> {
                Branch first = branches.get(0);
                Vertex child = new Vertex(
                        bus,
                        parent.bus(),
                        parent.depth() + 1,
                        first.name(),
                        first.kind() == PowerModel.BranchKind.TRANSFORMER ? Connection.TRANSFORMER : Connection.LINE,
                        computeParallelRatingVa(branches));
                if (verticesByBus.putIfAbsent(bus, child) == null) {
                    queue.add(child);
                } else if (!expandedBuses.contains(bus)) {
                    loopClosures.add(child);
                }
            });
        }
    }

    /** Returns the total at which the first branch is full. Without impedances, any branch may carry all of it. */
    private static double computeParallelRatingVa(List<Branch> branches) {
        boolean hasImpedances =
                branches.stream().allMatch(branch -> branch.impedance() > 0 && Double.isFinite(branch.impedance()));
        double admittance =
                branches.stream().mapToDouble(branch -> 1 / branch.impedance()).sum();
        return branches.stream()
                .mapToDouble(
                        branch -> branch.getUsableRatingVa() * (hasImpedances ? admittance * branch.impedance() : 1))
                .min()
                .orElseThrow();
    }

    private void contractLoop(Vertex closure) {
        List<Vertex> members = findLoopMembers(requireNonNull(findVertex(closure.bus())), getParent(closure));
        if (members.isEmpty()) {
            return; // Two sources on the same bus.
        }
        Vertex top = members.get(members.size() - 1);
        double ratingVa = members.stream().mapToDouble(Vertex::ratingVa).reduce(closure.ratingVa(), Math::min);
        for (Vertex member : members) {
            verticesByBus.remove(member.bus());
            buses.mergeInto(member.bus(), top.bus());
        }
        verticesByBus.put(
                top.bus(), new Vertex(top.bus(), top.parentBus(), top.depth(), top.name(), Connection.MESH, ratingVa));
        notes.accept("'" + closure.name() + "' closes a loop; the loop becomes the node '" + top.name()
                + "' with its lowest rating, " + Math.round(ratingVa / 1000) + " kVA");
    }

    /** Returns the path between two vertices, deepest first, without their common ancestor unless that is a mesh. */
    private List<Vertex> findLoopMembers(Vertex firstEnd, Vertex secondEnd) {
        List<Vertex> members = new ArrayList<>();
        Vertex[] ends = {firstEnd, secondEnd};
        while (!ends[0].equals(ends[1])) {
            int deeperIndex = ends[0].depth() >= ends[1].depth() ? 0 : 1;
            members.add(ends[deeperIndex]);
            ends[deeperIndex] = getParent(ends[deeperIndex]);
        }
        if (ends[0].connection() == Connection.MESH) {
            members.add(ends[0]);
        }
        return members;
    }
}
