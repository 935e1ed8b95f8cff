package org.gridmarket.scenario.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.scenario.TestFiles.readDevices;
import static org.gridmarket.scenario.TestFiles.readOrders;
import static org.gridmarket.scenario.TestFiles.toMillis;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TestFiles;
import org.gridmarket.scenario.TimelineEntry;
import org.gridmarket.scenario.generator.GeneratedScenario;
import org.gridmarket.scenario.generator.GeneratorOptions;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.gridmarket.scenario.generator.ScenarioKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionImportTest {
    private static final ZoneId OSLO = ZoneId.of("Europe/Oslo");
    private static final SessionScenario.Options OPTIONS = new SessionScenario.Options(7000, 1);

    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void mapsColumnsAndKeepsOverlappingSessionsFeasible() {
        Scenario scenario =
                SessionScenario.createWithNetwork(readSample(Map.of(SessionColumn.DEVICE, "socket")), OPTIONS, 50);

        assertThat(notes)
                .containsExactly(
                        "times without an offset are read in Europe/Oslo; see --time-zone",
                        "1 sessions overlap another of the same device, and count as further vehicles; the first is row 3",
                        "skipped 1 rows in which a value is missing; the first is row 4");
        assertThat(readDevices(scenario))
                .containsExactly(
                        new Device("a", "a", "f1", DeviceKind.EV, 7000, 0),
                        new Device("a~2", "a", "f1", DeviceKind.EV, 11_000, 0));
        assertThat(readOrders(scenario))
                .map(OrderRow::timeMillis)
                .containsExactly(toMillis("2019-07-01T16:00:00Z"), toMillis("2019-07-01T17:00:00Z"));
        assertThat(scenario.getNetwork().getNode("g1").importLimitWatts()).isEqualTo((7000 + 11_000) / 2);
    }

    @Test
    void overlayKeepsLocalTimeAndDuration() {
        ChargingSession session =
                readSample(Map.of(SessionColumn.DEVICE, "socket")).get(0);

        assertThat(session.moveToDate(LocalDate.of(2027, 1, 12), OSLO))
                .isEqualTo(new ChargingSession(
                        "a_2019-07-01", toMillis("2027-01-12T17:00:00Z"), toMillis("2027-01-13T06:00:00Z"), 20_500));
    }

    @Test
    void notesAShortenedStayAndKeepsOneInTheRepeatedHour() {
        TestFiles.writeFile(directory, "stays.csv", """
                socket,start,end,energy_kwh
                a,2025-10-26 02:40,2025-10-26 02:20,4
                b,2025-10-01 18:00,2025-10-04 08:00,300
                """);

        List<ChargingSession> sessions = SessionLog.readSessions(
                directory.resolve("stays.csv"), Map.of(SessionColumn.DEVICE, "socket"), OSLO, notes::add);

        assertThat(sessions)
                .map(session -> (session.endMillis() - session.startMillis()) / 60_000)
                .containsExactly(40L, 1440L);
        assertThat(notes).hasSize(2).last().asString().startsWith("shortened 1 stays to 24 hours");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,2030-01-15T18:00:00Z,2030-01-16T07:00:00Z,20.0 | repeat an earlier one
            b,1970-01-01T00:00:12Z,2030-01-15T22:00:00Z,8    | placeholder
            b,1970-01-01T00:00:12Z,1970-01-01T04:00:00Z,8    | placeholder
            b,1900-01-01T00:00:00Z,2030-01-15T22:00:00Z,8    | placeholder
            b,2030-01-15T18:00:00Z,2099-12-31T00:00:00Z,8    | placeholder
            b,2030-01-15T18:00:00Z,9999-12-31T23:59:59Z,8    | placeholder
            """)
    void skipsARepeatedRowOrAPlaceholderTime(String row, String expectedReason) {
        Path file = TestFiles.writeFile(
                directory,
                "log.csv",
                "device_id,start,end,energy_kwh\na,2030-01-15T18:00:00Z,2030-01-16T07:00:00Z,20\n" + row);

        assertThat(SessionLog.readSessions(file, Map.of(), OSLO, notes::add))
                .map(ChargingSession::energyWh)
                .containsExactly(20_000L);
        assertThat(notes).singleElement().asString().contains("skipped 1 rows", expectedReason, "row 3");
    }

    @Test
    void usesTheZoneAndTheUnitOfTheHeader() {
        Path file = TestFiles.writeFile(
                directory,
                "log.csv",
                "device_id,Start (UTC),end,Energy (Wh)\na,2030-07-15 18:00,2030-07-15 20:00,7500");
        Map<SessionColumn, String> columns =
                Map.of(SessionColumn.START, "start_utc", SessionColumn.ENERGY, "energy_wh");

        assertThat(SessionLog.readSessions(file, columns, OSLO, notes::add))
                .containsExactly(new ChargingSession(
                        "a", toMillis("2030-07-15T18:00:00Z"), toMillis("2030-07-15T20:00:00Z"), 7500));
    }

    @Test
    void namesTheOptionForAnUnknownColumn() {
        assertThatThrownBy(() -> readSample(Map.of())).hasMessageEndingWith("--column device=NAME");
    }

    @Test
    void addsSessionsToAScenarioOnlyOnce() {
        List<ChargingSession> sessions = readSample(Map.of(SessionColumn.DEVICE, "socket"));
        Scenario base = new GeneratedScenario(GeneratorOptions.of(ScenarioKind.AMPLE, 0.00001, 1));

        Scenario scenario = SessionScenario.addToScenario(sessions, OPTIONS, base);

        assertThat(readOrders(scenario))
                .hasSize(readOrders(base).size() + 2)
                .isSortedAccordingTo(TimelineEntry.BY_TIME);
        assertThat(scenario.getBaseLoad("f1").get(0).startMillis())
                .isEqualTo(sessions.get(0).startMillis());
        assertThatThrownBy(() -> SessionScenario.addToScenario(sessions, OPTIONS, scenario))
                .hasMessageContaining("the id 'a' is both");
    }

    @Test
    void networkWithoutSupplyOrOrdersGetsOnlyTheDaysOfTheSessions() {
        List<ChargingSession> sessions = readSample(Map.of(SessionColumn.DEVICE, "socket"));
        Scenario generated = new GeneratedScenario(GeneratorOptions.of(ScenarioKind.AMPLE, 0.00001, 1));
        Scenario base = new NetworkScenario(
                generated.getNetwork(), Map.of(), Map.of("f1", generated.getBaseLoad("f1")), List.of());

        Scenario scenario = SessionScenario.addToScenario(sessions, OPTIONS, base);

        assertThat(scenario.getBaseLoad("f1"))
                .isNotEmpty()
                .allMatch(load -> load.startMillis() < TestFiles.toMillis("2020-01-01T00:00:00Z"));
    }

    @Test
    void readsThePublicLogs() {
        List<ChargingSession> domestic = SessionLog.readSessions(
                TestFiles.getPublicData("sessions/dft-domestic-2017-sample.csv"),
                Map.of(),
                ScenarioCalendar.ZONE,
                notes::add);
        List<ChargingSession> trondheim = SessionLog.readSessions(
                TestFiles.getPublicData("sessions/trondheim-apartments.csv"), Map.of(), OSLO, notes::add);

        assertThat(domestic).hasSize(5000);
        assertThat(domestic.stream().mapToLong(ChargingSession::energyWh).sum()).isCloseTo(38_276_930, within(10L));
        assertThat(trondheim).hasSize(6878 - 34 - 17);
    }

    private List<ChargingSession> readSample(Map<SessionColumn, String> columns) {
        Path file = TestFiles.writeFile(directory, "log.csv", """
                Socket;Start;End;Energy
                a;01.07.2019 18:00;02.07.2019 07:00;20,5
                a;01.07.2019 19:00;01.07.2019 20:00;11
                b;01.07.2019 19:00;NA;3
                """);
        return SessionLog.readSessions(file, columns, OSLO, notes::add);
    }
}
