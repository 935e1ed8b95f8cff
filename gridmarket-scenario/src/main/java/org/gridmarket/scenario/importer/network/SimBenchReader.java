package org.gridmarket.scenario.importer.network;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;
import org.gridmarket.scenario.importer.network.PowerModel.Branch;
import org.gridmarket.scenario.importer.network.PowerModel.FlexibleUnit;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;
import org.jspecify.annotations.Nullable;

/** Reads a directory of SimBench CSV tables. */
final class SimBenchReader {
    /** The values of {@code calc_type} for an element that balances the network, in lower case. */
    private static final Set<String> SLACK_TYPES = Set.of("vavm", "vmva", "slack", "sl");

    /** A line's amperes and ohms per km, or a transformer's MVA and short-circuit voltage. */
    private record BranchType(double rating, double impedance) {
        static final BranchType UNKNOWN = new BranchType(Double.NaN, Double.NaN);
    }

    private final Path directory;
    private final List<ProfileTable> generationProfiles;
    private final PowerModel model = new PowerModel();
    private final Map<String, Double> kilovoltsByBus = new HashMap<>();
    private final Consumer<String> notes;

    private SimBenchReader(Path directory, @Nullable Path generationProfiles, Consumer<String> notes) {
        this.notes = notes;
        this.directory = directory;
        addProfileTable("LoadProfile", model.loadProfiles());
        addProfileTable("RESProfile", model.generationProfiles());
        addProfileTable("PowerPlantProfile", model.generationProfiles());
        this.generationProfiles = generationProfiles == null
                ? model.generationProfiles()
                : List.of(new CsvProfileTable(generationProfiles));
    }

    static PowerModel readModel(Path directory, @Nullable Path generationProfiles, Consumer<String> notes) {
        SimBenchReader reader = new SimBenchReader(directory, generationProfiles, notes);
        if (!Files.exists(reader.findTable("Node"))) {
            throw new InvalidInputException(
                    directory
                            + ": Node.csv does not exist; the supported formats are a directory of SimBench tables and a pandapower JSON file");
        }
        reader.readBuses();
        reader.readLines();
        reader.readTransformers();
        reader.readThreeWindingTransformers();
        reader.readConnections();
        return reader.model;
    }

    private void addProfileTable(String name, List<ProfileTable> destination) {
        Path file = findTable(name);
        if (Files.exists(file)) {
            destination.add(new CsvProfileTable(file));
        }
    }

    private void readBuses() {
        CsvTable.readNonEmpty(findTable("Node"), List.of("id", "vmR"), ProblemHandler.THROWING, row -> {
            if (kilovoltsByBus.put(row.getId("id"), row.getDecimal("vmR").doubleValue()) != null) {
                throw row.createError("id", "the node is defined twice");
            }
        });
        readTable("ExternalNet", List.of("id", "node"), this::addExternalNetwork);
        readTable("Switch", List.of("nodeA", "nodeB", "cond"), row -> {
            if (row.getInteger("cond") != 0) {
                model.couplers().add(new PowerModel.Coupler(readBus(row, "nodeA"), readBus(row, "nodeB")));
            }
        });
    }

    private void readLines() {
        Set<String> directCurrentTypes = new HashSet<>();
        readTable("DCLineType", List.of("id"), row -> directCurrentTypes.add(row.getId("id")));
        Map<String, BranchType> types = new HashMap<>();
        readTable(
                "LineType",
                List.of("id", "iMax"),
                row -> types.put(
                        row.getId("id"),
                        new BranchType(
                                readRating(row, "iMax", 1000 * PowerModel.MAX_KILOAMPERES),
                                StrictMath.hypot(readOptional(row, "r"), readOptional(row, "x")))));
        readTable("Line", List.of("id", "nodeA", "nodeB", "type"), row -> {
            if (directCurrentTypes.contains(row.getText("type"))) {
                notes.accept("DC line '" + row.getId("id") + "' is not supported and is left out");
                return;
            }
            BranchType type = types.getOrDefault(row.getText("type"), BranchType.UNKNOWN);
            String bus = readBus(row, "nodeA");
            model.branches()
                    .add(Branch.ofLine(
                            row.getId("id"),
                            bus,
                            readBus(row, "nodeB"),
                            requireNonNull(kilovoltsByBus.get(bus)),
                            type.rating() * readMaxLoading(row),
                            type.impedance() * readOptional(row, "length")));
        });
    }

