package org.gridmarket.simulation.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.client.ChargeAudit;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.Limits;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventEncoder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs the benchmark's commands through a real shard, then shows that each check detects a planted fault. */
class BenchChecksTest {
    private static final BenchScenario SCENARIO = new BenchScenario(400, 3);
    private static final List<String> FEEDER_IDS = SCENARIO.getNetwork().getNodes().stream()
            .filter(node -> node.kind() == NodeKind.FEEDER)
            .map(NetworkNode::id)
            .toList();
    private static final List<DeviceProfile> PROFILES = FEEDER_IDS.stream()
            .flatMap(id -> SCENARIO.listProfiles(id).stream())
            .toList();
    private static final List<Device> DEVICES =
            PROFILES.stream().map(DeviceProfile::device).toList();
    private static final List<DecodedEvent> EVENTS = new ArrayList<>();
    private static final List<SettlementRow> SETTLEMENT = new ArrayList<>();

    private final Violations violations = new Violations();

    @BeforeAll
    static void recordRun() {
        MarketShard shard = new MarketShard(new ShardOutput() {
            @Override
            public long onEvent(DeviceEvent event) {
                EVENTS.add(copyEvent(event));
                return EVENTS.size();
            }

            @Override
            public void onMessage(MarketMessage message) {}
        });
        shard.advanceClock(1, BenchScenario.START_MILLIS, 0);
        SCENARIO.forEachSetupOperation(shard::apply);
        SCENARIO.getTimedOperations().forEach(entry -> shard.apply(entry.operation()));
        CommandMix mix = new CommandMix(PROFILES, 3);
        for (long millis = 0; millis < 10_000; millis += MarketShard.TICK_MILLIS) {
            shard.advanceClock(1, BenchScenario.START_MILLIS + millis, millis);
            shard.tick();
            for (int count = 0; count < 75; count++) {
                shard.execute((EVENTS.size() < 300 ? mix.placeMainOrder() : mix.drawCommand()).command());
            }
        }
        SETTLEMENT.addAll(shard.getQueries().listSettlement(0, Limits.MAX_TIME_MILLIS));
    }

    @Test
    void acceptsACorrectRun() {
        runChecks(EVENTS, DEVICES, SETTLEMENT);

        assertThat(violations.listExamples()).isEmpty();
        assertThat(EVENTS).noneMatch(event -> event.getType() == EventType.REFUSED);
    }

    @Test
    void detectsALostEvent() {
        runChecks(EVENTS.stream().filter(event -> event.getSequence() != 2).toList(), DEVICES, SETTLEMENT);

        assertViolation("follows event 1");
    }

    @Test
    void detectsAnOldQuote() {
        runWithOverride("getQuoteAgeMillis", event -> 1001);

        assertViolation("1001 ms old");
    }

    @Test
    void detectsAFillOutsideTheWindow() {
        runWithTerms(terms -> createTerms(
                terms, terms.energyWh(), BenchScenario.toMarketMillis(19), terms.maxPowerWatts(), terms.limitPrice()));

        assertViolation("outside the order's window");
    }

    @Test
    void detectsExcessPower() {
        runWithTerms(terms -> createTerms(
                terms, terms.energyWh(), terms.deadlineMillis(), terms.maxPowerWatts() - 1, terms.limitPrice()));

        assertViolation("leaves the order's power outside");
    }

    @Test
    void detectsExcessEnergy() {
        runWithTerms(terms -> createTerms(
                terms, terms.energyWh() - 1, terms.deadlineMillis(), terms.maxPowerWatts(), terms.limitPrice()));

        assertViolation("overfills");
    }

    @Test
    void detectsAPriceWorseThanTheLimit() {
        runWithTerms(terms -> createTerms(terms, terms.energyWh(), terms.deadlineMillis(), terms.maxPowerWatts(), 1));

        assertViolation("worse than the limit price");
    }

