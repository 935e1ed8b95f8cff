package org.gridmarket.scenario.importer.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScenarioWriter;
import org.gridmarket.scenario.TestFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkImporterTest {
    private static final NetworkImporter.Options OPTIONS =
            new NetworkImporter.Options(1, 10, new BaseLoadOptions(1, 0, 0, null, null, null, true));

    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "pandapower/mv_oberrhein.json, 2, 4, 37116",
        "pandapower/mv_oberrhein_substations.json, 2, 4, 37116",
        "pandapower/IEEE_European_LV_On_Peak_566.json, 1, 1, 57.358",
        "simbench/1-LV-rural1--0-no_sw, 1, 4, 80",
        "simbench/mv1.101-with-lv, 1, 8, 27990.1"
    })
    void matchesThePublishedFacts(String name, int expectedRootCount, int expectedFeederCount, double expectedLoadKw) {
        Scenario scenario =
                NetworkImporter.importNetwork(TestFiles.getPublicData("networks/" + name), OPTIONS, notes::add);
        Network network = scenario.getNetwork();
        long peakWatts = network.getNodes().stream()
                .mapToLong(node -> findPeakWatts(scenario, node.id()))
                .sum();
        long deviceWatts = TestFiles.readDevices(scenario).stream()
                .filter(device -> device.kind() != DeviceKind.BATTERY)
                .mapToLong(Device::maxImportWatts)
                .sum();

        assertThat(network.getRoots()).hasSize(expectedRootCount);
        assertThat(network.getNodes())
                .filteredOn(node -> network.getAncestorIds(node.id()).size() == 2
                        && !node.id().endsWith(" local"))
                .hasSize(expectedFeederCount);
        assertThat((peakWatts + deviceWatts) / 1000.0).isCloseTo(expectedLoadKw, within(0.05));
        assertThat(notes).allMatch(note -> note.startsWith("base load alone") || note.startsWith("the total ratings"));
    }

    @Test
    void findsTheTransformersFeedersAndDevicesOfSimBench() {
        Scenario scenario = NetworkImporter.importNetwork(
                TestFiles.getPublicData("networks/simbench/mv1.101-with-lv"), OPTIONS, notes::add);
        List<NetworkNode> nodes = scenario.getNetwork().getNodes().stream()
                .filter(node -> node.parentId() != null && !node.id().endsWith(" local"))
                .toList();

        assertThat(nodes.stream()
                        .filter(node -> node.id().contains("Trafo"))
                        .collect(Collectors.groupingBy(node -> node.importLimitWatts() / 1000, Collectors.counting())))
                .isEqualTo(Map.of(50_000L, 1L, 160L, 36L, 250L, 37L, 400L, 17L));
        assertThat(nodes)
                .filteredOn(node -> node.parentId().startsWith("MV1.101-LV"))
                .hasSize(385);
        assertThat(TestFiles.readDevices(scenario).stream()
                        .collect(Collectors.groupingBy(Device::kind, Collectors.counting())))
                .containsEntry(DeviceKind.HEAT_PUMP, 810L)
                .containsEntry(DeviceKind.EV, 848L);
    }

    @Test
    void ignoresLetterCaseInSimBenchFileNamesAndKeywords() {
        TestFiles.writeFile(directory, "NODE.CSV", "id;vmR\nbus;0.4\n");
        TestFiles.writeFile(directory, "res.csv", "id;node;type;pRES\nroof;bus;pv;0.01\n");
        TestFiles.writeFile(directory, "load.csv", "id;node;profile;pLoad\npump;bus;air_semi;0.002\n");

        PowerModel model = SimBenchReader.readModel(directory, null, notes::add);

        assertThat(model.injections()).map(PowerModel.Injection::kind).containsExactly(PowerModel.InjectionKind.SOLAR);
        assertThat(model.units()).map(PowerModel.FlexibleUnit::kind).containsExactly(DeviceKind.HEAT_PUMP);
    }

    @Test
    void takesAGeneratorsKindFromItsProfileNameIfItsTypeIsUnknown() {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\nbus;0.4\n");
        TestFiles.writeFile(directory, "RES.csv", "id;node;type;profile;pRES\nstreet;bus;rooftop;PV3;0.01\n");

        assertThat(SimBenchReader.readModel(directory, null, notes::add).injections())
                .map(PowerModel.Injection::kind)
                .containsExactly(PowerModel.InjectionKind.SOLAR);
    }

    @Test
    void rejectsAnUnknownGeneratorTypeUnlessTheProfileFileHasItsColumn() {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\nbus;0.4\n");
        TestFiles.writeFile(directory, "RES.csv", "id;node;type;profile;pRES\nbay;bus;Tidal;T1;0.01\n");
        Path matchingFile = TestFiles.writeFile(directory, "matching.csv", "time;T1\n");
        Path otherFile = TestFiles.writeFile(directory, "other.csv", "time;T2\n");

        assertThatThrownBy(() -> SimBenchReader.readModel(directory, null, notes::add))
                .hasMessageContainingAll("RES.csv", "row 2", "type", "Tidal");
        assertThatThrownBy(() -> SimBenchReader.readModel(directory, otherFile, notes::add))
                .hasMessageContaining("Tidal");
        assertThat(SimBenchReader.readModel(directory, matchingFile, notes::add).injections())
                .hasSize(1);
    }

    @Test
    void batteryThatIsAddedBesideAMergedLineIsRefused(@TempDir Path outputDirectory) throws IOException {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\na;0.4\nb;0.4\nc;0.4\n");
        TestFiles.writeFile(directory, "ExternalNet.csv", "id;node\ngrid;a\n");
        TestFiles.writeFile(directory, "LineType.csv", "id;iMax;r;x\ncable;100;1;1\n");
        TestFiles.writeFile(directory, "Line.csv", "id;nodeA;nodeB;type;length\nab;a;b;cable;1\nbc;b;c;cable;1\n");
        TestFiles.writeFile(directory, "Load.csv", "id;node;profile;pLoad\nnear;b;H0;0.01\nfar;c;H0;0.01\n");
        ScenarioWriter.write(NetworkImporter.importNetwork(directory, OPTIONS, notes::add), outputDirectory);
        Path devicesFile = outputDirectory.resolve("devices.csv");
        String rows = "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\ncharger,h1,ab,ev,500,0\n";

        Files.writeString(devicesFile, rows);
        assertThat(Scenario.openPartial(outputDirectory)
                        .getNetwork()
                        .getNode("ab")
                        .deviceBound())
                .isEqualTo(new DeviceBound(DeviceBound.UNBOUNDED, 0));
        Files.writeString(devicesFile, rows + "battery,h2,ab,battery,5,5\n");
        assertThatThrownBy(() -> Scenario.openPartial(outputDirectory))
                .hasMessageContainingAll("row 3", "export ratings", "bound of 0 W");
    }

    @Test
    void repeatedRowOrPlaceholderWidensNoSimBenchLimit() {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\na;0.4\nb;0.4\nc;0.4\n");
        TestFiles.writeFile(directory, "ExternalNet.csv", "id;node\ngrid;a\n");
        TestFiles.writeFile(directory, "LineType.csv", "id;iMax;r;x\nknown;100;1;1\nunknown;99999;1;1\n");
        String lines = "id;nodeA;nodeB;type;length\nab;a;b;known;1\nac;a;c;unknown;1\nab;a;b;known;";
        TestFiles.writeFile(directory, "Line.csv", lines + "1");

        assertThat(NetworkImporter.importNetwork(directory, OPTIONS, notes::add)
                        .getNetwork()
                        .getNodes())
                .map(node -> node.importLimitWatts() / 1000)
                .containsExactly(138L, 69L, 69L);
        assertThat(String.join("\n", notes)).contains("value '99999'", "row 4, field id, value 'ab'");

        TestFiles.writeFile(directory, "Line.csv", lines + "2");
        assertThatThrownBy(() -> NetworkImporter.importNetwork(directory, OPTIONS, notes::add))
                .hasMessageContainingAll("Line.csv", "row 4", "same id");
    }

    @Test
    void reportsGeneratorsThatAreAssumedConstant() {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\nbus;0.4\n");
        TestFiles.writeFile(directory, "ExternalNet.csv", "id;node\ngrid;bus\n");
        TestFiles.writeFile(directory, "RES.csv", "id;node;type;pRES\nroof;bus;PV;0.01\nturbine;bus;Wind_MV;2\n");

        NetworkImporter.importNetwork(directory, NetworkImporter.Options.DEFAULTS, notes::add);

        assertThat(notes).singleElement().asString().contains("constant output of 2000 kW", "1 generator", "'turbine'");
    }

    @Test
    void givesTheDevicesOfAnInteriorNodeALeafAndAveragesProfiles() {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\na;0.4\n");
        TestFiles.writeFile(directory, "ExternalNet.csv", "id;node\ngrid;a\n");
        TestFiles.writeFile(
                directory, "Load.csv", "id;node;profile;pLoad\ncar;a;HLS_A_11.0;0.011\nhouse;a;H0-A;0.004\n");
        String rows = IntStream.range(0, 96)
                .mapToObj(index -> "01.01.2016 " + LocalTime.MIDNIGHT.plusMinutes(15L * index) + ";" + index % 2 + "\n")
                .collect(Collectors.joining());
        BaseLoadOptions baseLoad = new BaseLoadOptions(
                1, 1, 1, TestFiles.writeFile(directory, "profiles.csv", "time;H0-A_pload\n" + rows), null, null, true);

        Scenario scenario =
                NetworkImporter.importNetwork(directory, new NetworkImporter.Options(1, 10, baseLoad), notes::add);

        assertThat(TestFiles.readDevices(scenario))
                .containsExactly(new Device("car", "a", "grid local", DeviceKind.EV, 11_000, 0));
        assertThat(scenario.getBaseLoad("grid local")).hasSize(48).allMatch(load -> load.watts() == 2000);
    }

    @ParameterizedTest
    @CsvSource({
        "lv_RES, lv_rural1, SOLAR",
        "lv_RES, WP4, OTHER_GENERATION",
        "mv_rural, mv_rural, OTHER_GENERATION",
        "mixed, hv_mixed, OTHER_GENERATION"
    })
    void readsLumpedGeneration(String type, String profile, PowerModel.InjectionKind expectedKind) {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\nbus;20\n");
        TestFiles.writeFile(
                directory, "RES.csv", "id;node;type;profile;pRES\nlump;bus;" + type + ";" + profile + ";0.4\n");

        assertThat(SimBenchReader.readModel(directory, null, notes::add).injections())
                .containsExactly(new PowerModel.Injection("lump", "bus", expectedKind, 400_000, profile));
    }

    @Test
    void readsSimBenchEquivalentsShuntsStorageBoundsAndThreeWindingTransformers() {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\nh;110\nm;20\nl;10\n");
        TestFiles.writeFile(
                directory,
                "ExternalNet.csv",
                "id;node;calc_type;pExtNet;pWardShunt\ngrid;h;vavm;NULL;NULL\nward;m;Ward;2;0.5\n");
        TestFiles.writeFile(directory, "Shunt.csv", "id;node;p0;vmR;step\nbank;l;0.2;20;2\n");
        TestFiles.writeFile(directory, "Storage.csv", "id;node;sR;pMin;pMax\nstore;l;0.01;-0.004;0\n");
        TestFiles.writeFile(directory, "Transformer3WType.csv", "id;sRHV;sRMV;sRLV\nx;40;30;10\n");
        TestFiles.writeFile(directory, "Transformer3W.csv", "id;nodeHV;nodeMV;nodeLV;type;loadingMax\nT;h;m;l;x;120\n");

        Scenario scenario = NetworkImporter.importNetwork(directory, OPTIONS, notes::add);

        assertThat(scenario.getNetwork().getNodes())
                .map(node -> node.id() + " " + node.importLimitWatts() / 1_000_000)
                .containsExactly("grid 40", "T hv 40", "T mv 30", "T lv 10");
        assertThat(scenario.getBaseLoad("T mv")).map(BaseLoad::watts).containsOnly(2_500_000L);
        assertThat(scenario.getBaseLoad("T lv")).map(BaseLoad::watts).containsOnly(100_000L);
        assertThat(TestFiles.readDevices(scenario))
                .containsExactly(new Device("store", "l", "T lv", DeviceKind.BATTERY, 10_000, 4000));
        assertThat(notes).isEmpty();
    }

    @Test
    void readsHourlyProfilesFromTheModelDirectoryUnlessDisabled() {
        writeModelWithHourlyProfile(IntStream.range(0, 24).filter(hour -> hour != 2));
        NetworkImporter.Options disabled =
                new NetworkImporter.Options(1, 10, new BaseLoadOptions(1, 1, 1, null, null, null, false));

        assertThat(NetworkImporter.importNetwork(directory, OPTIONS, notes::add).getBaseLoad("grid local"))
                .map(BaseLoad::watts)
                .startsWith(0L, 0L, 1000L, 1000L, 1000L, 1000L, 3000L)
                .endsWith(23_000L);
        assertThat(findPeakWatts(NetworkImporter.importNetwork(directory, disabled, notes::add), "grid local"))
                .isEqualTo(1000);
        assertThat(notes).singleElement().asString().contains("2016-03-27", "LoadProfile.csv", "25 half hours");
    }

    @Test
    void rejectsAProfileThatCoversPartOfADay() {
        writeModelWithHourlyProfile(IntStream.range(0, 12));

        assertThatThrownBy(() -> NetworkImporter.importNetwork(directory, OPTIONS, notes::add))
                .hasMessageContainingAll("LoadProfile.csv", "2016-03-27", "13:00");
    }

    @Test
    void rejectsAnEmptyProfileFile() {
        writeModelWithHourlyProfile(IntStream.empty());
        TestFiles.writeFile(directory, "LoadProfile.csv", "");

        assertThatThrownBy(() -> NetworkImporter.importNetwork(directory, OPTIONS, notes::add))
                .hasMessageContaining("LoadProfile.csv: no header row");
    }

    /** Writes a load of 1 kW whose factor is the hour of the day. */
    private void writeModelWithHourlyProfile(IntStream hours) {
        TestFiles.writeFile(directory, "Node.csv", "id;vmR\na;0.4\n");
        TestFiles.writeFile(directory, "ExternalNet.csv", "id;node\ngrid;a\n");
        TestFiles.writeFile(directory, "Load.csv", "id;node;profile;pLoad\nhouse;a;H0-A;0.001\n");
        TestFiles.writeFile(
                directory,
                "LoadProfile.csv",
                hours.mapToObj(hour -> "27.03.2016 " + hour + ":00;" + hour)
                        .collect(Collectors.joining("\n", "time;H0-A_pload\n", "")));
    }

    static long findPeakWatts(Scenario scenario, String nodeId) {
        return scenario.getBaseLoad(nodeId).stream().mapToLong(BaseLoad::watts).reduce(0, Math::max);
    }
}
