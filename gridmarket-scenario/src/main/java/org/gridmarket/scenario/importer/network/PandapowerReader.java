package org.gridmarket.scenario.importer.network;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.scenario.importer.network.PowerModel.Branch;
import org.gridmarket.scenario.importer.network.PowerModel.BranchKind;
import org.gridmarket.scenario.importer.network.PowerModel.FlexibleUnit;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;

/** Reads a pandapower network. */
final class PandapowerReader {
    /** A table with such a column holds elements that are connected to the network or that control it. */
    private static final Pattern ELEMENT_COLUMN = Pattern.compile("(\\w+_)?bus(_dc\\w*)?|object|controller");

    private static final Pattern RESULT_TABLE = Pattern.compile("(_empty_)?res_.*|measurement");

    /** One end of a branch. {@code elementType} is a switch's {@code et}: l, t or t3. */
    private record Terminal(String elementType, String index, String bus) {}

    private final PandapowerFile file;
    private final PowerModel model = new PowerModel();
    private final Map<String, PandapowerRow> busesByIndex = new HashMap<>();
    private final Set<Terminal> openTerminals = new HashSet<>();
    private final Map<Terminal, Double> ratingsVaByTerminal = new HashMap<>();
    private final Map<String, Double> fuseAmperesBySwitchIndex = new HashMap<>();
    private final Set<String> supportedTables = new HashSet<>(Set.of("bus"));
    private final Consumer<String> notes;

    private PandapowerReader(Path path, Consumer<String> notes) {
        this.notes = notes;
        file = new PandapowerFile(path);
        file.readRows("bus", notes).forEach(row -> busesByIndex.put(row.index(), row));
    }

    static PowerModel readModel(Path path, Consumer<String> notes) {
        PandapowerReader reader = new PandapowerReader(path, notes);
        reader.readActiveRows("protection").forEach(reader::addProtection);
        reader.readActiveRows("switch", "bus").forEach(reader::addSwitch);
        reader.readActiveRows("line", "from_bus", "to_bus").forEach(reader::addLine);
        reader.readActiveRows("trafo", "hv_bus", "lv_bus").forEach(reader::addTransformer);
        reader.readActiveRows("trafo3w").forEach(reader::addThreeWindingTransformer);
        reader.readConnections();
        reader.findProfileTables();
        reader.reportUnsupportedElements();
        return reader.model;
    }

    private void readConnections() {
        readActiveRows("ext_grid", "bus").forEach(this::addSource);
        readActiveRows("storage", "bus").forEach(this::addStorage);
        for (String table : List.of("load", "asymmetric_load")) {
            readActiveRows(table, "bus")
                    .forEach(row -> model.addLoad(
                            row.getName(), getBusId(row, "bus"), computeWatts(row), row.getText("profile")));
        }
        for (String table : List.of("motor", "ward", "xward", "shunt")) {
            readActiveRows(table, "bus").forEach(row -> addInjection(row, InjectionKind.CONSTANT_LOAD));
        }
        for (String table : List.of("gen", "sgen", "asymmetric_sgen")) {
            readActiveRows(table, "bus").forEach(this::addGenerator);
        }
    }

    private void findProfileTables() {
        addProfileTable("profiles/load", model.loadProfiles());
        addProfileTable("profiles/renewables", model.generationProfiles());
        addProfileTable("profiles/powerplants", model.generationProfiles());
    }

    private void addProfileTable(String table, List<ProfileTable> destination) {
        if (file.hasTable(table)) {
            destination.add(new PandapowerProfileTable(file, table));
        }
    }

    /** Recognizes element tables by their columns, so that those of a future pandapower version are reported too. */
    private void reportUnsupportedElements() {
        for (String table : file.listTables()) {
            if (!supportedTables.contains(table)
                    && !RESULT_TABLE.matcher(table).matches()
                    && file.readColumns(table).keySet().stream().anyMatch(ELEMENT_COLUMN.asMatchPredicate())) {
                readActiveRows(table).forEach(this::reportUnsupportedElement);
            }
        }
    }

