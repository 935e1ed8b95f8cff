package org.gridmarket.simulation.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventEncoder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs the benchmark's commands through a real shard, then shows that each check detects a planted fault. */
class BenchChecksTest {
    private static final BenchScenario SCENARIO = new BenchScenario(400, 3, 3);
    private static final List<String> FEEDER_IDS = SCENARIO.listFeederIds();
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
        SETTLEMENT.addAll(shard.getQueries().listSettlement(0, InputBounds.MAX_TIME_MILLIS));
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
    void detectsARepeatedEvent() {
        List<DecodedEvent> events = new ArrayList<>(EVENTS);
        events.add(1, EVENTS.get(0));

        runChecks(events, DEVICES, SETTLEMENT);

        assertViolation("follows event 1");
    }

    @Test
    void detectsReorderedEvents() {
        runChecks(Lists.reverse(EVENTS), DEVICES, SETTLEMENT);

        assertViolation("follows event 0");
    }

    @Test
    void detectsAFeedThatLacksADevicesLastDecision() {
        ClientChecker checker = new ClientChecker(0, DEVICES, feederId -> false, violations);
        checker.acceptAnswer(createAnswer(EVENTS.get(0)));

        checker.checkArrivals();
        checker.finish(new EnumMap<>(Total.class));

        assertViolation("the 0 decisions in the event feed of client 0 differ from its 1 answers");
    }

    @Test
    void detectsAnotherClientsEvent() {
        ClientChecker checker = new ClientChecker(0, List.of(), feederId -> false, violations);
        checker.acceptEvent(1, EVENTS.get(0));

        checker.checkArrivals();

        assertViolation("does not own the device");
    }

    @Test
    void detectsACurtailmentWithoutADerating() {
        runWithOverride("getChangeKind", event -> FillKind.CURTAILMENT);

        assertViolation("has a CURTAILMENT");
    }

