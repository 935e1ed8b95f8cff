package org.gridmarket.scenario.importer.network;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.importer.NetworkScenario;
import org.jspecify.annotations.Nullable;

/** Converts a pandapower or SimBench model to a scenario's network, base load and devices. */
public final class NetworkImporter {
    /**
     * How ratings become limits.
     *
     * @param powerFactor converts a rating in kVA to a limit in kW
     * @param marginPercent the share of each limit that stays unsold, to cover losses and voltage drop
     */
    public record Options(double powerFactor, int marginPercent, BaseLoadOptions baseLoad) {
        /** The margin comes from an AC power flow; see journal/network-reduction.md. */
        public static final Options DEFAULTS = new Options(0.95, 12, BaseLoadOptions.DEFAULTS);

        public Options {
            if (!(powerFactor >= 0.5 && powerFactor <= 1)) {
                throw new InvalidInputException("power factor " + powerFactor + " is outside the range 0.5 to 1");
            }
            InputBounds.checkRange("margin percent", marginPercent, 0, 100);
        }
    }

    private final Options options;
    private final DailyProfiles profiles;
    private final Consumer<String> notes;
    private final Map<String, Integer> nodeIdCounts = new HashMap<>();
    private final Map<String, Integer> deviceIdCounts = new HashMap<>();
    private final List<NetworkNode> nodes = new ArrayList<>();
    private final List<Device> devices = new ArrayList<>();
    private final Map<String, Long> marginsByNode = new HashMap<>();
    private final Map<String, List<BaseLoad>> baseLoadByNode = new HashMap<>();

    private NetworkImporter(Options options, PowerModel model, Consumer<String> notes) {
        this.options = options;
        this.notes = notes;
        profiles = new DailyProfiles(options.baseLoad(), model, notes);
    }

    /**
     * Returns a scenario without supply or orders.
     *
     * @param path a pandapower JSON file, or a directory of SimBench tables
     * @param notes receives each loop, missing rating, omitted element and overload, by name
     */
    public static Scenario importNetwork(Path path, Options options, Consumer<String> notes) {
        PowerModel model = Files.isDirectory(path)
                ? SimBenchReader.readModel(path, options.baseLoad().generationProfiles(), notes)
                : PandapowerReader.readModel(path, notes);
        if (model.sources().isEmpty()) {
            throw new InvalidInputException(path + ": the model has no external grid in service");
        }
        NetworkImporter importer = new NetworkImporter(options, model, notes);
        double usableWattsPerVa = options.powerFactor() * (100 - options.marginPercent()) / 100;
        NetworkReducer.reduceModel(model, importer.profiles::computeBounds, usableWattsPerVa, notes)
                .forEach(root -> importer.addSection(root, null, 1, FlowBounds.UNBOUNDED));
        long boundedCount = importer.nodes.stream()
                .filter(node -> !node.deviceBound().equals(DeviceBound.NONE))
                .count();
        if (boundedCount > 0) {
            notes.accept("the total ratings of the devices on " + boundedCount
                    + " feeders are bounded in network.csv, because more could overload a line that is no node");
        }
        return new NetworkScenario(
                new Network(importer.nodes), importer.marginsByNode, importer.baseLoadByNode, importer.devices);
    }

