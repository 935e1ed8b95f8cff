package org.gridmarket.scenario.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.scenario.TestFiles.toMillis;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TestFiles;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PriceImportTest {
    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void keepsEveryPeriodOfALongDayThatTheScenarioShares() {
        Map<Long, Integer> prices = importPrices(writeDay("2024-10-27", 50), "2024-10-27", null);

        assertThat(prices.values())
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 50)
                        .map(period -> 100 * period)
                        .boxed()
                        .toList());
    }

    @Test
    void shiftsAShortDayByLocalTimeAndRepeatsIt() {
        Map<Long, Integer> prices = importPrices(writeDay("2025-03-30", 46), "2027-01-12", LocalDate.of(2025, 3, 30));

        assertThat(prices)
                .containsEntry(toMillis("2027-01-12T18:00:00Z"), 3500)
                .containsEntry(toMillis("2027-01-13T00:00:00Z"), 100);
        assertThat(notes).last().asString().contains("repeat from 2025-03-30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2025-03-29", "2025-03-31"})
    void rejectsAPriceDateOutsideTheFile(LocalDate priceDate) {
        assertThatThrownBy(() -> importPrices(writeDay("2025-03-30", 46), "2027-01-12", priceDate))
                .hasMessageContaining("the file runs from 2025-03-30T00:00:00Z");
    }

    @Test
    void rejectsAPeriodThatTheDayDoesNotHave() {
        assertThatThrownBy(() -> readSeries(writeDay("2025-03-30", 48)))
                .hasMessageContaining("row 48, field settlement_period, value '47'");
    }

    @Test
    void readsBothElexonLayouts() {
        PriceSeries winter =
                readSeries(TestFiles.getPublicData("prices/elexon-system-prices_2024-10-01_2025-03-31.csv"));
        PriceSeries summer = readSeries(TestFiles.getPublicData("prices/elexon-download_2025-06-29_2025-07-06.csv"));

        assertThat(sortPrices(winter, "2024-09-30T23:00:00Z"))
                .hasSize(8736)
                .startsWith(-9500)
                .endsWith(290_000)
                .filteredOn(price -> price < 0)
                .hasSize(317);
        assertThat(sortPrices(summer, "2025-06-29T12:30:00Z"))
                .hasSize(337)
                .startsWith(-7391)
                .endsWith(42_385);
    }

    @ParameterizedTest
    @CsvSource({"5, 20650, 21250", "15, 6850, 7050", "20, 5133, 5267", "60, 1700, 1700", "240, 400, 400"})
    void averagesPeriodsOfAnyLengthOverEachSlot(int periodMinutes, int expectedFirstPrice, int expectedSecondPrice) {
        Path file = writeRows(formatLocalRows("2027-01-12", periodMinutes, 1440 / periodMinutes));

        assertThat(importPrices(file, "2027-01-12", null))
                .containsEntry(toMillis("2027-01-12T17:00:00Z"), expectedFirstPrice)
                .containsEntry(toMillis("2027-01-12T17:30:00Z"), expectedSecondPrice);
    }

    @Test
    void readsAFileThatChangesFromHoursToQuarterHours() {
        List<String> rows = formatLocalRows("2027-01-12", 60, 24);
        rows.addAll(formatLocalRows("2027-01-13", 15, 96));

        assertThat(importPrices(writeRows(rows), "2027-01-12", null).values()).endsWith(2300, 2300, 50, 250);
    }

    @Test
    void readsDailyPricesAcrossAClockChange() {
        Path file = writeRows(List.of("2024-10-26,1", "2024-10-27,2", "2024-10-28,3"));

        assertThat(importPrices(file, "2024-10-27", null).values()).hasSize(50).containsOnly(200);
    }

    @Test
    void rejectsAMissingRow() {
        List<String> rows = formatLocalRows("2027-01-12", 30, 48);
        rows.remove(35);

        assertThatThrownBy(() -> importPrices(writeRows(rows), "2027-01-12", null))
                .hasMessageContaining("no price for 2027-01-12T17:30:00Z");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolvesTheRepeatedLocalHourByRowOrder(boolean isNewestFirst) {
        List<String> rows = formatLocalRows("2024-10-27", 30, 50);

        if (isNewestFirst) {
            Collections.reverse(rows);
        }

        assertThat(importPrices(writeRows(rows), "2024-10-27", null).values())
                .startsWith(0, 100, 200, 300, 400, 500, 600)
                .endsWith(4900);
    }

    @Test
    void rejectsARepeatedLocalHourThatIsSortedAsText() {
        Path file = writeRows(
                formatLocalRows("2024-10-27", 30, 50).stream().sorted().toList());

        assertThatThrownBy(() -> readSeries(file)).hasMessageContainingAll("row 7", "occurs twice in Europe/London");
    }

    @Test
    void infersTheLengthOfNumberedPeriodsUnlessItIsAmbiguous() {
        long startMillis = toMillis("2027-01-12T05:00:00Z");
        assertThat(importPrices(writeDay("2027-01-12", 96), "2027-01-12", null)).containsEntry(startMillis, 2150);

        Path file = writeDay("2027-01-12", 24);
        assertThatThrownBy(() -> readSeries(file)).hasMessageContaining("--period-minutes 60");
        assertThat(PriceSeries.read(
                                file,
                                new PriceSeries.Options(Map.of(), ScenarioCalendar.ZONE, Duration.ofHours(1), null),
                                notes::add)
                        .computeMeanPrice(startMillis, BaseLoad.PERIOD_MILLIS))
                .isEqualTo(600);
    }

    @ParameterizedTest
    @CsvSource({
        "Unit rate (p/kWh), 24500,",
        "pence_per_kwh, 24500,",
        "Unit Rate (P/K Wh), 24500,",
        "Price (£/kWh), 2450000,",
        "PriceGBPPerKWh, 2450000,",
        "price_per_mwh, 2450,",
        "Preis [ct/kWh], 24500, not in pounds",
        "Day-ahead Price [EUR/MWh], 2450, not in pounds",
        "SystemSellPrice, 2450, read per MWh"
    })
    void usesTheUnitOfTheHeader(String label, int expectedPrice, String expectedNote) {
        assertThat(sortPrices(readColumns("start", label, null, "2030-07-15T17:00:00Z,24.5"), "2030-07-15T17:00:00Z"))
                .containsExactly(expectedPrice);
        assertThat(notes).hasSize(expectedNote == null ? 0 : 1).allMatch(note -> note.contains(expectedNote));
    }

    @ParameterizedTest
    @ValueSource(strings = {"price_per_kwh", "Rate (pence)"})
    void needsAnOptionForAPartlyStatedUnit(String label) {
        String row = "2030-07-15T17:00:00Z,24.5";

        assertThatThrownBy(() -> readColumns("start", label, null, row)).hasMessageContainingAll(label, "--price-unit");
        assertThat(sortPrices(readColumns("start", label, PriceUnit.PENCE_PER_KWH, row), "2030-07-15T17:00:00Z"))
                .containsExactly(24_500);
    }

    @ParameterizedTest
    @CsvSource({
        "Datetime (UTC), 17:00", "HourUTC, 17:00", "utc_timestamp, 17:00", "Time (GMT), 17:00", "Time (GMT/BST), 16:00",
        "MTU (CET/CEST), 15:00", "Time (UTC+5:30), 11:30", "Time (UTC-4), 21:00", "From [America/New_York], 21:00",
                "Outcome, 16:00"
    })
    void usesTheZoneOfTheHeader(String label, String expectedTime) {
        PriceSeries series = readColumns(label, "price_per_mwh", null, "2030-07-15 17:00,1");

        assertThat(series.getEndMillis() - BaseLoad.PERIOD_MILLIS)
                .isEqualTo(toMillis("2030-07-15T" + expectedTime + ":00Z"));
        assertThat(notes).singleElement().asString().contains(label.equals("Outcome") ? "--time-zone" : "header");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "15.07.2030 17:00 - 15.07.2030 18:00",
                "15/07/2030 19:00:00 (CEST) - 15/07/2030 20:00:00 (CEST)",
                "2030-07-15T17:00:00Z/2030-07-15T18:00:00Z",
                "2030-07-15 17:00 to 2030-07-15 17:59"
            })
    void readsAnIntervalInOneColumn(String interval) {
        assertThat(sortPrices(readColumns("MTU (UTC)", "price", null, interval + ",17"), "2030-07-15T17:00:00Z"))
                .containsExactly(1700, 1700);
    }

    @Test
    void readsLocalIntervalsAcrossBothClockChanges() {
        PriceSeries autumn = readColumns(
                "MTU (CET)",
                "price",
                null,
                "27.10.2024 01:00 - 27.10.2024 02:00,1",
                "27.10.2024 02:00 - 27.10.2024 03:00,2",
                "27.10.2024 02:00 - 27.10.2024 03:00,3",
                "27.10.2024 03:00 - 27.10.2024 04:00,4");
        PriceSeries spring = readColumns(
                "MTU (CET)",
                "price",
                null,
                "30.03.2025 01:00 - 30.03.2025 02:00,1",
                "30.03.2025 02:00 - 30.03.2025 03:00,",
                "30.03.2025 03:00 - 30.03.2025 04:00,2");

        assertThat(sortPrices(autumn, "2024-10-26T23:00:00Z")).containsExactly(100, 100, 200, 200, 300, 300, 400, 400);
        assertThat(sortPrices(spring, "2025-03-30T00:00:00Z")).containsExactly(100, 100, 200, 200);
        assertThat(notes).anyMatch(note -> note.contains("row 3") && note.contains("has no price"));
    }

    @Test
    void readsPeriodsOfUnequalLengthFromTheirEnds() {
        String text = """
                start,end,price
                2030-07-15T17:00Z,2030-07-15T17:10Z,10
                2030-07-15T17:10Z,2030-07-15T17:30Z,40
                2030-07-15T17:30Z,2030-07-15T18:30Z,35
                """;

        assertThat(sortPrices(readSeries(TestFiles.writeFile(directory, "a.csv", text)), "2030-07-15T17:00:00Z"))
                .containsExactly(3000, 3500, 3500);
        assertThatThrownBy(() -> readSeries(TestFiles.writeFile(directory, "b.csv", text.replace("10Z,10", "20Z,10"))))
                .hasMessageContainingAll("row 2", "after the next one starts");
    }

    @Test
    void countsARepeatedRowOnceUnlessItsPriceDiffers() {
        String row = "2030-07-15T17:00:00Z,5";

        assertThat(sortPrices(readColumns("start", "price_per_mwh", null, row, row), "2030-07-15T17:00:00Z"))
                .containsExactly(500);
        assertThat(notes).singleElement().asString().contains("row 3", "repeated");
        assertThatThrownBy(() -> readColumns("start", "price", null, row, row + "0"))
                .hasMessageContaining("already has a price");
    }

    /** Returns rows in local time from midnight, in which each price in pounds is the row's index. */
    private static List<String> formatLocalRows(String date, long periodMinutes, int rowCount) {
        ZonedDateTime midnight = LocalDate.parse(date).atStartOfDay(ScenarioCalendar.ZONE);
        return IntStream.range(0, rowCount)
                .mapToObj(index -> midnight.plusMinutes(index * periodMinutes).toLocalDateTime() + "," + index)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private Path writeRows(List<String> rows) {
        return TestFiles.writeFile(directory, "prices.csv", "start,price\n" + String.join("\n", rows));
    }

    private static List<Integer> sortPrices(PriceSeries series, String start) {
        return LongStream.iterate(toMillis(start), series::coversTime, millis -> millis + BaseLoad.PERIOD_MILLIS)
                .mapToObj(millis -> series.computeMeanPrice(millis, BaseLoad.PERIOD_MILLIS))
                .sorted()
                .toList();
    }

    /** Writes a day on which each period's price in pounds is its number. */
    private Path writeDay(String date, int periodCount) {
        String rows = IntStream.rangeClosed(1, periodCount)
                .mapToObj(period -> date + "," + period + "," + period + "\n")
                .collect(Collectors.joining());
        return TestFiles.writeFile(directory, "prices.csv", "settlement_date,settlement_period,ssp\n" + rows);
    }

    private PriceSeries readSeries(Path file) {
        return PriceSeries.read(file, new PriceSeries.Options(Map.of(), ScenarioCalendar.ZONE, null, null), notes::add);
    }

    /** Reads a file whose first column is the start and whose second is the price. */
    private PriceSeries readColumns(String startLabel, String priceLabel, PriceUnit unit, String... rows) {
        Path file = TestFiles.writeFile(
                directory, "prices.csv", startLabel + "," + priceLabel + "\n" + String.join("\n", rows));
        Map<PriceColumn, String> columns = Map.of(PriceColumn.START, startLabel, PriceColumn.PRICE, priceLabel);
        return PriceSeries.read(file, new PriceSeries.Options(columns, ScenarioCalendar.ZONE, null, unit), notes::add);
    }

    /** Returns the price by slot for a scenario of 50 half hours from local midnight. */
    private Map<Long, Integer> importPrices(Path file, String scenarioDate, LocalDate priceDate) {
        long startMillis = LocalDate.parse(scenarioDate)
                .atStartOfDay(ScenarioCalendar.ZONE)
                .toInstant()
                .toEpochMilli();
        List<BaseLoad> loads =
                List.of(new BaseLoad(startMillis, 0), new BaseLoad(startMillis + 49 * BaseLoad.PERIOD_MILLIS, 0));
        Network network = new Network(List.of(new NetworkNode("g1", null, NodeKind.GSP, 1000, 1000)));
        Scenario scenario = new NetworkScenario(network, Map.of(), Map.of("g1", loads), List.of());
        Map<Long, Integer> prices = new TreeMap<>();
        for (TimedOperation entry : PriceImporter.buildSupply(readSeries(file), scenario, priceDate, notes::add)) {
            for (SlotSupply slot : ((Operation.PublishSupply) entry.operation()).slots()) {
                prices.put(slot.startMillis(), slot.tranches().get(0).price());
            }
        }
        return prices;
    }
}