    @Test
    void detectsAFlowAboveADeratingInAStoredResult() throws IOException {
        FinalState state = runChecks(EVENTS, DEVICES, SETTLEMENT);
        Operation.AddLimit derating =
                new Operation.AddLimit(FEEDER_IDS.get(0), "storm", 0, InputBounds.MAX_TIME_MILLIS, 0, 0);

        ObjectMapper mapper = new ObjectMapper();
        String json = mapper.writeValueAsString(
                new FinalState(state.cutMillis(), state.flowSteps(), state.unsettledCharges(), List.of(derating)));
        mapper.readValue(json, FinalState.class).checkLimitsAndCharges(SCENARIO, violations);

        assertViolation("node '" + FEEDER_IDS.get(0) + "'");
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
        runWithOverride(
                "getChangeCount",
                event -> event.getType() == EventType.CANCELLED && event.getPendingReleaseWh() == 0
                        ? 0
                        : event.getChangeCount());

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
    void detectsParentOverloadsThatOnlyTheSumOfPartitionsShows() {
        NetworkNode root = SCENARIO.getNetwork().getRoots().get(0);
        String substationId =
                SCENARIO.getNetwork().getChildren(root.id()).get(0).id();
        long watts = root.importLimitWatts() / 20;
        FinalState share = new FinalState(0, new NodeSeries(), new NodeSeries(), List.of());
        share.flowSteps().add(substationId, BenchScenario.toMarketMillis(27), watts);
        share.flowSteps().add(substationId, BenchScenario.toMarketMillis(27.1), -watts);

        share.checkLimitsAndCharges(SCENARIO, violations);
        assertThat(violations.listExamples()).isEmpty();
        FinalState.merge(Collections.nCopies(20, share)).checkLimitsAndCharges(SCENARIO, violations);

        assertViolation("node '" + substationId + "'");
        assertViolation("node '" + root.id() + "'");
    }

    @Test
    void detectsTheDecisionOfAnotherCommand() {
        ClientChecker checker = new ClientChecker(0, DEVICES, feederId -> false, violations);
        CommandResult result = new CommandResult.Decided(EVENTS.get(EVENTS.size() - 1), false);

        createLoad(new LoadProfile(1, 0, 1, 1, 0, 0), result, checker::acceptAnswer)
                .placeInitialOrders(1);
        checker.checkArrivals();

        assertViolation("was answered with");
    }

    @Test
    void measuresLatencyFromTheIntendedSendTime() {
        LoadProfile profile = new LoadProfile(1000, 1, 2, 5, 1, 1);
        ArrivalRecorder recorder = new ArrivalRecorder(profile, 0, 0);
        ClientLoad load = createLoad(profile, new CommandResult.UnknownDevice(), recorder::recordAnswer);

        // The sender has stalled for 10 s, and every answer is immediate.
        load.start(System.nanoTime() - TimeUnit.SECONDS.toNanos(10));
        while (!load.isFinished()) {
            load.sendDueCommands();
        }

        List<Period> seconds = recorder.getMeasurements().seconds();
        assertThat(seconds.get(0).computeLatencyMillis(0)).isGreaterThan(8900);
        assertThat(seconds.get(1).getCommandCount()).isCloseTo(1000, within(150L));
        assertThat(seconds.get(2).getCommandCount())
                .isCloseTo(5000, within(300L))
                .isEqualTo(seconds.get(2).failures)
                .isEqualTo(seconds.get(2).lateCommands);
    }

    @Test
    void reportsAWorstWindowThatTheOverallPercentileHides() {
        LoadProfile profile = new LoadProfile(1, 5, 200, 1, 0, 0);
        List<Period> seconds = Period.createSeconds(profile);
        seconds.forEach(second -> second.recordLatency(TimeUnit.MILLISECONDS.toNanos(10)));
        seconds.get(5 + 50).recordLatency(TimeUnit.SECONDS.toNanos(2));

        JsonNode summary = buildSummary(profile, seconds);

        assertThat(summary.at("/p99Millis").asDouble()).isCloseTo(10, within(1.0));
        assertThat(summary.at("/worstWindow/p99Millis").asDouble()).isCloseTo(2000, within(20.0));
        assertThat(summary.at("/worstWindow/startSecond").asInt()).isBetween(41, 50);
        assertThat(summary.get("generatorSaturated").asBoolean()).isFalse();
        seconds.get(5 + 70).generatorCpu.put("1", new Period.CpuUsage(95, 100));
        assertThat(buildSummary(profile, seconds).get("generatorSaturated").asBoolean())
                .isTrue();
    }

    @Test
    void givesUnevenClientsDevicesAcrossTheNetwork() {
        Map<Integer, List<Device>> devicesByOwner =
                DEVICES.stream().collect(Collectors.groupingBy(device -> DeviceOwners.parseClientIndex(device.id())));

        assertThat(devicesByOwner.values())
                .hasSize(3)
                .allSatisfy(devices -> assertThat(
                                devices.stream().map(Device::feederId).distinct())
                        .hasSizeGreaterThan(FEEDER_IDS.size() * 2 / 3));
        assertThat(devicesByOwner.get(0)).hasSizeGreaterThan(DEVICES.size() * 2 / 5);
        assertThat(devicesByOwner.get(2)).hasSizeLessThan(DEVICES.size() * 3 / 10);
    }

    @Test
    void movesAnOrderToADisjointWindowInEachTurnOfAHerd() {
        CommandMix mix = new CommandMix(
                PROFILES.stream()
                        .filter(profile -> profile.terms().side() == Side.BUY)
                        .limit(1)
                        .toList(),
                4);
        mix.placeMainOrder();

        OrderTerms first = Objects.requireNonNull(mix.moveNextWindow().command().terms());
        OrderTerms second =
                Objects.requireNonNull(mix.moveNextWindow().command().terms());

        assertThat(OperatorScript.PRICE_RISE_START_MILLIS)
                .isBetween(first.deadlineMillis(), second.earliestStartMillis());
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

    private static Workload createWorkload(LoadProfile profile) {
        return new Workload(
                profile,
                new Disturbances(false, Disturbances.NONE, Disturbances.NONE, Disturbances.NONE, false),
                ClientSettings.DEFAULTS);
    }

    private static ClientLoad createLoad(LoadProfile profile, CommandResult result, Consumer<Answer> listener) {
        return new ClientLoad(
                PROFILES,
                5,
                createWorkload(profile),
                1,
                (command, feederId, callback) -> callback.accept(result),
                listener);
    }

    private static Answer createAnswer(DecodedEvent decision) {
        return new Answer(
                Objects.requireNonNull(decision.getCommand()),
                new CommandResult.Decided(decision, false),
                Answer.UNTIMED,
                0,
                0);
    }

    private static JsonNode buildSummary(LoadProfile profile, List<Period> seconds) {
        BenchResult result = new BenchResult(
                new BenchResult.Settings(400, 3, 3, createWorkload(profile), new Servers(3, 1, false, false), 1),
                List.of(1),
                new Measurements(seconds, Map.of(), List.of()),
                new FinalState(0, new NodeSeries(), new NodeSeries(), List.of()));
        return new BenchReport(SCENARIO, result).buildSummary();
    }

    /** Delivers each event to its owner. The checks then receive the events client by client, not in commit order. */
    private FinalState runChecks(List<DecodedEvent> events, List<Device> devices, List<SettlementRow> settlement) {
        List<ClientChecker> clients = IntStream.range(0, SCENARIO.getOwners().getClientCount())
                .mapToObj(index -> new ClientChecker(index, devices, feederId -> false, violations))
                .toList();
        for (DecodedEvent event : events) {
            ClientChecker owner = clients.get(DeviceOwners.parseClientIndex(event.getDeviceId()));
            owner.acceptEvent(1, event);
            if (event.getCommand() != null) {
                owner.acceptAnswer(createAnswer(event));
            }
        }
        RunChecker checker = new RunChecker(
                clients,
                LimitAudit.createForAllClients(SCENARIO, feederId -> 1, violations),
                new ChargeAudit(SCENARIO.getParameters().getSlotMillis(), violations));
        FinalState state = checker.finish(
                BenchScenario.toMarketMillis(18.1),
                new Settlement(settlement, Map.of(), 0),
                List.of(),
                new EnumMap<>(Total.class));
        state.checkLimitsAndCharges(SCENARIO, violations);
        return state;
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
