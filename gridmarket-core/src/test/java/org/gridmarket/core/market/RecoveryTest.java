package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.Recoveries;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls shards back to earlier snapshots. Flows come from the markets' schedules, because the lost events no longer count. */
class RecoveryTest {
    private static final int LIMIT_WATTS = 10_000;

    private TestGrid grid;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void parentGrantsNothingUntilItKnowsAChildWhoseAdditionWasLost(boolean isChildCutOff) {
        createGrid(0, 0, 0, 1);
        Runnable rollback = prepareRollback("substation", false);
        grid.addMarket(
                new Operation.AddMarket(
                        new NetworkNode("added", "substation", NodeKind.FEEDER, LIMIT_WATTS, LIMIT_WATTS),
                        List.of("gsp", "substation"),
                        List.of()),
                1);
        grid.apply(new Operation.OpenMarket("added"));
        grid.apply(new Operation.AddChild("substation", "added"));
        grid.enrolDevice(TestGrid.createDevice("e", "added"));
        placeAndClear("e", buy(4000));
        assertThat(sumWatts(1, "e")).isEqualTo(8000);

        rollback.run();
        grid.applyInput(grid.getShard("substation"), Recoveries::beginConfirmedRecovery);
        if (isChildCutOff) {
            grid.getNetwork().isolateMarket("added");
        }
        placeAndClear("a", buy(5000));
        assertThat(sumWatts(1, "a")).isZero();

        grid.apply(new Operation.AddChild("substation", "added"));
        grid.apply(new Operation.ConfirmChildren("gsp"));
        grid.apply(new Operation.ConfirmChildren("substation"));
        grid.getNetwork().clearFaults();
        grid.runTicks(80);

        assertThat(sumWatts(1, "e")).isEqualTo(8000);
        assertThat(sumWatts(1, "a")).isEqualTo(2000);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 5000"})
    void feederDoesNotSellHeadroomThatItHadReleased(boolean recovers, long expectedWatts) {
        createGrid(0, 0, 1, 0);
        Runnable rollback = prepareRollback("left", recovers);
        placeAndClear("c", buy(5000));
        rollback.run();
        grid.getNetwork().isolateMarket("left");

        placeAndClear("a", buy(5000));

        assertThat(sumWatts(1, "c")).isEqualTo(LIMIT_WATTS);
        assertThat(sumWatts(1, "a")).isEqualTo(expectedWatts);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 5000"})
    void parentDoesNotReuseHeadroomThatItHadGranted(boolean recovers, long expectedWatts) {
        createGrid(0, 0, 0, 1);
        Runnable rollback = prepareRollback("substation", recovers);
        placeAndClear("c", buy(5000));
        rollback.run();

        placeAndClear("a", buy(5000));

        assertThat(grid.listEvents("a").stream()
                        .mapToLong(RecordedEvent::filledWh)
                        .max())
                .hasValue(expectedWatts / 2);
    }

    /** With a fast clock, every update is read in a later slot than the one in which it was sent. */
    @ParameterizedTest
    @CsvSource({"0, 0, 1, 0, left", "1, 1, 1, 0, substation"})
    void marketTakesTheTotalsOfAPeerInAnEarlierSlot(
            int gspShard, int substationShard, int leftShard, int rightShard, String recoveredId) {
        createGrid(gspShard, substationShard, leftShard, rightShard);
        TestOrder order = buy(5000).withSlots(3, 3);
        Runnable rollback = prepareRollback(recoveredId, true);
        placeAndClear("c", order);
        grid.getShard(recoveredId).setSkewMillis(grid.getSlotMillis());
        rollback.run();

        placeAndClear("a", order);

        assertThat(countRecoveringMarkets()).isZero();
        assertThat(sumWatts(3, "c")).isEqualTo(LIMIT_WATTS);
        assertThat(sumWatts(3, "a")).isZero();
    }

    @Test
    @ExpectedFailure("A recovering market waits until its clock has reached the slot of its parent")
    void marketTradesTheSlotsThatItSharesWithAPeerInALaterSlot() {
        createGrid(0, 0, 1, 0);
        Runnable rollback = prepareRollback("left", true);
        grid.getShard("substation").setSkewMillis(grid.getSlotMillis());
        rollback.run();

        placeAndClear("a", buy(2500).withSlots(3, 3));

        assertThat(sumWatts(3, "a")).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"true, 10000", "false, 5000"})
    void peersAcceptTheMessagesOfARestoredMarket(boolean recovers, long expectedWatts) {
        createGrid(0, 0, 1, 0);
        Runnable rollback = prepareRollback("left", recovers);
        grid.runTicks(400);
        long lostQuoteVersion = grid.getQuote("left").version();
        rollback.run();

        placeAndClear("a", buy(5000));

        assertThat(sumWatts(1, "a")).isEqualTo(expectedWatts);
        assertThat(grid.getQuote("left").version() > lostQuoteVersion).isEqualTo(recovers);
    }

    @Test
    void marketTradesAfterTheRecoveryOfASecondSurvivor() {
        assertSecondSurvivorTrades(1);
    }

    @Test
    void marketTradesAlthoughTheFirstSurvivorWasRecoveredTwice() {
        assertSecondSurvivorTrades(2);
    }

    @Test
    void marketTradesAlthoughTheSecondSurvivorResumesAnEarlierMarketTime() {
        createGrid(0, 0, 1, 0);
        Runnable secondRecovery = prepareRollback("left", true);
        grid.advanceClocks(60_000, 0);
        prepareRollback("left", true).run();
        grid.runTicks(40);
        grid.advanceClocks(60_000, 0);
        grid.getShard("left").setSkewMillis(-120_000);
        secondRecovery.run();
        grid.getShard("left").setSkewMillis(0);

        placeAndClear("a", buy(5000));

        assertThat(sumWatts(1, "a")).isEqualTo(LIMIT_WATTS);
    }

    private void assertSecondSurvivorTrades(int firstRecoveryCount) {
        createGrid(0, 0, 1, 0);
        Runnable secondRecovery = prepareRollback("left", true);
        for (int count = 0; count < firstRecoveryCount; count++) {
            prepareRollback("left", true).run();
            grid.runTicks(40);
        }
        grid.advanceClocks(60_000, 0);
        secondRecovery.run();

        placeAndClear("a", buy(5000));

        assertThat(sumWatts(1, "a")).isEqualTo(LIMIT_WATTS);
    }

    @Test
    void fillWhoseCancelWasLostIsCurtailedInsteadOfTheSiblingsFill() {
        createGrid(0, 0, 1, 0);
        placeAndClear("a", buy(5000));
        Runnable rollback = prepareRollback("left", true);
        grid.cancel("a");
        placeAndClear("c", buy(5000));
        List<RecordedEvent> expectedEvents = grid.listEvents("c");
        rollback.run();

        grid.runPriceRounds();

        assertThat(sumWatts(1, "a")).isZero();
        assertThat(sumWatts(1, "c")).isEqualTo(LIMIT_WATTS);
        assertThat(grid.listEvents("c")).isEqualTo(expectedEvents);
        assertThat(countRecoveringMarkets()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, true, 0", "1, true, 0", "0, false, 10000"})
    void reinstatedFeederGivesUpTheFillWhoseCancelWasLost(int leftShard, boolean recovers, long expectedWatts) {
        createGrid(0, 0, leftShard, 0);
        placeAndClear("a", buy(5000));
        byte[] encoding = grid.getShard("left").getEngine().encodeMarket("left");
        grid.cancel("a");
        placeAndClear("c", buy(5000));

        grid.applyInput(grid.getShard("left"), engine -> {
            engine.removeMarket("left");
            engine.prepareImport(List.of(encoding)).commit();
            Recoveries.beginConfirmedImportRecovery(engine, recovers ? List.of("left") : List.of());
        });
        grid.runPriceRounds();

        assertThat(sumWatts(1, "a")).isEqualTo(expectedWatts);
        assertThat(sumWatts(1, "c")).isEqualTo(LIMIT_WATTS);
        assertThat(countRecoveringMarkets()).isZero();
    }

    @Test
    void buyThatReliedOnALostSellIsCurtailed() {
        createGrid(0, 0, 1, 0);
        Runnable rollback = prepareRollback("left", true);
        grid.place("a", sell(2500));
        placeAndClear("c", buy(7500).withPower(15_000));
        assertThat(sumWatts(1, "c")).isEqualTo(15_000);
        rollback.run();

        grid.runTicks(40);

        assertThat(sumWatts(1, "a", "c")).isEqualTo(LIMIT_WATTS);
        assertThat(countRecoveringMarkets()).isZero();
    }

    /** In the restored state, the buy of c relies on the sale of a. The parent has since given all export headroom to d. */
    @Test
    void revivedFillThatACancelCannotReleaseCountsUntilItIsCurtailed() {
        createGrid(0, 0, 1, 0);
        grid.place("a", sell(2500));
        placeAndClear("c", buy(7500).withPower(15_000));
        Runnable rollback = prepareRollback("left", true);
        grid.cancel("c");
        grid.runTicks(40);
        grid.cancel("a");
        placeAndClear("d", sell(5000));
        rollback.run();

        RecordedEvent decision = grid.cancel("a");
        grid.runTicks(40);

        assertThat(decision.filledWh()).isEqualTo(2500);
        assertThat(grid.getLastEvent("a").filledWh()).isZero();
    }

    @Test
    void shardsThatLoseDifferentEntriesResumeInsideTheLimit() {
        checkRandomRollbacks(0);
    }

    @Test
    void recoveringFeederIsNotCutBelowZero() {
        createGrid(0, 0, 1, 2);
        grid.place("b", TestOrder.sell(2000));
        grid.place("a", buy(2000).withLevel(ServiceLevel.BRONZE));
        placeAndClear("c", buy(5000).withLevel(ServiceLevel.GOLD));
        placeAndClear(
                "d",
                TestOrder.sell(10_000)
                        .withPower(20_000)
                        .withWindow(TestGrid.toSlotMillis(1), TestGrid.toSlotMillis(2) - 1000));
        assertThat(grid.getMarket("left").slots().get(1).exportFlow().allowanceWatts())
                .isZero();

        grid.setLimits("gsp", 7000, LIMIT_WATTS);
        prepareRollback("gsp", true).run();
        prepareRollback("left", true).run();
        grid.runTicks(60);

        assertThat(countRecoveringMarkets()).isZero();
        assertThat(sumWatts(1, "a", "b", "c")).isLessThanOrEqualTo(7000);
    }

    /** The margin leaves a negative capacity in both directions of slot 1, so both fills must go. */
    @ParameterizedTest
    @CsvSource({"substation, 0", "substation, 1", "gsp, 0", "gsp, 1"})
    void marketsResumeBesideCurtailmentsInBothDirections(String nodeId, int leftShard) {
        createGrid(0, 0, leftShard, 0);
        placeAndClear("a", sell(1500));
        placeAndClear("c", buy(1500));
        grid.apply(new Operation.SetLimit(nodeId, TestGrid.toSlotMillis(1), TestGrid.toSlotMillis(2), 0, 0));
        grid.runPriceRounds();
        grid.apply(new Operation.SetMargin(nodeId, 2000));
        grid.getShards().forEach(shard -> prepareRollback(shard, true).run());

        placeAndClear("b", buy(1000).withSlots(2, 2));
        assertMarketsResumeAndCurtail(nodeId);
    }

    /** The fills exceed a limit that is effective again, and the margin leaves no headroom in either direction. */
    @ParameterizedTest
    @CsvSource({
        "substation, 0, 1, 2, 2",
        "substation, 0, 1, 2, 3",
        "substation, 0, 0, 1, 1",
        "gsp, 0, 1, 1, 1",
        "gsp, 0, 1, 2, 3"
    })
    void fillsThatReliedOnALostLimitIncreaseAreCurtailed(
            String nodeId, int gspShard, int substationShard, int leftShard, int rightShard) {
        createGrid(gspShard, substationShard, leftShard, rightShard);
        loseLimitIncrease(nodeId);
        grid.runTicks(4);
        assertThat(grid.getChangeStatus(nodeId).excessWatts()).isPositive();
        setFirstSlotLimits(nodeId, 0);
        grid.place("b", buy(1000).withSlots(2, 2));
        grid.place("d", buy(1000));
        for (int tick = 0; tick < 60; tick++) {
            grid.runTicks(1);
            assertThat(sumWatts(1, "d")).isZero();
            if (sumWatts(1, "a", "c") > 0) {
                assertThat(grid.getChangeStatus(nodeId).isPending()).isTrue();
            }
        }
        assertMarketsResumeAndCurtail(nodeId);
    }

    @Test
    void fillsAreCurtailedAlthoughTheSubstationsAllowanceWasLostWithTheLimitIncrease() {
        createGrid(0, 0, 1, 1);
        loseLimitIncrease("gsp");

        grid.runTicks(240);

        assertThat(sumWatts(1, "a", "c")).isZero();
        assertThat(countRecoveringMarkets()).isZero();
    }

    @Test
    void fillsAreCurtailedAlthoughAFeederRecoversWithTheSubstationThatLostItsAllowance() {
        createGrid(0, 0, 1, 2);
        loseLimitIncrease("gsp");
        prepareRollback("right", true).run();

        grid.runTicks(240);

        assertThat(sumWatts(1, "a", "c")).isZero();
        assertThat(countRecoveringMarkets()).isZero();
    }

    @Test
    void feedersThatLoseOppositeCancelsStayInsideTheLimitWhileTheyCurtail() {
        createGrid(0, 0, 1, 2);
        grid.place("a", sell(2500));
        placeAndClear("c", buy(7500).withPower(15_000));
        List<Runnable> rollbacks = List.of(prepareRollback("left", true), prepareRollback("right", true));
        grid.cancel("c");
        grid.cancel("a");
        placeAndClear("d", sell(5000));
        rollbacks.forEach(Runnable::run);
        assertThat(sumWatts(1, "a", "c")).isEqualTo(LIMIT_WATTS);
        grid.getNetwork().isolateMarket("right");

        for (int tick = 0; tick < 120; tick++) {
            grid.runTicks(1);
            assertThat(sumFirmWatts("a", "c", "d")).isBetween((long) -LIMIT_WATTS, (long) LIMIT_WATTS);
            if (tick == 60) {
                assertThat(grid.getChangeStatus("gsp").excessWatts()).isZero();
                assertThat(grid.getQueries("left").countRecoveringMarkets()).isZero();
                assertThat(grid.getQueries("right").hasUnreservedFills("c")).isTrue();
                grid.getNetwork().clearFaults();
            }
        }
        assertThat(countRecoveringMarkets()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 10000", "2000, 6000"})
    void fillWhoseCancelWasLostKeepsTheHeadroomThatNobodyHasBought(int boughtWh, long expectedWatts) {
        createGrid(0, 0, 1, 0);
        placeAndClear("a", buy(5000));
        Runnable rollback = prepareRollback("left", true);
        grid.cancel("a");
        placeAndClear("c", buy(5000));
        grid.cancel("c");
        if (boughtWh > 0) {
            placeAndClear("d", buy(boughtWh));
        }
        int eventCount = grid.listEvents("a").size();
        rollback.run();

        grid.runTicks(40);

        assertThat(sumWatts(1, "a")).isEqualTo(expectedWatts);
        assertThat(grid.listEvents("a").stream().skip(eventCount).mapToLong(RecordedEvent::sumEnergyWh))
                .allMatch(energyWh -> energyWh == -boughtWh);
        assertThat(countRecoveringMarkets()).isZero();
    }

    /** Rolls the shard of {@code nodeId} back to limits of 0 W in slot 1, after 3 kW of net import were sold under higher ones. */
    private void loseLimitIncrease(String nodeId) {
        setFirstSlotLimits(nodeId, 0);
        grid.apply(new Operation.SetMargin(nodeId, 3000));
        grid.runPriceRounds();
        Runnable rollback = prepareRollback(nodeId, true);
        setFirstSlotLimits(nodeId, LIMIT_WATTS);
        placeAndClear("a", sell(1500));
        placeAndClear("c", buy(3000));
        assertThat(sumWatts(1, "a", "c")).isEqualTo(3000);
        rollback.run();
    }

    private void assertMarketsResumeAndCurtail(String nodeId) {
        assertThat(countRecoveringMarkets()).isZero();
        assertThat(sumWatts(2, "b")).isEqualTo(2000);

        grid.runTicks(120);
        assertThat(sumWatts(1, "a")).isZero();
        assertThat(sumWatts(1, "c")).isZero();
        assertThat(grid.getChangeStatus(nodeId).isPending()).isFalse();
    }

    private void setFirstSlotLimits(String nodeId, int watts) {
        grid.apply(new Operation.SetLimit(nodeId, TestGrid.toSlotMillis(1), TestGrid.toSlotMillis(2), watts, watts));
    }

    @Test
    void shardsThatLoseDifferentEntriesKeepNoBuyThatBaseLoadExcludes() {
        checkRandomRollbacks(LIMIT_WATTS + 3000);
    }

    /** The root has {@code baseLoadWatts} of base load in slot 1, and assumes as much in slot 2. */
    private void checkRandomRollbacks(long baseLoadWatts) {
        for (int seed = 0; seed < Integer.getInteger("recoverySeedCount", 200); seed++) {
            Random random = new Random(seed);
            createGrid(0, random.nextInt(2), random.nextInt(3), random.nextInt(4));
            if (baseLoadWatts != 0) {
                CapacityChangeTest.setBaseLoad(grid, "gsp", baseLoadWatts);
                grid.runPriceRounds();
            }
            grid.getNetwork()
                    .setPolicy(message ->
                            random.ints(random.nextInt(3), 0, 600).boxed().toList());
            List<Runnable> rollbacks = new ArrayList<>();
            for (int count = random.nextInt(5); count >= 0; count--) {
                submitRandomCommands(random);
                rollbacks.add(prepareRollback(grid.listMarketIds().get(random.nextInt(4)), true));
            }
            submitRandomCommands(random);
            for (Runnable rollback : rollbacks) {
                rollback.run();
                grid.runTicks(random.nextInt(2) * random.nextInt(6));
            }
            submitRandomCommands(random);
            grid.getNetwork().clearFaults();
            grid.runTicks(60);

            assertThat(countRecoveringMarkets())
                    .as("recovering markets, seed %d", seed)
                    .isZero();
            for (int round = 0; round < 3; round++) {
                for (int slot = 1; slot <= 2; slot++) {
                    assertThat(sumWatts(slot, "a", "b", "c", "d") + baseLoadWatts)
                            .as("flow, seed %d", seed)
                            .isBetween(
                                    (long) -LIMIT_WATTS,
                                    hasBuy(slot) ? LIMIT_WATTS : Math.max(LIMIT_WATTS, baseLoadWatts));
                }
                submitRandomCommands(random);
            }
        }
    }

    private void submitRandomCommands(Random random) {
        for (int count = 0; count < 6; count++) {
            String deviceId = grid.listDeviceIds().get(random.nextInt(4));
            List<DeviceDetail.Order> orders = grid.getDevice(deviceId).orders();
            TestOrder order = TestOrder.of(random.nextInt(3) == 0 ? Side.SELL : Side.BUY, 500 + random.nextInt(12_000))
                    .withPower(20_000)
                    .withSlots(1, 1 + random.nextInt(2));
            if (orders.isEmpty()) {
                grid.submit(deviceId, Action.PLACE, "order-" + random.nextInt(1_000_000), order, Command.NO_QUOTE);
            } else {
                grid.submit(deviceId, Action.CANCEL, orders.get(0).orderId(), order, Command.NO_QUOTE);
            }
            grid.runTicks(random.nextInt(10));
        }
    }

    private void createGrid(int gspShard, int substationShard, int leftShard, int rightShard) {
        grid = GridBuilder.describeTree(LIMIT_WATTS, 2 * LIMIT_WATTS, 4 * LIMIT_WATTS)
                .assignShard("gsp", gspShard)
                .assignShard("substation", substationShard)
                .assignShard("left", leftShard)
                .assignShard("right", rightShard)
                .build();
        grid.setChecksEnabled(false);
    }

    /** Returns an action that puts the market's shard back into its present state. */
    private Runnable prepareRollback(String marketId, boolean recovers) {
        return prepareRollback(grid.getShard(marketId), recovers);
    }

    private Runnable prepareRollback(TestShard shard, boolean recovers) {
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(shard.getEngine());
        return () -> {
            shard.rollBack(snapshot);
            if (recovers) {
                grid.applyInput(shard, Recoveries::beginConfirmedRecovery);
                shard.getEngine()
                        .getQueries()
                        .listUnconfirmedParentIds()
                        .forEach(parentId -> grid.apply(new Operation.ConfirmChildren(parentId)));
            }
        };
    }

    private void placeAndClear(String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runTicks(40);
    }

    /** Omits the devices whose schedules a node does not show. */
    private long sumFirmWatts(String... deviceIds) {
        return Arrays.stream(deviceIds)
                .filter(id ->
                        !grid.getQueries(grid.getDevice(id).device().feederId()).hasUnreservedFills(id))
                .mapToLong(id -> sumWatts(1, id))
                .sum();
    }

    private long sumWatts(int slot, String... deviceIds) {
        return Arrays.stream(deviceIds)
                .flatMap(deviceId -> grid.getDevice(deviceId).orders().stream())
                .flatMap(order -> order.schedule().stream())
                .filter(fill -> fill.startMillis() == TestGrid.toSlotMillis(slot))
                .mapToLong(DeviceDetail.Fill::powerWatts)
                .sum();
    }

    private boolean hasBuy(int slot) {
        return grid.listDeviceIds().stream().anyMatch(deviceId -> sumWatts(slot, deviceId) > 0);
    }

    private int countRecoveringMarkets() {
        return grid.getShards().stream()
                .mapToInt(shard -> shard.getEngine().getQueries().countRecoveringMarkets())
                .sum();
    }
}