    private void readTransformers() {
        Map<String, BranchType> types = new HashMap<>();
        readTable(
                "TransformerType",
                List.of("id", "sR"),
                row -> types.put(
                        row.getId("id"),
                        new BranchType(
                                readRating(row, "sR", PowerModel.MAX_TRANSFORMER_MVA), readOptional(row, "vmImp"))));
        readTable("Transformer", List.of("id", "nodeHV", "nodeLV", "type"), row -> {
            BranchType type = types.getOrDefault(row.getText("type"), BranchType.UNKNOWN);
            String bus = readBus(row, "nodeLV");
            model.branches()
                    .add(new Branch(
                            row.getId("id"),
                            readBus(row, "nodeHV"),
                            bus,
                            PowerModel.BranchKind.TRANSFORMER,
                            requireNonNull(kilovoltsByBus.get(bus)),
                            PowerModel.MEGA * type.rating() * readMaxLoading(row),
                            type.impedance() / type.rating()));
        });
    }

    private void readThreeWindingTransformers() {
        for (String side : List.of("HV", "MV", "LV")) {
            Map<String, Double> ratingsMvaByType = new HashMap<>();
            readTable(
                    "Transformer3WType",
                    List.of("id", "sR" + side),
                    row -> ratingsMvaByType.put(
                            row.getId("id"), readRating(row, "sR" + side, PowerModel.MAX_TRANSFORMER_MVA)));
            readTable("Transformer3W", List.of("id", "node" + side, "type"), row -> {
                String bus = readBus(row, "node" + side);
                double ratingMva = ratingsMvaByType.getOrDefault(row.getText("type"), Double.NaN);
                model.branches()
                        .add(Branch.ofWinding(
                                row.getId("id") + " " + side.toLowerCase(Locale.ROOT),
                                row.getId("id"),
                                bus,
                                requireNonNull(kilovoltsByBus.get(bus)),
                                PowerModel.MEGA * ratingMva * readMaxLoading(row)));
            });
        }
    }

    private void readConnections() {
        readTable(
                "Load",
                List.of("id", "node", "pLoad"),
                row -> model.addLoad(
                        row.getId("id"),
                        readBus(row, "node"),
                        readWatts(row, "pLoad"),
                        readOptionalText(row, "profile")));
        readTable("Shunt", List.of("id", "node", "p0"), this::addShunt);
        readTable(
                "RES", List.of("id", "node", "type", "pRES"), row -> addGenerator(row, readGeneratorKind(row), "pRES"));
        readTable(
                "PowerPlant",
                List.of("id", "node", "pPP"),
                row -> addGenerator(row, InjectionKind.OTHER_GENERATION, "pPP"));
        readTable(
                "Storage",
                List.of("id", "node", "sR"),
                row -> model.units()
                        .add(FlexibleUnit.ofSimBenchStorage(
                                row.getId("id"),
                                readBus(row, "node"),
                                readWatts(row, "sR"),
                                PowerModel.MEGA * readOptional(row, "pMin"),
                                PowerModel.MEGA * readOptional(row, "pMax"))));
    }

    /** Only a slack supplies the network. A Ward equivalent is a fixed load, and the other types are a fixed infeed. */
    private void addExternalNetwork(CsvTable row) {
        String type = readCalculationType(row);
        if (type.isEmpty() || SLACK_TYPES.contains(type)) {
            addSource(row);
        } else if (type.endsWith("ward")) {
            addInjection(
                    row,
                    InjectionKind.CONSTANT_LOAD,
                    readWatts(row, "pExtNet") + PowerModel.MEGA * readOptional(row, "pWardShunt", 0));
        } else if (Set.of("pq", "pvm", "vmp", "pv").contains(type)) {
            addGenerator(row, InjectionKind.OTHER_GENERATION, "pExtNet");
        } else {
            throw row.createError("calc_type", "expected vavm, pvm, pq, Ward or xWard");
        }
    }

