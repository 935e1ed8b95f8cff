package org.gridmarket.scenario.importer.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.scenario.importer.network.NetworkImporterTest.findPeakWatts;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TestFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PandapowerImportTest {
    private static final NetworkImporter.Options OPTIONS = new NetworkImporter.Options(1, 10, BaseLoadOptions.DEFAULTS);
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** A 400 kVA transformer from bus 0 to 1, a 270 A cable on to bus 2, and the unconnected bus 3. */
    private static final Map<String, String> STREET = Map.of(
            "bus", formatFrame("vn_kv", "20", "0.4", "0.4", "0.4"),
            "ext_grid", formatFrame("name bus", "'grid',0"),
            "trafo", formatFrame("name hv_bus lv_bus sn_mva", "'T',0,1,0.4"),
            "line", formatFrame("name from_bus to_bus max_i_ka", "'cable',1,2,0.27"));

    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void readsPandapowerByIndexAndRespectsOpenSwitches() throws IOException {
        Path file = writePandapower(Map.of(
                "bus", "{'columns':['vn_kv'],'index':[9,4,7],'data':[[20],[0.4],[0.4]]}",
                "ext_grid", "{'columns':['bus'],'index':[0],'data':[[9]]}",
                "trafo",
                        "{'columns':['name','hv_bus','lv_bus','sn_mva','parallel'],'index':[0],'data':[['T',9,4,0.25,2]]}",
                "line", "{'columns':['from_bus','to_bus','max_i_ka'],'index':[5],'data':[[4,7,0.1]]}",
                "switch", "{'columns':['bus','element','et','closed'],'index':[0],'data':[[7,5,'l',false]]}",
                "load", "{'columns':['bus','p_mw','scaling'],'index':[0,1],'data':[[4,0.1,0.5],[7,0.1,1]]}",
                "storage", "{'columns':['bus','p_mw','sn_mva'],'index':[3],'data':[[4,0,0.01]]}"));

        Scenario scenario = NetworkImporter.importNetwork(file, OPTIONS, notes::add);

        assertThat(scenario.getNetwork().getNode("T"))
                .isEqualTo(new NetworkNode("T", "ext_grid 0", NodeKind.FEEDER, 500_000, 500_000));
        assertThat(scenario.getMarginWatts("T")).isEqualTo(50_000);
        assertThat(findPeakWatts(scenario, "T")).isEqualTo(50_000);
        assertThat(TestFiles.readDevices(scenario))
                .containsExactly(new Device("storage 3", "bus 4", "T", DeviceKind.BATTERY, 10_000, 10_000));
        assertThat(notes).containsExactly("'load 1' is on an island without a supply and is left out");
    }

    @Test
    void namesAReferenceToAnUnknownBus() throws IOException {
        Path file = writePandapower(Map.of(
                "bus",
                "{'columns':[],'index':[],'data':[]}",
                "ext_grid",
                "{'columns':['bus'],'index':[0],'data':[[9]]}"));

        assertThatThrownBy(() -> NetworkImporter.importNetwork(file, OPTIONS, notes::add))
                .hasMessageContaining("table ext_grid, row 0, field bus, value '9'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1,0,'l',true,0.1   | grid 400, T 400, cable 69
            2,0,'l',true,0.1   | grid 400, T 400, cable 69
            1,0,'l',true,0.63  | grid 400, T 400, cable 187
            1,0,'l',true,NaN   | grid 400, T 400, cable 187
            0,0,'t',true,0.01  | grid 346, T 346, cable 187
            1,0,'t',true,0.4   | grid 277, T 277, cable 187
            2,3,'b',true,0.1   | grid 400, T 400, cable 187, switch 0 69
            2,3,'b',true,null  | grid 400, T 400, cable 187
            2,3,'b',false,0.1  | grid 400, T 400, cable 187
            """)
    void limitsFlowToTheRatedCurrentOfASwitch(String row, String expectedLimits) throws IOException {
        Scenario scenario = importStreet(Map.of("switch", formatFrame("bus element et closed in_ka", row)));

        assertThat(describeLimits(scenario)).isEqualTo(expectedLimits);
    }

    @Test
    void switchDoesNotSupplyAMissingLineRating() throws IOException {
        Scenario scenario = importStreet(Map.of(
                "line", formatFrame("name from_bus to_bus max_i_ka", "'cable',1,2,null"),
                "switch", formatFrame("bus element et in_ka", "1,0,'l',2", "1,3,'b',2")));

        assertThat(scenario.getNetwork().getNode("cable").importLimitWatts()).isZero();
    }

    @Test
    void limitsFlowToTheRatedCurrentOfAFuse() throws IOException {
        Scenario scenario = importStreet(
                Map.of(
                        "switch", formatFrame("bus element et in_ka", "1,0,'l',0.63"),
                        "protection",
                                formatFrame(
                                        "object",
                                        "{'_class':'Fuse','_object':'{\\'switch_index\\':{\\'_object\\':0},\\'rated_i_a\\':100}'}")));

        assertThat(describeLimits(scenario)).endsWith("cable 69");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            max_i_ka    | 99999  | value '99999'
            max_i_ka    | 999    | value '999'
            max_i_ka df | 0.27,5 | field df
            """)
    void impossibleValueWidensNoLimit(String columns, String values, String expectedNote) throws IOException {
        Scenario scenario = importStreet(Map.of(
                "line",
                formatFrame(
                        "name from_bus to_bus " + columns,
                        "'head',1,2," + values,
                        "'tail',2,3,0.27" + (columns.endsWith("df") ? ",1" : ""))));

        assertThat(describeLimits(scenario)).isEqualTo("grid 400, T 400, head 187");
        assertThat(notes).first().asString().contains("table line, row 0", expectedNote);
    }

    @Test
    void repeatedLineIsNotAParallelOne() throws IOException {
        String frame = formatFrame(
                "name from_bus to_bus max_i_ka r_ohm_per_km x_ohm_per_km length_km",
                "'cable',1,2,0.27,1,1,1",
                "'cable',1,2,0.27,1,1,1");

        assertThat(describeLimits(importStreet(Map.of("line", frame.replace("[0, 1]", "[0, 0]")))))
                .endsWith("cable 187");
        assertThat(notes)
                .containsExactly(
                        directory.resolve("network.json") + ", table line: 'cable' is repeated, and counts once");
    }

    @ParameterizedTest
    @CsvSource({"lv, 400, 277", "hv, 10, 346", "lv, 9999, 400", "lv, null, 400"})
    void limitsATransformerToItsOperationalCurrent(String side, String amperes, int expectedKw) throws IOException {
        Scenario scenario = importStreet(Map.of(
                "trafo",
                formatFrame("name hv_bus lv_bus sn_mva CurrentLimit.value_" + side, "'T',0,1,0.4," + amperes)));

        assertThat(describeLimits(scenario)).contains("T " + expectedKw);
    }

    @Test
    void negativeLoadIsAGenerator() throws IOException {
        Scenario scenario = importStreet(Map.of("load", formatFrame("name bus p_mw", "'roof',2,-0.05")));

        assertThat(scenario.getBaseLoad("cable")).map(BaseLoad::watts).containsOnly(-50_000L);
        assertThat(notes).hasSize(2).allMatch(note -> note.contains("'roof'") && note.contains("generator"));
    }

    @Test
    void reportsStorageWithoutARating() throws IOException {
        Scenario scenario = importStreet(Map.of("storage", formatFrame("name bus p_mw sn_mva", "'idle',2,0,null")));

        assertThat(describeDevices(scenario)).containsExactly("BATTERY 0 0");
        assertThat(notes).singleElement().asString().contains("'idle'", "sn_mva", "0.0 kW");
    }

    @Test
    void limitsTheRootToTheBoundsOfTheExternalGrid() throws IOException {
        Scenario scenario =
                importStreet(Map.of("ext_grid", formatFrame("name bus max_p_mw min_p_mw", "'grid',0,0.15,-0.05")));

        assertThat(scenario.getNetwork().getNode("grid"))
                .isEqualTo(new NetworkNode("grid", null, NodeKind.GSP, 150_000, 50_000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            motor | pn_mech_mw loading_percent efficiency_percent | 0.016,50,80
            ward  | ps_mw pz_mw                                   | 0.007,0.003
            xward | ps_mw pz_mw                                   | 0.007,0.003
            shunt | p_mw step vn_kv                               | 0.02,2,0.8
            """)
    void countsOtherConsumersAsConstantBaseLoad(String table, String columns, String values) throws IOException {
        Scenario scenario = importStreet(Map.of(table, formatFrame("bus " + columns, "2," + values)));

        assertThat(scenario.getBaseLoad("cable")).map(BaseLoad::watts).containsOnly(10_000L);
    }

    @Test
    void reportsTheElementsOfAnUnknownTable() throws IOException {
        importStreet(Map.of(
                "electrolyser", formatFrame("name bus in_service", "'running',2,true", "'retired',2,false"),
                "res_electrolyser", formatFrame("bus", "2"),
                "bus_geodata", formatFrame("x y", "1,2")));

        assertThat(notes).containsExactly("electrolyser 'running' is not supported and is left out");
    }

    @Test
    void limitsStorageToItsInverterAndItsBounds() throws IOException {
        Scenario scenario =
                importStreet(Map.of("storage", formatFrame("bus p_mw sn_mva min_p_mw max_p_mw", "2,0,0.005,-0.003,1")));

        assertThat(describeDevices(scenario)).containsExactly("BATTERY 5000 3000");
    }

    @Test
    void readsTheDevicesAndProfilesOfASimBenchModel() throws IOException {
        Map<String, Object> tables = wrapFrames(STREET);
        tables.putAll(wrapFrames(Map.of(
                "load",
                        formatFrame(
                                "bus p_mw profile",
                                "2,0.003,'H0-A'",
                                "2,0.011,'HLS_A_11.0'",
                                "2,0.004,'Air_Parallel_1'"),
                "sgen", formatFrame("bus p_mw type profile", "2,0.002,'lv_RES','lv_rural1'"),
                "storage",
                        formatFrame(
                                "bus p_mw sn_mva min_p_mw max_p_mw profile",
                                "2,-0.005,0.005,-0.005,0,'Storage_PV1'"))));
        tables.put(
                "profiles",
                wrapFrames(Map.of(
                        "load", formatProfile("H0-A_pload", 0.5), "renewables", formatProfile("lv_rural1", 0.1))));

        Scenario scenario = NetworkImporter.importNetwork(writeNetwork(tables), OPTIONS, notes::add);

        assertThat(describeDevices(scenario))
                .containsExactlyInAnyOrder("EV 11000 0", "HEAT_PUMP 4000 0", "BATTERY 5000 5000");
        assertThat(scenario.getBaseLoad("cable")).map(BaseLoad::watts).containsOnly(1300L);
    }

    @Test
    void readsANetworkThatIsOneLongString() throws IOException {
        // The layout of pandapower 2.0, at a length above Jackson's default limit.
        Path file = writeNetwork(MAPPER.writeValueAsString(wrapFrames(STREET)) + " ".repeat(21_000_000));

        assertThat(describeLimits(NetworkImporter.importNetwork(file, OPTIONS, notes::add)))
                .isEqualTo("grid 400, T 400, cable 187");
    }

    @Test
    void rejectsVersionOne() throws IOException {
        Map<String, Object> tables = wrapFrames(STREET);
        tables.put("version", 1.6);
        Path file = writeNetwork(tables);

        assertThatThrownBy(() -> NetworkImporter.importNetwork(file, OPTIONS, notes::add))
                .hasMessageContainingAll("pandapower 1.6", "2.0 or later");
    }

    /** Imports {@link #STREET} with {@code frames} added or replaced. */
    private Scenario importStreet(Map<String, String> frames) throws IOException {
        Map<String, String> allFrames = new HashMap<>(STREET);
        allFrames.putAll(frames);
        return NetworkImporter.importNetwork(writePandapower(allFrames), OPTIONS, notes::add);
    }

    private Path writePandapower(Map<String, String> frames) throws IOException {
        return writeNetwork(wrapFrames(frames));
    }

    private Path writeNetwork(Object content) throws IOException {
        return TestFiles.writeFile(directory, "network.json", MAPPER.writeValueAsString(Map.of("_object", content)));
    }

    private static Map<String, Object> wrapFrames(Map<String, String> frames) {
        Map<String, Object> tables = new HashMap<>();
        frames.forEach(
                (name, frame) -> tables.put(name, Map.of("_class", "DataFrame", "_object", frame.replace('\'', '"'))));
        return tables;
    }

    private static String formatFrame(String columns, String... rows) {
        return "{'columns':['" + columns.replace(" ", "','") + "'],'index':"
                + IntStream.range(0, rows.length).boxed().toList() + ",'data':[[" + String.join("],[", rows) + "]]}";
    }

    private static String formatProfile(String column, double factor) {
        return formatFrame(
                "time " + column,
                IntStream.range(0, 96)
                        .mapToObj(index -> "'01.01.2016 " + LocalTime.MIDNIGHT.plusMinutes(15L * index) + "'," + factor)
                        .toArray(String[]::new));
    }

    private static String describeLimits(Scenario scenario) {
        return scenario.getNetwork().getNodes().stream()
                .map(node -> node.id() + " " + node.importLimitWatts() / 1000)
                .collect(Collectors.joining(", "));
    }

    private static List<String> describeDevices(Scenario scenario) {
        return TestFiles.readDevices(scenario).stream()
                .map(device -> device.kind() + " " + device.maxImportWatts() + " " + device.maxExportWatts())
                .toList();
    }
}