    private void reportUnsupportedElement(PandapowerRow row) {
        notes.accept(row.table() + " '" + row.getName() + "' is not supported and is left out");
    }

    /** A fuse is a protection device that acts on a switch. A relay has no rated current. */
    private void addProtection(PandapowerRow row) {
        double amperes = row.getAttribute("object", "rated_i_a");
        double switchIndex = row.getAttribute("object", "switch_index");
        if (amperes > 0 && switchIndex >= 0) {
            fuseAmperesBySwitchIndex.merge(String.valueOf((long) switchIndex), amperes, Math::min);
        } else {
            reportUnsupportedElement(row);
        }
    }

    private void addSwitch(PandapowerRow row) {
        String elementType = row.getText("et").toLowerCase(Locale.ROOT);
        if (!Set.of("b", "l", "t", "t3").contains(elementType)) {
            throw row.createError("et", "expected b, l, t or t3");
        }
        Terminal terminal = new Terminal(elementType, row.getReference("element"), getBusId(row, "bus"));
        if (row.isFalse("closed")) {
            openTerminals.add(terminal);
        } else if (!elementType.equals("b")) {
            ratingsVaByTerminal.merge(terminal, computeSwitchRatingVa(row), Math::min);
        } else if (isBusActive(row, "element")) {
            addBusSwitch(row, terminal.bus(), getBusId(row, "element"));
        }
    }

    private void addBusSwitch(PandapowerRow row, String firstBus, String secondBus) {
        double ratingVa = computeSwitchRatingVa(row);
        if (Double.isFinite(ratingVa)) {
            double kilovolts = getBus(row, "bus").getNumber("vn_kv");
            model.branches()
                    .add(new Branch(
                            row.getName(), firstBus, secondBus, BranchKind.SWITCH, kilovolts, ratingVa, Double.NaN));
        } else {
            model.couplers().add(new PowerModel.Coupler(firstBus, secondBus));
        }
    }

    /** Returns infinity for a switch with neither a rated current nor a fuse. */
    private double computeSwitchRatingVa(PandapowerRow row) {
        double fuseAmperes = fuseAmperesBySwitchIndex.getOrDefault(row.index(), Double.POSITIVE_INFINITY);
        double switchAmperes = 1000 * readRating(row, "in_ka", PowerModel.MAX_KILOAMPERES);
        return PowerModel.toVoltAmperes(
                getBus(row, "bus").getNumber("vn_kv"),
                switchAmperes > 0 ? Math.min(switchAmperes, fuseAmperes) : fuseAmperes);
    }

    private void addLine(PandapowerRow row) {
        double parallelCount = readPositive(row, "parallel");
        double ohmsPerKm =
                StrictMath.hypot(row.getNumber("r_ohm_per_km", Double.NaN), row.getNumber("x_ohm_per_km", Double.NaN));
        addBranch(
                "l",
                row,
                Branch.ofLine(
                        row.getName(),
                        getBusId(row, "from_bus"),
                        getBusId(row, "to_bus"),
                        getBus(row, "from_bus").getNumber("vn_kv"),
                        1000
                                * readRating(row, "max_i_ka", PowerModel.MAX_KILOAMPERES)
                                * parallelCount
                                * getDerating(row),
                        ohmsPerKm * row.getNumber("length_km", Double.NaN) / parallelCount));
    }

