package org.gridmarket.scenario.importer.network;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.scenario.importer.network.PowerModel.Branch;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;

/** Reads a pandapower network. */
final class PandapowerReader {
    private static final List<String> UNSUPPORTED_TABLES =
            List.of("impedance", "dcline", "tcsc", "vsc", "ward", "xward", "motor");

    /** One end of a branch. {@code elementType} is a switch's {@code et}: l, t or t3. */
    private record Terminal(String elementType, String index, String bus) {}

    private final PandapowerFile file;
    private final PowerModel model = new PowerModel();
    private final Map<String, PandapowerRow> busesByIndex = new HashMap<>();
    private final Set<Terminal> openTerminals = new HashSet<>();

    private PandapowerReader(Path path) {
        file = new PandapowerFile(path);
        file.readRows("bus").forEach(row -> busesByIndex.put(row.index(), row));
    }

    static PowerModel readModel(Path path, Consumer<String> notes) {
        PandapowerReader reader = new PandapowerReader(path);
        reader.readActiveRows("switch", "bus").forEach(reader::addSwitch);
        reader.readActiveRows("line", "from_bus", "to_bus").forEach(reader::addLine);
        reader.readActiveRows("trafo", "hv_bus", "lv_bus").forEach(reader::addTransformer);
        reader.readActiveRows("trafo3w").forEach(reader::addThreeWindingTransformer);
        reader.readConnections();
        for (String table : UNSUPPORTED_TABLES) {
            reader.readActiveRows(table)
                    .forEach(row -> notes.accept(table + " '" + row.getName() + "' is not supported and is left out"));
        }
        return reader.model;
    }

    private void readConnections() {
        readActiveRows("ext_grid", "bus").forEach(this::addSource);
        readActiveRows("storage", "bus").forEach(this::addStorage);
        for (String table : List.of("load", "asymmetric_load")) {
            readActiveRows(table, "bus").forEach(row -> addInjection(row, InjectionKind.LOAD));
        }
        for (String table : List.of("gen", "sgen", "asymmetric_sgen")) {
            readActiveRows(table, "bus").forEach(this::addGenerator);
        }
    }

    private void addSwitch(PandapowerRow row) {
        if (row.isFalse("closed")) {
            openTerminals.add(new Terminal(row.getText("et"), row.getReference("element"), getBusId(row, "bus")));
        } else if (row.getText("et").equals("b") && isBusActive(row, "element")) {
            model.couplers().add(new PowerModel.Coupler(getBusId(row, "bus"), getBusId(row, "element")));
        }
    }

    private void addLine(PandapowerRow row) {
        double parallelCount = row.getNumber("parallel", 1);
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
                        1000 * row.getNumber("max_i_ka", Double.NaN) * parallelCount * getDerating(row),
                        ohmsPerKm * row.getNumber("length_km", Double.NaN) / parallelCount));
    }

    private void addTransformer(PandapowerRow row) {
        double ratingVa = PowerModel.MEGA * row.getNumber("sn_mva", Double.NaN) * row.getNumber("parallel", 1);
        addBranch(
                "t",
                row,
                new Branch(
                        row.getName(),
                        getBusId(row, "hv_bus"),
                        getBusId(row, "lv_bus"),
                        true,
                        getBus(row, "lv_bus").getNumber("vn_kv"),
                        ratingVa * getDerating(row),
                        row.getNumber("vk_percent", Double.NaN) / ratingVa));
    }

    /** Adds one branch per winding, joined at a star point. */
    private void addThreeWindingTransformer(PandapowerRow row) {
        for (String side : List.of("hv", "mv", "lv")) {
            String busColumn = side + "_bus";
            if (isBusActive(row, busColumn)) {
                double ratingVa = PowerModel.MEGA * row.getNumber("sn_" + side + "_mva", Double.NaN) * getDerating(row);
                addBranch(
                        "t3",
                        row,
                        new Branch(
                                row.getName() + " " + side,
                                "star " + row.index(),
                                getBusId(row, busColumn),
                                true,
                                getBus(row, busColumn).getNumber("vn_kv"),
                                ratingVa,
                                Double.NaN));
            }
        }
    }

    private void addBranch(String elementType, PandapowerRow row, Branch branch) {
        if (Stream.of(branch.fromBus(), branch.toBus())
                .noneMatch(bus -> openTerminals.contains(new Terminal(elementType, row.index(), bus)))) {
            model.branches().add(branch);
        }
    }

    private void addSource(PandapowerRow row) {
        model.sources().add(new PowerModel.Source(row.getName(), getBusId(row, "bus")));
    }

    private void addGenerator(PandapowerRow row) {
        if (row.getText("slack").equals("true")) {
            addSource(row);
        } else {
            addInjection(
                    row, InjectionKind.classifyGenerator(row.getText("type")).orElse(InjectionKind.OTHER_GENERATION));
        }
    }

    private void addInjection(PandapowerRow row, InjectionKind kind) {
        double megawatts = row.table().startsWith("asymmetric")
                ? row.getNumber("p_a_mw") + row.getNumber("p_b_mw") + row.getNumber("p_c_mw")
                : row.getNumber("p_mw");
        model.injections()
                .add(new PowerModel.Injection(
                        row.getName(),
                        getBusId(row, "bus"),
                        kind,
                        PowerModel.MEGA * megawatts * row.getNumber("scaling", 1),
                        ""));
    }

    private void addStorage(PandapowerRow row) {
        double megawatts = row.getNumber("sn_mva", Math.abs(row.getNumber("p_mw")));
        model.units()
                .add(new PowerModel.FlexibleUnit(
                        row.getName(),
                        getBusId(row, "bus"),
                        DeviceKind.BATTERY,
                        PowerModel.MEGA * Math.max(0, row.getNumber("max_p_mw", megawatts)),
                        PowerModel.MEGA * Math.max(0, -row.getNumber("min_p_mw", -megawatts))));
    }

    /** Returns the rows that are in service and whose buses are too. */
    private List<PandapowerRow> readActiveRows(String table, String... busColumns) {
        return file.readRows(table).stream()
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

    private static double getDerating(PandapowerRow row) {
        double maxLoadingPercent = row.getNumber("max_loading_percent", 0);
        return row.getNumber("df", 1) * (maxLoadingPercent > 0 ? Math.min(1, maxLoadingPercent / 100) : 1);
    }
}