    @Test
    void detectsACancelThatReleasesNothing() {
        runWithOverride("getChangeCount", event -> event.getType() == EventType.CANCELLED ? 0 : event.getChangeCount());

        assertViolation("keeps cancelled power");
    }

    @Test
    void detectsAWrongFilledEnergy() {
        runWithOverride("getFilledWh", event -> event.getFilledWh() + 1);

        assertViolation("the changes sum to");
    }

    @Test
    void detectsAnExceededDeviceRating() {
        List<Device> derated = DEVICES.stream()
                .map(device -> new Device(
                        device.id(),
                        device.homeId(),
                        device.feederId(),
                        device.kind(),
                        device.maxImportWatts() - 1,
                        device.maxExportWatts()))
                .toList();

        runChecks(EVENTS, derated, SETTLEMENT);

        assertViolation("exceeds the device's rating");
    }

    @Test
    void detectsAMoneyErrorOfOneUnit() {
        SettlementRow error = new SettlementRow(BenchScenario.START_MILLIS, FEEDER_IDS.get(0), new Money(1, 0, 0, 0));

        runChecks(
                EVENTS,
                DEVICES,
                Stream.concat(SETTLEMENT.stream(), Stream.of(error)).toList());

        assertViolation("fills exceed settlement by -1 units");
        assertViolation("out of balance by 1 units");
    }

    @Test
    void detectsAFeederOverloadAfterACommit() {
        runWithOverride("getFeederId", event -> FEEDER_IDS.get(0));

        assertThat(violations.listExamples(Check.LIMITS).get(0))
                .contains("node '" + FEEDER_IDS.get(0) + "'", "after a commit");
    }

    @Test
    void detectsParentOverloadsThatOnlyTheSumOfShardsShows() {
        NetworkNode root = SCENARIO.getNetwork().getRoots().get(0);
        String substationId =
                SCENARIO.getNetwork().getChildren(root.id()).get(0).id();
        long watts = root.importLimitWatts() / 20;
        FlowSteps share = new FlowSteps(
                substationId,
                Map.of(BenchScenario.toMarketMillis(27), watts, BenchScenario.toMarketMillis(27.1), -watts));

        LimitAudit.checkFinalSchedule(SCENARIO, List.of(share), violations);
        assertThat(violations.listExamples()).isEmpty();
        LimitAudit.checkFinalSchedule(SCENARIO, Collections.nCopies(20, share), violations);

        assertViolation("node '" + substationId + "'");
        assertViolation("node '" + root.id() + "'");
    }

    @Test
    void detectsTheDecisionOfAnotherCommand() {
        ShardLoad load = createLoad(
                new LoadProfile(1, 0, 1, 1, 0, 0), new CommandResult.Decided(EVENTS.get(EVENTS.size() - 1), false));

        load.placeInitialOrder(result -> {});

        assertViolation("was answered with");
    }

    @Test
    void measuresLatencyFromTheIntendedSendTime() {
        ShardLoad load = createLoad(new LoadProfile(1000, 1, 2, 5, 1, 1), new CommandResult.UnknownDevice());

        // The sender has stalled for 10 s, and every answer is immediate.
        load.start(System.nanoTime() - TimeUnit.SECONDS.toNanos(10));
        while (!load.isFinished()) {
            load.sendDueCommands();
        }

        List<Period> seconds = load.getMeasurements().seconds();
        assertThat(seconds.get(0).computeLatencyMillis(0)).isGreaterThan(8900);
        assertThat(seconds.get(1).getCommandCount()).isCloseTo(1000, within(150L));
        assertThat(seconds.get(2).getCommandCount())
                .isCloseTo(5000, within(300L))
                .isEqualTo(seconds.get(2).failures);
    }

