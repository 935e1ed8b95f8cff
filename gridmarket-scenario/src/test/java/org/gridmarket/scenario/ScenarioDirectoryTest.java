package org.gridmarket.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.scenario.TestFiles.readAll;
import static org.gridmarket.scenario.TestFiles.toMillis;
import static org.gridmarket.scenario.TestFiles.writeFile;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioDirectoryTest {
    private static final String NETWORK =
            "node_id,parent_id,kind,import_limit_kw,export_limit_kw,margin_kw\nf1,g1,feeder,50,40,2.5\ng1,,gsp,100,100,\n";
    private static final String DEVICES =
            "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\nd1,h1,f1,Heat Pump,7,0\n";
    private static final String ORDERS = String.join(",", OrdersFile.COLUMNS) + "\n";

    @TempDir
    Path directory;

    @BeforeEach
    void writeRequiredFiles() {
        writeFile(directory, "network.csv", NETWORK);
        writeFile(directory, "devices.csv", DEVICES);
        writeFile(directory, "supply.csv", """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2027-01-12T17:00:00Z,g1,2027-01-12T18:00:00Z,80,50
                2027-01-12T17:30:00Z,g1,2027-01-12T18:00:00Z,90,100
                2027-01-12T17:00:00Z,g1,2027-01-12T18:00:00Z,-5.25,50
                """);
    }

    @Test
    void setsUpMarketsInAnOrderThatAShardAccepts() {
        writeFile(directory, "parameters.csv", "name,value\nslot_minutes,15\n");
        writeFile(directory, "base_load.csv", "node_id,start,load_kw\nf1,2027-01-12T18:00:00Z,-3\n");
        Scenario scenario = Scenario.open(directory);
        List<Operation> operations = new ArrayList<>();

        scenario.forEachSetupOperation(operations::add);

        assertThat(operations)
                .containsExactly(
                        new Operation.Configure(MarketParameters.DEFAULTS.withValues(Map.of("slot_minutes", 15L))),
                        Operation.AddMarket.of(scenario.getNetwork(), "g1"),
                        Operation.AddMarket.of(scenario.getNetwork(), "f1"),
                        new Operation.EnrolDevices(
                                "f1", List.of(new Device("d1", "h1", "f1", DeviceKind.HEAT_PUMP, 7000, 0))),
                        new Operation.OpenMarket("g1"),
                        new Operation.SetMargin("f1", 2500),
                        new Operation.SetBaseLoad("f1", List.of(new BaseLoad(toMillis("2027-01-12T18:00:00Z"), -3000))),
                        new Operation.OpenMarket("f1"));
        assertThat(scenario.getEndMillis()).isEqualTo(toMillis("2027-01-12T18:15:00Z"));
    }

    @Test
    void readsAndReplacesFilesInAnyLetterCase() {
        writeFile(directory, "Base_Load.CSV", "node_id,start,load_kw\nf1,2027-01-12T18:00:00Z,8\n");

        ScenarioWriter.write(Scenario.open(directory), directory);

        assertThat(Scenario.open(directory).getBaseLoad("f1"))
                .map(BaseLoad::watts)
                .containsExactly(8000L);
    }

    @Test
    void readsFileWithAnotherWordSeparatorAndIgnoresCompanionFiles() {
        writeFile(directory, "base-load.csv", "node_id,start,load_kw\nf1,2027-01-12T18:00:00Z,8\n");
        writeFile(directory, "._base-load.csv", "");
        writeFile(directory, "base-load.csv~", "");

        assertThat(Scenario.open(directory).getBaseLoad("f1"))
                .map(BaseLoad::watts)
                .containsExactly(8000L);
    }

    @ParameterizedTest
    @CsvSource({"300, 40, '', import_limit_kw, 300, 50", "50, 40.001, no, export_limit_kw, 40.001, 40"})
    void rejectsUnconfirmedLimitAboveTheRating(
            String importKw, String exportKw, String confirmation, String column, String value, int ratingKw) {
        writeLimitRows("50,40,", String.join(",", importKw, exportKw, confirmation));

        assertThatThrownBy(() -> Scenario.open(directory))
                .hasMessageContainingAll(
                        "events.csv, row 3, field " + column + ", value '" + value + "'",
                        "rating of node 'f1', " + ratingKw + " kW",
                        "yes in the column above_rating");
    }

    @Test
    void confirmedLimitAboveTheRatingIsReadAndWritten() {
        writeLimitRows("300,40,Yes", "20,40,");

        ScenarioWriter.write(Scenario.open(directory), directory);

        assertThat(Scenario.open(directory).getTimedOperations())
                .map(TimedOperation::operation)
                .filteredOn(Operation.SetLimit.class::isInstance)
                .map(limit -> ((Operation.SetLimit) limit).importLimitWatts())
                .containsExactly(300_000L, 20_000L);
        assertThat(directory.resolve("events.csv")).content().containsSubsequence(",yes", ",no");
    }

    private void writeLimitRows(String firstValues, String secondValues) {
        writeFile(directory, "events.csv", """
                time,action,node_id,start,end,import_limit_kw,export_limit_kw,above_rating
                2027-01-12T17:00:00Z,set_limit,f1,2027-01-12T18:00:00Z,2027-01-12T19:00:00Z,%s
                2027-01-12T17:00:00Z,set_limit,f1,2027-01-12T19:00:00Z,2027-01-12T20:00:00Z,%s
                """.formatted(firstValues, secondValues));
    }

    @Test
    void rejectsMarginColumnWithoutItsUnit() {
        writeFile(
                directory,
                "network.csv",
                "node_id,parent_id,kind,import_limit_kw,export_limit_kw,Margin\ng,,gsp,10,10,8\n");

        assertThatThrownBy(() -> Scenario.open(directory))
                .hasMessageContaining("network.csv, row 1: the column 'Margin' is unknown; rename it to margin_kw");
    }

    @Test
    void keepsMinimumPowersThroughARewrite() {
        writeFile(directory, "devices.csv", """
                device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw,min_power_kw
                d1,h1,f1,ev,7,0,0
                d2,h2,f1,ev,7,0,
                """);
        writeFile(directory, "orders.csv", ORDERS.strip() + """
                ,min_power_kw
                2027-01-12T17:00:00Z,place,d1,o1,buy,3,,2027-01-12T18:30:00Z,7,gold,,2
                """);

        ScenarioWriter.write(Scenario.open(directory), directory);

        Scenario scenario = Scenario.open(directory);
        List<Operation> operations = new ArrayList<>();
        scenario.forEachSetupOperation(operations::add);
        assertThat(operations)
                .contains(new Operation.EnrolDevices(
                        "f1",
                        List.of(
                                new Device("d1", "h1", "f1", DeviceKind.EV, 7000, 0, 0),
                                new Device("d2", "h2", "f1", DeviceKind.EV, 7000, 0, 1380))));
        assertThat(readAll(scenario.openOrders(refusal -> {})))
                .map(row -> row.terms().minPowerWatts())
                .containsExactly(2000L);
    }

    @Test
    void sortsTheTimelineAndSkipsRowsThatNoMarketAccepts() {
        writeFile(directory, "orders.csv", ORDERS + """
                2027-01-12T17:30:00Z,cancel,d1,o1
                2027-01-12T17:10:00Z,place,d1,o2,buy,0,2027-01-12T18:00:00Z,2027-01-12T18:30:00Z,7,gold,
                2027-01-12T17:00:00Z,place,d1,o1,buy,3,2027-01-12T18:00:00Z,2027-01-12T18:30:00Z,7,gold,99.999
                """);
        long slotMillis = toMillis("2027-01-12T18:00:00Z");
        OrderTerms terms =
                new OrderTerms(Side.BUY, 3000, slotMillis, slotMillis + 1_800_000, 7000, ServiceLevel.GOLD, 9999);
        List<String> refusals = new ArrayList<>();

        assertThat(readAll(Scenario.open(directory).openTimeline(refusals::add)))
                .containsExactly(
                        createPublication("2027-01-12T17:00:00Z", new Tranche(-525, 50_000), new Tranche(8000, 50_000)),
                        new OrderRow(toMillis("2027-01-12T17:00:00Z"), Action.PLACE, "d1", "o1", terms),
                        createPublication("2027-01-12T17:30:00Z", new Tranche(9000, 100_000)),
                        new OrderRow(toMillis("2027-01-12T17:30:00Z"), Action.CANCEL, "d1", "o1", null));
        assertThat(refusals).singleElement().asString().contains("orders.csv, row 3, field energy_kwh, value '0'");
    }

    @Test
    void rejectsAMalformedLastOrderBeforeReturningTheFirst() {
        writeFile(
                directory,
                "orders.csv",
                ORDERS + "2027-01-12T17:30:00Z,cancel,d1,o1\n".repeat(5000) + "soon,cancel,d1,o1\n");

        assertThatThrownBy(() -> Scenario.open(directory).openOrders(refusal -> {}))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(directory.resolve("orders.csv") + ", row 5002, field time, value 'soon'");
    }

    @Test
    void onlyAPartialScenarioMayLackSupplyAndDevices(@TempDir Path networkDirectory) {
        writeFile(networkDirectory, "network.csv", NETWORK);
        List<Device> devices = new ArrayList<>();

        Scenario scenario = Scenario.openPartial(networkDirectory);
        scenario.forEachDevice(devices::add);

        assertThat(devices).isEmpty();
        assertThat(scenario.getTimedOperations()).isEmpty();
        assertThatThrownBy(() -> Scenario.open(networkDirectory)).hasMessageContaining("devices.csv");
    }

    @Test
    void validatorListsEveryProblemOnce() {
        writeFile(directory, "network.csv", NETWORK + "a,a,substation,1,1\nf2,g1,feeder,-1,1\nf3,g9,feeder,1,1\n");
        writeFile(directory, "devices.csv", DEVICES + "d2,h2,g1,ev,7,0\nd1,h3,f2,ev,7,0\nd3,h1,f3,ev,7,0\n");
        writeFile(directory, "parameters.csv", "name,value\nhorizon_hours,24\nslot_minutes,7\n");
        writeFile(directory, "base_load.csv", "node_id,start,load_kw\nf1,2027-01-12T18:10:00Z,1\n");
        writeFile(directory, "orders.csv", ORDERS + "2027-01-12T17:30:00Z,cancel,d9,o1\n");
        List<String> errors = new ArrayList<>();
        List<String> warnings = new ArrayList<>();

        ScenarioValidator.validateDirectory(directory, errors::add, warnings::add);

        assertThat(errors)
                .map(error -> error.substring(directory.toString().length() + 1))
                .containsExactly(
                        "parameters.csv, row 3, field value, value '7': slot_minutes 7 is not 5, 15 or 30",
                        "network.csv, row 5, field import_limit_kw, value '-1': expected a number from 0 to "
                                + InputBounds.MAX_NODE_WATTS / 1000,
                        "network.csv, row 4, field parent_id, value 'a': the network has a cycle: a -> a",
                        "network.csv, row 6, field parent_id, value 'g9': the node is not in network.csv",
                        "devices.csv, row 3, field feeder_id, value 'g1': the node is not a feeder",
                        "devices.csv, row 4, field device_id, value 'd1': the device is defined twice",
                        "devices.csv, row 5, field home_id, value 'h1': the home also has a device on feeder 'f1'",
                        "base_load.csv, row 2, field start, value '2027-01-12T18:10:00Z': expected the start of a 30-minute period");
        assertThat(warnings).singleElement().asString().contains("value 'd9': the device is not in devices.csv");
    }

    @Test
    void openRejectsADuplicateDevice() {
        writeFile(directory, "devices.csv", DEVICES + "d1,h2,f1,ev,7,0\n");

        assertThatThrownBy(() -> Scenario.open(directory))
                .hasMessageContaining("row 3, field device_id, value 'd1': the device is defined twice");
    }

    @Test
    void failedWriteLeavesTheDirectoryUnchanged() {
        writeFile(
                directory,
                "orders.csv",
                ORDERS + "2027-01-12T17:10:00Z,place,d1,o2,buy,0,,2027-01-12T18:30:00Z,7,gold,\n");

        assertThatThrownBy(() -> ScenarioWriter.write(Scenario.open(directory), directory))
                .isInstanceOf(InvalidInputException.class);

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder("network.csv", "devices.csv", "supply.csv", "orders.csv");
        assertThat(directory.resolve("devices.csv")).hasContent(DEVICES);
    }

    @Test
    void externalSortIsStable() {
        SplittableRandom random = new SplittableRandom(1);
        List<OrderRow> rows = IntStream.range(0, 1000)
                .mapToObj(index -> new OrderRow(random.nextInt(50), Action.CANCEL, "d1", "o" + index, null))
                .toList();

        assertThat(readAll(OrderSorter.sortByTime(rows::forEach, 64)))
                .isEqualTo(rows.stream().sorted(TimelineEntry.BY_TIME).toList());
    }

    private static TimedOperation createPublication(String time, Tranche... tranches) {
        SlotSupply slot = new SlotSupply(toMillis("2027-01-12T18:00:00Z"), List.of(tranches));
        return new TimedOperation(toMillis(time), new Operation.PublishSupply("g1", List.of(slot)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "base_load.csv.csv",
                "base_load (1).csv",
                "base_loads.csv",
                "Events - Copy.csv",
                "parameters.csv.txt",
                "base_load - Sheet1.csv",
                "study - events.csv",
                "Copy of base_load.csv",
                "base_load_2030-01-15.csv",
                "base_load.csv.gz",
                "base_load",
                "base_loads - Sheet1.csv",
                "BaseLoadForecast.csv",
                "base_load.xlsm",
                "base_load.xlsx"
            })
    void rejectsMisnamedOptionalFile(String fileName) {
        writeFile(directory, fileName, "");

        assertThatThrownBy(() -> Scenario.open(directory)).hasMessageContaining(fileName + ": the file is not read");
    }

    @Test
    void ignoresCopyBesideTheOriginalAndColumnOfMarginalValues() {
        writeFile(directory, "base_load.csv", "node_id,start,load_kw\n");
        writeFile(directory, "base_load (1).csv", "");
        writeFile(
                directory,
                "network.csv",
                "node_id,parent_id,kind,import_limit_kw,export_limit_kw,marginal_loss_factor\ng,,gsp,10,10,1.02\n");
        writeFile(directory, "devices.csv", "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\n");
        writeFile(directory, "supply.csv", "published_at,gsp_id,start,price_per_mwh,quantity_kw\n");

        assertThat(Scenario.open(directory).getMarginWatts("g")).isZero();
    }

    @Test
    void rejectsMinimumPowerColumnWithoutItsUnit() {
        writeFile(
                directory,
                "devices.csv",
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw,min_power\nev,h,f1,ev,7,0,3\n");

        assertThatThrownBy(() -> Scenario.open(directory)).hasMessageContaining("rename it to min_power_kw");
    }
}
