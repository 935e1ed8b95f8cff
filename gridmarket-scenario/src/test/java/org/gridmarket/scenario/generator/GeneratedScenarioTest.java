package org.gridmarket.scenario.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.scenario.TestFiles.readDevices;
import static org.gridmarket.scenario.TestFiles.readOrders;
import static org.gridmarket.scenario.TestFiles.toMillis;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gridmarket.core.Units;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScenarioWriter;
import org.gridmarket.scenario.importer.NetworkScenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratedScenarioTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void survivesARoundTripThroughFiles(ScenarioKind kind) {
        GeneratorOptions options = GeneratorOptions.of(kind, 0.00002, 3).withDayCount(2);
        ScenarioWriter.write(new GeneratedScenario(options), directory);
        Scenario expected = new GeneratedScenario(options);

        Scenario actual = Scenario.open(directory);

        assertThat(collectSetup(actual)).isEqualTo(collectSetup(expected));
        assertThat(actual.getTimedOperations()).isEqualTo(expected.getTimedOperations());
        assertThat(readOrders(actual))
                .isEqualTo(readOrders(expected))
                .isNotEqualTo(readOrders(new GeneratedScenario(
                        GeneratorOptions.of(kind, 0.00002, 4).withDayCount(2))));
    }

    @Property(tries = 40, seed = "1")
    void everyCommandIsFeasibleForItsDevice(
            @ForAll ScenarioKind kind,
            @ForAll long seed,
            @ForAll @IntRange(min = 8, max = 200) int deviceCount,
            @ForAll boolean isSpring) {
        Scenario scenario = new GeneratedScenario(GeneratorOptions.of(kind, deviceCount / 4e6, seed)
                .withDayCount(2)
                .withStartDate(LocalDate.parse(isSpring ? "2027-03-27" : "2027-10-30")));
        Map<String, Device> devices =
                readDevices(scenario).stream().collect(Collectors.toMap(Device::id, device -> device));
        Set<String> liveOrders = new HashSet<>();
        long endMillis = scenario.getEndMillis();

        assertThat(devices).hasSize(deviceCount);
        for (OrderRow row : readOrders(scenario)) {
            String key = row.deviceId() + "/" + row.orderId();
            assertThat(liveOrders.add(key)).isEqualTo(row.action() == Action.PLACE);
            OrderTerms terms = row.terms();
            if (terms == null) {
                liveOrders.remove(key);
                continue;
            }
            Device device = devices.get(row.deviceId());
            long seconds = (terms.deadlineMillis() - Math.max(row.timeMillis(), terms.earliestStartMillis())) / 1000;
            assertThat(terms.maxPowerWatts())
                    .isEqualTo(terms.side() == Side.BUY ? device.maxImportWatts() : device.maxExportWatts());
            assertThat(terms.energyWh()).isLessThan(Units.computeEnergyWh(terms.maxPowerWatts(), seconds));
            assertThat(terms.deadlineMillis()).isLessThanOrEqualTo(endMillis);
            assertThat(row.timeMillis()).isGreaterThan(scenario.getStartMillis());
        }
    }

    @Test
    void fullScaleHasTheTargetSize() {
        List<Topology> roots = Topology.generateRoots(GeneratorOptions.of(ScenarioKind.HOT_SPOT, 1, 1));
        List<Topology> substations =
                roots.stream().flatMap(root -> root.children().stream()).toList();
        List<Topology> feeders = substations.stream()
                .flatMap(substation -> substation.children().stream())
                .toList();

        assertThat(List.of(roots.size(), substations.size(), feeders.size())).containsExactly(12, 300, 9000);
        assertThat(substations.get(0).children()).hasSize(600);
        assertThat(feeders.stream().mapToInt(Topology::deviceCount).sum()).isEqualTo(4_000_000);
    }

    @Test
    void trafficIsSkewedAndAveragesFiveCommandsPerDevice() {
        List<OrderRow> orders =
                readOrders(new GeneratedScenario(GeneratorOptions.of(ScenarioKind.EVENING_PEAK, 0.002, 1)));
        Map<String, Long> counts =
                orders.stream().collect(Collectors.groupingBy(OrderRow::deviceId, Collectors.counting()));

        assertThat(orders.size() / 8000.0).isBetween(4.0, 6.0);
        assertThat(Collections.max(counts.values())).isGreaterThan(50);
    }

    @Test
    void herdRaisesTrafficMoreThanTenfold() {
        Map<Long, Long> countsByTenSeconds =
                readOrders(new GeneratedScenario(GeneratorOptions.of(ScenarioKind.HERDING, 0.0005, 1))).stream()
                        .collect(Collectors.groupingBy(
                                row -> row.timeMillis() / 10_000, HashMap::new, Collectors.counting()));

        long herdCount = countsByTenSeconds.remove(toMillis("2027-01-12T20:00:00Z") / 10_000);

        assertThat(herdCount).isGreaterThan(10 * Collections.max(countsByTenSeconds.values()));
    }

    @Test
    void windDropRemovesMostOfTheCheapestTranche() {
        Scenario scenario = new GeneratedScenario(GeneratorOptions.of(ScenarioKind.WIND_DROP, 0.0001, 1));

        assertThat(findCheapestTranche(scenario, "2027-01-12T19:00:00Z").quantityWatts())
                .isLessThan(
                        findCheapestTranche(scenario, "2027-01-12T17:00:00Z").quantityWatts() / 5);
    }

    @Test
    void exportCongestionHasNegativeLoadAndPricesAtMidday() {
        Scenario scenario = new GeneratedScenario(GeneratorOptions.of(ScenarioKind.EXPORT_CONGESTION, 0.0001, 1));

        assertThat(findCheapestTranche(scenario, "2027-06-15T11:00:00Z").price())
                .isNegative();
        assertThat(scenario.getBaseLoad("f1")).anyMatch(load -> load.watts() < 0);
    }

    @ParameterizedTest
    @CsvSource({"2027-03-27,46", "2027-06-01,48", "2027-10-30,50"})
    void localDaysFollowClockChanges(LocalDate startDate, long expectedPeriodCount) {
        ScenarioCalendar calendar = new ScenarioCalendar(
                GeneratorOptions.of(ScenarioKind.AMPLE, 1, 1).withStartDate(startDate));

        assertThat(calendar.toMillis(1, 24) - calendar.toMillis(1, 0))
                .isEqualTo(expectedPeriodCount * BaseLoad.PERIOD_MILLIS);
    }

    @Test
    void findsTheLimitThatCausesAShortage() {
        ScenarioCalendar calendar = new ScenarioCalendar(GeneratorOptions.of(ScenarioKind.EVENING_PEAK, 1, 1));
        SubtreeDemand demand = new SubtreeDemand(calendar, Direction.IMPORT);
        Device device = new Device("d1", "h1", "f1", DeviceKind.EV, 7000, 0);
        OrderTerms terms = new OrderTerms(
                Side.BUY, 48_000, 0, calendar.toMillis(0, 30), 7000, ServiceLevel.GOLD, OrderTerms.NO_LIMIT_PRICE);
        calendar.getPeriodStarts().forEach(millis -> demand.addBaseLoad(new BaseLoad(millis, 500)));
        demand.addRatings(device);
        demand.addRequest(new Request(device, 0, 1, calendar.toMillis(0, 18), terms, false));

        // 75% of 48 kWh in 12 hours is 3 kW.
        assertThat(demand.findLimitWatts(0.25)).isCloseTo(3500, within(1.0));
    }

    @Test
    void populatesAnExistingNetworkAndRepeatsItsBaseLoad() {
        Network network = new Network(List.of(
                new NetworkNode("g", null, NodeKind.GSP, 90_000, 0),
                new NetworkNode("a", "g", NodeKind.FEEDER, 70_000, 0),
                new NetworkNode("b", "g", NodeKind.FEEDER, 70_000, 0)));
        Scenario source = new NetworkScenario(
                network,
                Map.of("a", 100L),
                Map.of("a", List.of(new BaseLoad(0, 60_000)), "b", List.of(new BaseLoad(0, 20_000))),
                List.of());

        Scenario scenario = new GeneratedScenario(
                GeneratorOptions.of(ScenarioKind.EVENING_PEAK, GeneratedScenario.computeDefaultScale(source), 1),
                source);

        assertThat(readDevices(scenario))
                .hasSize(40)
                .filteredOn(device -> device.feederId().equals("a"))
                .hasSize(30);
        assertThat(scenario.getBaseLoad("b")).hasSize(40).allMatch(load -> load.watts() == 20_000);
        assertThat(scenario.getMarginWatts("a")).isEqualTo(100);
    }

    private static List<Operation> collectSetup(Scenario scenario) {
        List<Operation> operations = new ArrayList<>();
        scenario.forEachSetupOperation(operations::add);
        return operations;
    }

    private static Tranche findCheapestTranche(Scenario scenario, String publishedAt) {
        return scenario.getTimedOperations().stream()
                .filter(entry -> entry.timeMillis() == toMillis(publishedAt)
                        && entry.operation() instanceof Operation.PublishSupply)
                .map(entry ->
                        ((Operation.PublishSupply) entry.operation()).slots().get(0))
                .findFirst()
                .orElseThrow()
                .tranches()
                .get(0);
    }
}