    @Test
    void dividesTheMeasuredPeriodIntoSteps() {
        LoadProfile profile = new LoadProfile(5, List.of(10, 20, 30), 2, 7, 1, 0, 0);

        assertThat(IntStream.range(0, 9).mapToLong(profile::computeRate))
                .containsExactly(5L, 5L, 10L, 10L, 10L, 20L, 20L, 30L, 30L);
        assertThat(IntStream.rangeClosed(0, 3).map(profile::computeStepStartSecond))
                .containsExactly(2, 5, 7, 9);
    }

    @Test
    void generatesTheStatedMixWithAmendmentsThatChangeTheEnergy() {
        CommandMix mix = new CommandMix(PROFILES, 4);
        while (mix.countMissingOrders() > 0) {
            mix.placeMainOrder();
        }

        List<Command> commands =
                Stream.generate(() -> mix.drawCommand().command()).limit(20_000).toList();

        Map<Action, Long> counts =
                commands.stream().collect(Collectors.groupingBy(Command::action, Collectors.counting()));
        assertThat(counts.get(Action.PLACE)).isCloseTo(3000, within(200L));
        assertThat(counts.get(Action.CANCEL)).isCloseTo(2000, within(200L));
        assertThat(commands)
                .as("skew")
                .anyMatch(command -> command.sequence() > 5L * commands.size() / PROFILES.size());
        Map<String, Long> energyByOrder = new HashMap<>();
        commands.stream()
                .filter(command -> command.terms() != null)
                .forEach(command -> assertThat(energyByOrder.put(
                                command.deviceId() + "/" + command.orderId(),
                                command.terms().energyWh()))
                        .isNotEqualTo((Long) command.terms().energyWh()));
    }

    private ShardLoad createLoad(LoadProfile profile, CommandResult answer) {
        return new ShardLoad(
                PROFILES, 5, profile, 1, (command, feederId, callback) -> callback.accept(answer), violations);
    }

    private void runChecks(List<DecodedEvent> events, List<Device> devices, List<SettlementRow> settlement) {
        ChargeAudit charges = new ChargeAudit(SCENARIO.getParameters().getSlotMillis(), violations);
        ShardChecker checker = new ShardChecker(SCENARIO, FEEDER_IDS, devices, charges, violations);
        events.forEach(event -> checker.acceptEvent(1, event));
        checker.holdEvents();
        LimitAudit.checkFinalSchedule(SCENARIO, checker.finish(Map.of(), new EnumMap<>(Total.class)), violations);
        charges.compare(settlement, Set.of());
    }

    private void runWithOverride(String getterName, Function<DeviceEvent, Object> override) {
        List<DecodedEvent> events = EVENTS.stream()
                .map(event -> copyEvent((DeviceEvent) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {DeviceEvent.class},
                        (proxy, method, arguments) -> method.getName().equals(getterName)
                                ? override.apply(event)
                                : method.invoke(event, arguments))))
                .toList();
        runChecks(events, DEVICES, SETTLEMENT);
    }

    /** Keeps the fills, but makes the orders stricter than those that the market saw. */
    private void runWithTerms(UnaryOperator<OrderTerms> change) {
        runWithOverride("getCommand", event -> {
            Command command = event.getCommand();
            return command == null || command.terms() == null
                    ? command
                    : new Command(
                            command.deviceId(),
                            command.sequence(),
                            command.action(),
                            command.orderId(),
                            change.apply(command.terms()),
                            Command.NO_QUOTE);
        });
    }

    private void assertViolation(String text) {
        assertThat(violations.listExamples()).anyMatch(example -> example.contains(text));
    }

    private static OrderTerms createTerms(
            OrderTerms terms, long energyWh, long deadlineMillis, long maxPowerWatts, int limitPrice) {
        return new OrderTerms(
                terms.side(), energyWh, 0, deadlineMillis, maxPowerWatts, terms.serviceLevel(), limitPrice);
    }

    private static DecodedEvent copyEvent(DeviceEvent event) {
        EventEncoder encoder = new EventEncoder();
        int length = encoder.encode(event);
        return DecodedEvent.decode(encoder.getBytes(), 0, length);
    }
}