    /**
     * Adds the nodes of a section and its descendants, and returns their total base load by start time.
     *
     * @param spareRatingAbove what the ancestors' branches let each feeder add to its devices' ratings
     */
    private Map<Long, Long> addSection(
            Section section, @Nullable String parentId, int depth, FlowBounds spareRatingAbove) {
        InputBounds.checkRange("depth of '" + section.name() + "'", depth, 1, InputBounds.MAX_NETWORK_DEPTH);
        boolean isFeeder = parentId != null && section.children().isEmpty();
        NodeKind interiorKind = parentId == null ? NodeKind.GSP : NodeKind.SUBSTATION;
        List<BaseLoad> ownLoad = profiles.computeBaseLoad(section.injections());
        long limitWatts = parentId == null ? computeSourceLimitWatts(section, ownLoad) : computeLimitWatts(section);
        long importLimitWatts = Math.min(
                toWatts(section.importRatingVa()),
                applySourceLimits(section, PowerModel.Source::importWatts, limitWatts));
        long exportLimitWatts = Math.min(
                toWatts(section.exportRatingVa()),
                applySourceLimits(section, PowerModel.Source::exportWatts, limitWatts));
        String id = addNode(
                section.name(),
                parentId,
                isFeeder ? NodeKind.FEEDER : interiorKind,
                importLimitWatts,
                exportLimitWatts);
        // Only a leaf can hold devices.
        String ownerId = isFeeder || !section.hasCustomers()
                ? id
                : addNode(id + " local", id, NodeKind.FEEDER, limitWatts, limitWatts);
        FlowBounds spareRating = spareRatingAbove.min(section.computeSpareRatingPerFeeder());
        if (isFeeder || section.hasCustomers()) {
            setDeviceBound(section, spareRating);
        }
        // A feeder without a forecast would sell nothing.
        if (isFeeder || section.hasCustomers() || !section.injections().isEmpty()) {
            baseLoadByNode.put(ownerId, ownLoad);
        }
        for (PowerModel.FlexibleUnit unit : section.units()) {
            devices.add(new Device(
                    createUniqueId(unit.name(), deviceIdCounts),
                    unit.bus(),
                    ownerId,
                    unit.kind(),
                    Math.round(unit.importWatts()),
                    Math.round(unit.exportWatts())));
        }
        Map<Long, Long> totalWatts = new HashMap<>();
        ownLoad.forEach(load -> totalWatts.put(load.startMillis(), load.watts()));
        for (Section child : section.children()) {
            addSection(child, id, depth + 1, spareRating)
                    .forEach((start, watts) -> totalWatts.merge(start, watts, Long::sum));
        }
        reportOverload(id, Direction.IMPORT, importLimitWatts, totalWatts.values());
        reportOverload(id, Direction.EXPORT, exportLimitWatts, totalWatts.values());
        return totalWatts;
    }

    /** Bounds the devices of the last node, which is the feeder of {@code section}. */
    private void setDeviceBound(Section section, FlowBounds spareRating) {
        FlowBounds total = section.units().stream()
                .map(unit -> new FlowBounds(Math.round(unit.importWatts()), Math.round(unit.exportWatts())))
                .reduce(spareRating, FlowBounds::plus)
                .min(FlowBounds.UNBOUNDED);
        nodes.add(nodes.remove(nodes.size() - 1)
                .withDeviceBound(new DeviceBound(total.importWatts(), total.exportWatts())));
    }

    private String addNode(String name, @Nullable String parentId, NodeKind kind, long importWatts, long exportWatts) {
        String id = createUniqueId(name, nodeIdCounts);
        nodes.add(new NetworkNode(id, parentId, kind, importWatts, exportWatts));
        // Losses add to import and reduce export, so the import limit determines the margin.
        marginsByNode.put(id, importWatts * options.marginPercent() / 100);
        return id;
    }

    /** Any one of an island's sources may carry all of its flow, so the lowest limit applies. */
    private static long applySourceLimits(
            Section section, ToDoubleFunction<PowerModel.Source> sourceLimit, long limitWatts) {
        return Math.round(section.sources().stream().mapToDouble(sourceLimit).reduce((double) limitWatts, Math::min));
    }

    private long computeLimitWatts(Section section) {
        return toWatts(Math.max(section.importRatingVa(), section.exportRatingVa()));
    }

    private long toWatts(double ratingVa) {
        return Math.min(InputBounds.MAX_NODE_WATTS, Math.round(ratingVa * options.powerFactor()));
    }

    /** Returns the sum of all that is connected to an external grid. */
    private long computeSourceLimitWatts(Section source, List<BaseLoad> ownLoad) {
        return Math.min(
                InputBounds.MAX_NODE_WATTS,
                source.children().stream().mapToLong(this::computeLimitWatts).sum()
                        + ownLoad.stream()
                                .mapToLong(load -> Math.abs(load.watts()))
                                .reduce(0, Math::max)
                        + source.units().stream()
                                .mapToLong(unit -> Math.round(Math.max(unit.importWatts(), unit.exportWatts())))
                                .sum());
    }

    private void reportOverload(String nodeId, Direction direction, long limitWatts, Collection<Long> baseLoadWatts) {
        long peakWatts = baseLoadWatts.stream()
                .mapToLong(watts -> direction.getSign() * watts)
                .reduce(0, Math::max);
        if (peakWatts > limitWatts) {
            notes.accept("base load alone exceeds the " + direction.name().toLowerCase(Locale.ROOT) + " limit of '"
                    + nodeId + "': " + peakWatts / 1000 + " kW against " + limitWatts / 1000 + " kW");
        }
    }

    /** Appends a number to a name that is already an id. */
    private static String createUniqueId(String name, Map<String, Integer> idCounts) {
        int count = idCounts.merge(name, 1, Integer::sum);
        return count == 1 ? name : createUniqueId(name + " (" + count + ")", idCounts);
    }
}