    private void addShunt(CsvTable row) {
        double busKilovolts = requireNonNull(kilovoltsByBus.get(readBus(row, "node")));
        double voltageRatio = busKilovolts / readOptional(row, "vmR", busKilovolts);
        double megawatts = readOptional(row, "p0", 0) * readOptional(row, "step", 1) * voltageRatio * voltageRatio;
        addInjection(row, InjectionKind.CONSTANT_LOAD, PowerModel.MEGA * megawatts);
    }

    private void addGenerator(CsvTable row, InjectionKind kind, String powerColumn) {
        if (SLACK_TYPES.contains(readCalculationType(row))) {
            addSource(row);
        } else {
            addInjection(row, kind, readWatts(row, powerColumn));
        }
    }

    private void addSource(CsvTable row) {
        model.sources().add(new PowerModel.Source(row.getId("id"), readBus(row, "node")));
    }

    /** The type decides the daily shape, so an unknown one is an error unless a profile table supplies the shape. */
    private InjectionKind readGeneratorKind(CsvTable row) {
        String profile = row.getText("profile");
        Optional<InjectionKind> kind = InjectionKind.classifyGenerator(row.getText("type"), profile);
        if (kind.isEmpty()
                && generationProfiles.stream()
                        .allMatch(table -> table.findColumns(List.of(profile)).isEmpty())) {
            throw row.createError(
                    "type",
                    "expected a SimBench type such as PV, Wind, Biomass, Hydro or lv_RES, or a profile that is a column of --generation-profiles");
        }
        return kind.orElse(InjectionKind.OTHER_GENERATION);
    }

    private void addInjection(CsvTable row, InjectionKind kind, double watts) {
        model.injections()
                .add(new PowerModel.Injection(
                        row.getId("id"), readBus(row, "node"), kind, watts, readOptionalText(row, "profile")));
    }

    /** Reads each id once. A repeated branch would count as a parallel one, and double a limit. */
    private void readTable(String name, List<String> columns, Consumer<CsvTable> action) {
        Map<String, List<String>> fieldsById = new HashMap<>();
        CsvTable.readOptional(findTable(name), columns, ProblemHandler.THROWING, row -> {
            List<String> firstFields =
                    row.isEmpty("id") ? null : fieldsById.putIfAbsent(row.getText("id"), row.getFields());
            if (firstFields == null) {
                action.accept(row);
            } else if (firstFields.equals(row.getFields())) {
                notes.accept(row.describeField("id") + ": the row is repeated, and counts once");
            } else {
                throw row.createError("id", "an earlier row has the same id and other values");
            }
        });
    }

    private double readRating(CsvTable row, String column, double maximum) {
        return PowerModel.discardPlaceholder(readOptional(row, column), maximum, row.describeField(column), notes);
    }

    /** Ignores letter case, because most tables are optional: an overlooked load.csv would mean no base load. */
    private Path findTable(String name) {
        String fileName = name + ".csv";
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().equalsIgnoreCase(fileName))
                    .min(Comparator.naturalOrder())
                    .orElse(directory.resolve(fileName));
        } catch (IOException exception) {
            throw new InvalidInputException("cannot list the directory " + directory + ": " + exception, exception);
        }
    }

    private String readBus(CsvTable row, String column) {
        String bus = row.getId(column);
        if (!kilovoltsByBus.containsKey(bus)) {
            throw row.createError(column, "the node is not in Node.csv");
        }
        return bus;
    }

    private static double readWatts(CsvTable row, String column) {
        return (double) row.getNumber(column, megawatts -> Units.fromKilo(megawatts.scaleByPowerOfTen(3)));
    }

    private static double readMaxLoading(CsvTable row) {
        return PowerModel.toLoadingFactor(readOptional(row, "loadingMax"));
    }

    private static String readCalculationType(CsvTable row) {
        return readOptionalText(row, "calc_type").toLowerCase(Locale.ROOT);
    }

    private static double readOptional(CsvTable row, String column) {
        return readOptional(row, column, Double.NaN);
    }

    private static double readOptional(CsvTable row, String column, double defaultValue) {
        return readOptionalText(row, column).isEmpty()
                ? defaultValue
                : row.getDecimal(column).doubleValue();
    }

    private static String readOptionalText(CsvTable row, String column) {
        return row.getText(column).equalsIgnoreCase("NULL") ? "" : row.getText(column);
    }
}