    private void addTransformer(PandapowerRow row) {
        double ratingVa = PowerModel.MEGA * readRating(row, "sn_mva", PowerModel.MAX_TRANSFORMER_MVA);
        double parallelCount = readPositive(row, "parallel");
        addBranch(
                "t",
                row,
                new Branch(
                        row.getName(),
                        getBusId(row, "hv_bus"),
                        getBusId(row, "lv_bus"),
                        BranchKind.TRANSFORMER,
                        getBus(row, "lv_bus").getNumber("vn_kv"),
                        applyCurrentLimit(row, "hv", applyCurrentLimit(row, "lv", ratingVa))
                                * parallelCount
                                * getDerating(row),
                        row.getNumber("vk_percent", Double.NaN) / ratingVa / parallelCount));
    }

    private void addThreeWindingTransformer(PandapowerRow row) {
        for (String side : List.of("hv", "mv", "lv")) {
            String busColumn = side + "_bus";
            if (isBusActive(row, busColumn)) {
                double ratingVa =
                        PowerModel.MEGA * readRating(row, "sn_" + side + "_mva", PowerModel.MAX_TRANSFORMER_MVA);
                addBranch(
                        "t3",
                        row,
                        Branch.ofWinding(
                                row.getName() + " " + side,
                                row.index(),
                                getBusId(row, busColumn),
                                getBus(row, busColumn).getNumber("vn_kv"),
                                applyCurrentLimit(row, side, ratingVa) * getDerating(row)));
            }
        }
    }

    /** The CGMES converter stores each winding's operational limit, in amperes, beside the rating. */
    private double applyCurrentLimit(PandapowerRow row, String side, double ratingVa) {
        double limitVa = PowerModel.toVoltAmperes(
                getBus(row, side + "_bus").getNumber("vn_kv"), row.getNumber("CurrentLimit.value_" + side, 0));
        return limitVa > 0 ? Math.min(ratingVa, limitVa) : ratingVa;
    }

    private double readRating(PandapowerRow row, String column, double maximum) {
        return PowerModel.discardPlaceholder(
                row.getNumber(column, Double.NaN), maximum, row.describeField(column), notes);
    }

    private void addBranch(String elementType, PandapowerRow row, Branch branch) {
        List<Terminal> terminals = Stream.of(branch.fromBus(), branch.toBus())
                .map(bus -> new Terminal(elementType, row.index(), bus))
                .toList();
        if (terminals.stream().noneMatch(openTerminals::contains)) {
            double switchRatingVa = terminals.stream()
                    .mapToDouble(terminal -> ratingsVaByTerminal.getOrDefault(terminal, Double.POSITIVE_INFINITY))
                    .min()
                    .orElseThrow();
            model.branches().add(branch.withRatings(branch.ratingVa(), switchRatingVa));
        }
    }

    private void addSource(PandapowerRow row) {
        model.sources()
                .add(new PowerModel.Source(
                        row.getName(),
                        getBusId(row, "bus"),
                        getMaxImportWatts(row, Double.POSITIVE_INFINITY),
                        getMaxExportWatts(row, Double.POSITIVE_INFINITY)));
    }

    private void addGenerator(PandapowerRow row) {
        if (row.isTrue("slack")) {
            addSource(row);
        } else {
            addInjection(
                    row,
                    InjectionKind.classifyGenerator(row.getText("type"), row.getText("profile"))
                            .orElse(InjectionKind.OTHER_GENERATION));
        }
    }

    private void addInjection(PandapowerRow row, InjectionKind kind) {
        model.injections()
                .add(new PowerModel.Injection(
                        row.getName(), getBusId(row, "bus"), kind, computeWatts(row), row.getText("profile")));
    }

    private double computeWatts(PandapowerRow row) {
        double megawatts = switch (row.table()) {
            case "asymmetric_load", "asymmetric_sgen" ->
                row.getNumber("p_a_mw") + row.getNumber("p_b_mw") + row.getNumber("p_c_mw");
            case "motor" ->
                row.getNumber("pn_mech_mw")
                        * row.getNumber("loading_percent", 100)
                        / row.getNumber("efficiency_percent", 100);
            case "ward", "xward" -> row.getNumber("ps_mw") + row.getNumber("pz_mw", 0);
            case "shunt" -> {
                double busKilovolts = getBus(row, "bus").getNumber("vn_kv");
                double voltageRatio = busKilovolts / row.getNumber("vn_kv", busKilovolts);
                yield row.getNumber("p_mw", 0) * row.getNumber("step", 1) * voltageRatio * voltageRatio;
            }
            default -> row.getNumber("p_mw");
        };
        return PowerModel.MEGA * megawatts * row.getNumber("scaling", 1);
    }

