package org.gridmarket.scenario.importer.network;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;
import org.gridmarket.scenario.importer.network.PowerModel.Branch;
import org.gridmarket.scenario.importer.network.PowerModel.FlexibleUnit;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;
import org.jspecify.annotations.Nullable;

/** Reads a directory of SimBench CSV tables. */
final class SimBenchReader {
    private static final Map<String, DeviceKind> DEVICE_KINDS_BY_PROFILE_PREFIX = Map.of(
            "HLS", DeviceKind.EV, "APLS", DeviceKind.EV, "AIR", DeviceKind.HEAT_PUMP, "SOIL", DeviceKind.HEAT_PUMP);

    /** A line's amperes and ohms per km, or a transformer's MVA and short-circuit voltage. */
    private record BranchType(double rating, double impedance) {
        static final BranchType UNKNOWN = new BranchType(Double.NaN, Double.NaN);
    }

    private final Path directory;
    private final @Nullable Path generationProfiles;
    private final PowerModel model = new PowerModel();
    private final Map<String, Double> kilovoltsByBus = new HashMap<>();

    private SimBenchReader(Path directory, @Nullable Path generationProfiles) {
        this.directory = directory;
        this.generationProfiles = generationProfiles;
    }

    static PowerModel readModel(Path directory, @Nullable Path generationProfiles, Consumer<String> notes) {
        SimBenchReader reader = new SimBenchReader(directory, generationProfiles);
        reader.readBuses();
        reader.readLines();
        reader.readTransformers();
        reader.readConnections();
        reader.readTable(
                "Transformer3W",
                List.of("id"),
                row -> notes.accept(
                        "three-winding transformer '" + row.getId("id") + "' is not supported and is left out"));
        return reader.model;
    }

    private void readBuses() {
        CsvTable.readNonEmpty(findTable("Node"), List.of("id", "vmR"), ProblemHandler.THROWING, row -> {
            if (kilovoltsByBus.put(row.getId("id"), row.getDecimal("vmR").doubleValue()) != null) {
                throw row.createError("id", "the node is defined twice");
            }
        });
        readTable(
                "ExternalNet",
                List.of("id", "node"),
                row -> model.sources().add(new PowerModel.Source(row.getId("id"), readBus(row, "node"))));
        readTable("Switch", List.of("nodeA", "nodeB", "cond"), row -> {
            if (row.getInteger("cond") != 0) {
                model.couplers().add(new PowerModel.Coupler(readBus(row, "nodeA"), readBus(row, "nodeB")));
            }
        });
    }

    private void readLines() {
        Map<String, BranchType> types = new HashMap<>();
        readTable(
                "LineType",
                List.of("id", "iMax"),
                row -> types.put(
                        row.getId("id"),
                        new BranchType(
                                readOptional(row, "iMax"),
                                StrictMath.hypot(readOptional(row, "r"), readOptional(row, "x")))));
        readTable("Line", List.of("id", "nodeA", "nodeB", "type"), row -> {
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
                row -> types.put(row.getId("id"), new BranchType(readOptional(row, "sR"), readOptional(row, "vmImp"))));
        readTable("Transformer", List.of("id", "nodeHV", "nodeLV", "type"), row -> {
            BranchType type = types.getOrDefault(row.getText("type"), BranchType.UNKNOWN);
            String bus = readBus(row, "nodeLV");
            model.branches()
                    .add(new Branch(
                            row.getId("id"),
                            readBus(row, "nodeHV"),
                            bus,
                            true,
                            requireNonNull(kilovoltsByBus.get(bus)),
                            PowerModel.MEGA * type.rating() * readMaxLoading(row),
                            type.impedance() / type.rating()));
        });
    }

    private void readConnections() {
        readTable("Load", List.of("id", "node", "pLoad"), row -> {
            DeviceKind kind = DEVICE_KINDS_BY_PROFILE_PREFIX.get(
                    row.getText("profile").toUpperCase(Locale.ROOT).split("_", 2)[0]);
            if (kind == null) {
                addInjection(row, InjectionKind.LOAD, "pLoad");
            } else {
                model.units()
                        .add(new FlexibleUnit(row.getId("id"), readBus(row, "node"), kind, readWatts(row, "pLoad"), 0));
            }
        });
        readTable(
                "RES", List.of("id", "node", "type", "pRES"), row -> addInjection(row, readGeneratorKind(row), "pRES"));
        readTable(
                "PowerPlant",
                List.of("id", "node", "pPP"),
                row -> addInjection(row, InjectionKind.OTHER_GENERATION, "pPP"));
        readTable("Storage", List.of("id", "node", "sR"), row -> {
            double watts = readWatts(row, "sR");
            model.units()
                    .add(new FlexibleUnit(row.getId("id"), readBus(row, "node"), DeviceKind.BATTERY, watts, watts));
        });
    }

    /** The type decides the daily shape, so an unknown one is an error unless the profile file supplies the shape. */
    private InjectionKind readGeneratorKind(CsvTable row) {
        String profile = row.getText("profile");
        Optional<InjectionKind> kind =
                InjectionKind.classifyGenerator(row.getText("type")).or(() -> InjectionKind.classifyGenerator(profile));
        if (kind.isEmpty()
                && (generationProfiles == null
                        || CsvTable.findColumns(generationProfiles, List.of(profile))
                                .isEmpty())) {
            throw row.createError(
                    "type",
                    "expected a type that starts with PV, Wind, Biomass or Hydro, or a profile that is a column of --generation-profiles");
        }
        return kind.orElse(InjectionKind.OTHER_GENERATION);
    }

    private void addInjection(CsvTable row, InjectionKind kind, String powerColumn) {
        model.injections()
                .add(new PowerModel.Injection(
                        row.getId("id"),
                        readBus(row, "node"),
                        kind,
                        readWatts(row, powerColumn),
                        row.getText("profile")));
    }

    private void readTable(String name, List<String> columns, Consumer<CsvTable> action) {
        CsvTable.readOptional(findTable(name), columns, ProblemHandler.THROWING, action);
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
        double percent = readOptional(row, "loadingMax");
        return Double.isNaN(percent) ? 1 : percent / 100;
    }

    private static double readOptional(CsvTable row, String column) {
        return row.isEmpty(column) || row.getText(column).equalsIgnoreCase("NULL")
                ? Double.NaN
                : row.getDecimal(column).doubleValue();
    }
}