    private void addStorage(PandapowerRow row) {
        String bus = getBusId(row, "bus");
        double megawatts = row.getNumber("sn_mva", Math.abs(row.getNumber("p_mw")));
        if (Double.isNaN(row.getNumber(
                "sn_mva", row.getNumber("max_p_mw", Double.NaN) - row.getNumber("min_p_mw", Double.NaN)))) {
            notes.accept("storage '" + row.getName()
                    + "' has neither sn_mva nor both of min_p_mw and max_p_mw; a missing"
                    + " bound is its stored power, " + Math.round(PowerModel.MEGA * megawatts) / 1000.0 + " kW");
        }
        double inverterWatts = PowerModel.MEGA * row.getNumber("sn_mva", Double.POSITIVE_INFINITY);
        double importWatts = Math.min(inverterWatts, getMaxImportWatts(row, megawatts));
        double exportWatts = Math.min(inverterWatts, getMaxExportWatts(row, megawatts));
        // Only SimBench adds the profile column.
        model.units()
                .add(
                        row.columns().containsKey("profile")
                                ? FlexibleUnit.ofSimBenchStorage(
                                        row.getName(), bus, PowerModel.MEGA * megawatts, -exportWatts, importWatts)
                                : new FlexibleUnit(row.getName(), bus, DeviceKind.BATTERY, importWatts, exportWatts));
    }

    /** Positive power is import both for a source, which generates it, and for storage, which consumes it. */
    private static double getMaxImportWatts(PandapowerRow row, double defaultMegawatts) {
        return PowerModel.MEGA * Math.max(0, row.getNumber("max_p_mw", defaultMegawatts));
    }

    private static double getMaxExportWatts(PandapowerRow row, double defaultMegawatts) {
        return PowerModel.MEGA * Math.max(0, -row.getNumber("min_p_mw", -defaultMegawatts));
    }

    /** Returns the rows that are in service and whose buses are too, and marks {@code table} as supported. */
    private List<PandapowerRow> readActiveRows(String table, String... busColumns) {
        supportedTables.add(table);
        return file.readRows(table, notes).stream()
                .filter(row -> !row.isFalse("in_service")
                        && Arrays.stream(busColumns).allMatch(column -> isBusActive(row, column)))
                .toList();
    }

    private boolean isBusActive(PandapowerRow row, String column) {
        return !getBus(row, column).isFalse("in_service");
    }

    private String getBusId(PandapowerRow row, String column) {
        return "bus " + getBus(row, column).index();
    }

    private PandapowerRow getBus(PandapowerRow row, String column) {
        PandapowerRow bus = busesByIndex.get(row.getReference(column));
        if (bus == null) {
            throw row.createError(column, "the table bus has no such index");
        }
        return bus;
    }

    private double getDerating(PandapowerRow row) {
        double factor = readPositive(row, "df");
        if (factor > 1) {
            notes.accept(row.describeField("df") + ": a derating factor is at most 1, so it counts as 1");
        }
        return Math.min(1, factor) * PowerModel.toLoadingFactor(row.getNumber("max_loading_percent", 0));
    }

    /** Returns a factor of a rating, by default 1. With a factor of 0, the rating would count as missing. */
    private static double readPositive(PandapowerRow row, String column) {
        double factor = row.getNumber(column, 1);
        if (factor <= 0) {
            throw row.createError(column, "expected a number above 0");
        }
        return factor;
    }
}
