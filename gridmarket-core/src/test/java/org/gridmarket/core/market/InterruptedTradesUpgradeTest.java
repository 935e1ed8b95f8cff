package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.ORDER_ID;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.ReleaseFixture;
import org.gridmarket.core.fixture.ReleasedShards;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens snapshots that release 0.2.0 wrote in the middle of a trade. Each has the markets of {@link GridBuilder#describeTree}, one on
 * each shard.
 */
class InterruptedTradesUpgradeTest {
    private static final int SETTLING_TICK_COUNT = 80;

    private static long sumPowerWatts(ReleasedShards shards, String deviceId, int slot) {
        return shards.sumPowerWatts(deviceId, toSlotMillis(slot), toSlotMillis(slot + 1));
    }

    private static long sumNetworkRent(ReleasedShards shards) {
        return shards.sumSettlement(row -> row.money().computeNetworkRent().longValueExact());
    }

    /**
     * "a" holds the substation's 10 kW in slot 1. "b" has a locked bid for 10 kW more, at 50,000. In the first file, "c" has a
     * locked offer, and in the second it has sold.
     */
    @ParameterizedTest
    @ValueSource(strings = {"relief-locked-format-3.bin.gz", "relief-sold-format-3.bin.gz"})
    void reliefRoundFinishesAndItsBuyerPaysThePremium(String fileName) throws IOException {
        ReleasedShards shards = ReleasedShards.readResource(fileName);

        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(List.of("a", "b", "c"))
                .map(deviceId -> sumPowerWatts(shards, deviceId, 1))
                .containsExactly(10_000L, 10_000L, -10_000L);
        assertThat(shards.getDevice("b").orders().get(0).schedule().get(0).amount())
                .isEqualTo(5000L * 50_000);
        assertThat(sumNetworkRent(shards)).isZero();
    }

    /** Slot 1 has 4 kWh at 5,000, and then costs 30,000. "a" has just bought 3.5 kWh, with depth that "right" has lent to "left". */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8, 16, 24})
    void lentDepthIsSoldOnce(int tickCount) throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("lent-depth-format-3.bin.gz");
        shards.runTicks(tickCount);

        shards.execute("c", Action.PLACE, ORDER_ID, TestOrder.buy(2000).withLimitPrice(5000));
        shards.execute("b", Action.PLACE, ORDER_ID, TestOrder.sell(2000).withLimitPrice(30_000));
        shards.runTicks(2 * SETTLING_TICK_COUNT);

        assertThat(sumPowerWatts(shards, "c", 1)).isBetween(996L, 1000L);
        assertThat(sumPowerWatts(shards, "b", 1)).isZero();
    }

    @Test
    void lentDepthIsWithheldWhileTheBorrowerIsCutOff() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("lent-depth-format-3.bin.gz");
        shards.runTicksWithout("left", SETTLING_TICK_COUNT);

        shards.execute("c", Action.PLACE, ORDER_ID, TestOrder.buy(2000).withLimitPrice(5000));
        shards.runTicks(2 * SETTLING_TICK_COUNT);

        assertThat(sumPowerWatts(shards, "c", 1)).isBetween(996L, 1000L);
    }

    /** The net import ends at 5 kWh, of which the new supply has 4 kWh at the low price. */
    @Test
    void reliefThatSpansTheUpgradeLeavesThePriceOfTheNetImport() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("relief-sold-format-3.bin.gz");
        shards.runTicks(SETTLING_TICK_COUNT);
        List<Tranche> tranches = List.of(new Tranche(5000, 8000), new Tranche(30_000, 400_000));
        shards.apply(new Operation.PublishSupply("gsp", List.of(new SlotSupply(toSlotMillis(1), tranches))));
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(List.of("left", "right"))
                .map(feederId -> shards.getEnergyPrice(feederId, 1))
                .containsOnly(30_000);
    }

    @Test
    void lockedBuyerCancelsAtOnceAndPaysThePremium() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("relief-sold-format-3.bin.gz");

        shards.execute("b", Action.CANCEL, ORDER_ID, null);
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(shards.getEvents())
                .filteredOn(event -> event.deviceId().equals("b"))
                .extracting(RecordedEvent::sumEnergyWh, RecordedEvent::sumAmounts)
                .containsExactly(tuple(0L, 0L), tuple(0L, 5000L * 40_000));
        assertThat(sumNetworkRent(shards)).isZero();
    }

    /** {@code tools/write_upgrade_fixture.py --open-trades} describes this backup, which real processes wrote. */
    @Test
    void backupFinishesItsReliefRoundAndKeepsItsLimits(@TempDir Path directory) throws Exception {
        ReleaseFixture.extractTo(directory, "release-0.2.0.tar.xz");
        ReleasedShards shards = ReleasedShards.readBackup(directory);
        long hourMillis = 2 * BaseLoad.PERIOD_MILLIS;
        long reliefMillis = Instant.parse("2030-01-17T16:00:00Z").toEpochMilli();
        ToLongFunction<String> sumRelief = id -> shards.sumPowerWatts(id, reliefMillis, reliefMillis + 1);
        assertThat(List.of("north-2-home-2-battery", "south-1-home-2-battery"))
                .map(sumRelief::applyAsLong)
                .containsExactly(600L, -700L);

        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(sumRelief.applyAsLong("north-2-home-2-battery")).isEqualTo(700);
        assertThat(shards.sumSettlement(row -> row.slotStartMillis() == reliefMillis
                        ? row.money().computeNetworkRent().longValueExact()
                        : 0))
                .isZero();
        for (long millis = reliefMillis - 3 * hourMillis;
                millis < reliefMillis - hourMillis;
                millis += hourMillis / 2) {
            long startMillis = millis;
            assertThat(Stream.of("north-1", "north-2", "south-1")
                            .mapToLong(id -> shards.sumPowerWatts(id + "-home-1-battery", startMillis, startMillis + 1))
                            .sum())
                    .as("flow at %s", Instant.ofEpochMilli(millis))
                    .isBetween(-2000L, millis < reliefMillis - 2 * hourMillis ? 2000L : 3000L);
        }
    }

    /**
     * In slots 1 and 2, the first 1,000 Wh cost 5,000 and the rest 100,000. Each feeder has bought 700 Wh in both, and no round has
     * followed, so the supplier has 14,000,000. Slot 1 was then republished.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, SETTLING_TICK_COUNT})
    void supplierGetsItsOpenCorrections(int openTickCount) throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("open-correction-format-3.bin.gz");

        shards.runTicks(openTickCount);
        shards.runTicks(SETTLING_TICK_COUNT, toSlotMillis(3));

        assertThat(shards.sumSettlement(row -> row.money().paidToSupply().longValueExact()))
                .isCloseTo(2 * (1000L * 5000 + 400L * 100_000), within(400_000L));
        assertThat(shards.sumSettlement(row -> row.money().charged().longValueExact()))
                .isEqualTo(4 * 22_500_000);
        assertThat(shards.sumSettlement(row -> row.money().computeImbalance().longValueExact()))
                .isZero();
    }

    /**
     * The substation's limits are 2 kW each way. In slot 1, "a" buys 10 kW and "c" sells 10 kW. In slot 2, "b" buys 10 kW, and the
     * cancelled "d" has a pending release of 8 kW.
     */
    private static ReleasedShards readTwoSidedNetting() throws IOException {
        return ReleasedShards.readResource("two-sided-netting-format-3.bin.gz");
    }

    /** One side is cut to its limit, and the other to what that leaves. */
    @Test
    void nettingOnBothSidesIsCurtailedToOneSideWithinTheLimits() throws IOException {
        ReleasedShards shards = readTwoSidedNetting();

        for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
            shards.runTicks(1);
            assertThat(sumPowerWatts(shards, "a", 1) + sumPowerWatts(shards, "c", 1))
                    .isBetween(-2000L, 2000L);
        }

        assertThat(List.of(sumPowerWatts(shards, "a", 1), sumPowerWatts(shards, "c", 1)))
                .isIn(List.of(4000L, -2000L), List.of(2000L, -4000L));
        assertThat(shards.getEvents())
                .filteredOn(event -> List.of("a", "c").contains(event.deviceId()))
                .allMatch(event -> event.type() == EventType.CURTAILED);
    }

    /**
     * In slot 1, "a" buys 10 kW and "c" sells 10 kW, and the substation's limits of 0 are in effect. Any change of one feeder would
     * exceed them.
     */
    @Test
    void nettingOnBothSidesWithoutHeadroomShowsItsExcessUntilALimitRises() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("two-sided-outage-format-3.bin.gz");
        shards.runTicks(SETTLING_TICK_COUNT);
        assertThat(shards.getEvents()).isEmpty();
        assertThat(shards.getChangeStatus("substation").excessWatts()).isPositive();

        shards.apply(new Operation.AddLimit(
                "substation", "open", toSlotMillis(1), toSlotMillis(2), 2000, 0, false, /* replace= */ true));
        shards.runTicks(SETTLING_TICK_COUNT);
        shards.apply(new Operation.AddLimit("substation", "outage", toSlotMillis(1), toSlotMillis(2), 0, 0));
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(List.of(sumPowerWatts(shards, "a", 1), sumPowerWatts(shards, "c", 1)))
                .containsOnly(0L);
        assertThat(shards.getChangeStatus("substation").isPending()).isFalse();
    }

    /** The file has the same fills and limits, with all markets on one shard. */
    @Test
    void outageCurtailsNettingOnBothSidesOnOneShard() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("two-sided-outage-one-shard-format-3.bin.gz");

        for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
            shards.runTicks(1);
            assertThat(sumPowerWatts(shards, "a", 1) + sumPowerWatts(shards, "c", 1))
                    .isZero();
        }

        assertThat(List.of(sumPowerWatts(shards, "a", 1), sumPowerWatts(shards, "c", 1)))
                .containsOnly(0L);
        assertThat(shards.getEvents()).allMatch(event -> event.type() == EventType.CURTAILED);
        assertThat(shards.sumSettlement(row -> row.money().charged().longValueExact()))
                .isZero();
        assertThat(shards.getChangeStatus("substation").excessWatts()).isZero();

        shards.apply(new Operation.AddLimit(
                "substation", "open", toSlotMillis(1), toSlotMillis(2), 2000, 2000, false, /* replace= */ true));
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(shards.getChangeStatus("substation").isPending()).isFalse();
        assertThat(sumPowerWatts(shards, "a", 1)).isPositive();
    }

    /** A margin keeps the capacities of 0 without an outage. One input could cut both fills. */
    @Test
    void deratingCurtailsNettingOnBothSidesWithoutHeadroomOnOneShard() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("two-sided-outage-one-shard-format-3.bin.gz");
        shards.apply(new Operation.SetMargin("substation", 2000));
        shards.apply(new Operation.AddLimit(
                "substation", "open", toSlotMillis(1), toSlotMillis(2), 2000, 2000, false, /* replace= */ true));

        shards.apply(new Operation.AddLimit("left", "derating", toSlotMillis(1), toSlotMillis(2), 1000, 1000));
        runTicksWithoutNetFlow(shards);

        assertThat(sumPowerWatts(shards, "a", 1)).isLessThanOrEqualTo(1000);
        assertThat(shards.getChangeStatus("left").isPending()).isFalse();
    }

    @Test
    void nettingOnBothSidesWithoutHeadroomStaysFirmWhileNoLimitNeedsACut() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("two-sided-outage-one-shard-format-3.bin.gz");
        shards.apply(new Operation.SetMargin("substation", 2000));
        shards.apply(new Operation.AddLimit(
                "substation", "open", toSlotMillis(1), toSlotMillis(2), 2000, 2000, false, /* replace= */ true));

        runTicksWithoutNetFlow(shards);

        assertThat(shards.getEvents()).isEmpty();
    }

    @Test
    void outageCurtailsNettingOnBothSidesOnceTheListedMarketsHaveMoved() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("two-sided-outage-format-3.bin.gz");
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(shards.moveMissingMarkets()).containsExactly("left", "right");
        runTicksWithoutNetFlow(shards);

        assertThat(sumPowerWatts(shards, "a", 1)).isZero();
        assertThat(shards.getChangeStatus("substation").excessWatts()).isZero();
        assertThat(shards.moveMissingMarkets()).isEmpty();
    }

    /** Nothing moves, as when the destination lacks the memory. */
    @Test
    @ExpectedFailure("only one shard can cut fills that are netted both ways without headroom")
    void deratingCurtailsNettingOnBothSidesWhoseMarketsCannotMove() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("two-sided-outage-format-3.bin.gz");
        shards.apply(new Operation.SetMargin("substation", 2000));
        shards.apply(new Operation.AddLimit(
                "substation", "open", toSlotMillis(1), toSlotMillis(2), 2000, 2000, false, /* replace= */ true));

        shards.apply(new Operation.AddLimit("left", "derating", toSlotMillis(1), toSlotMillis(2), 1000, 1000));
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(shards.getChangeStatus("left").isPending())
                .as("pending, with %d W", sumPowerWatts(shards, "a", 1))
                .isFalse();
    }

    @Test
    void marketsThatMustMoveAreKnownBeforeTheFirstInput() throws IOException {
        assertThat(ReleasedShards.readResource("two-sided-outage-format-3.bin.gz")
                        .listInterdependentMarketIds())
                .containsExactly("left", "right");
        assertThat(readTwoSidedNetting().listInterdependentMarketIds()).isEmpty();
    }

    @Test
    void nettingOnBothSidesWithHeadroomNeedsNoMove() throws IOException {
        ReleasedShards shards = readTwoSidedNetting();
        shards.apply(new Operation.SetLimit("left", toSlotMillis(1), toSlotMillis(2), 1000, 1000));

        for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
            shards.runTicks(1);
            assertThat(shards.moveMissingMarkets()).isEmpty();
        }
    }

    /** One feeder has the buys "a" and "b" in slot 1. That release has removed "a", and left its order live. */
    @Test
    void deviceThatWasRemovedBeforeTheUpgradeLosesItsFills() throws IOException {
        ReleasedShards shards = ReleasedShards.readResource("removed-device-format-3.bin.gz");
        assertThat(sumPowerWatts(shards, "a", 1)).isEqualTo(4000);

        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(List.of(sumPowerWatts(shards, "a", 1), sumPowerWatts(shards, "b", 1)))
                .containsExactly(0L, 2000L);
        assertThat(shards.getEvents())
                .extracting(RecordedEvent::deviceId, RecordedEvent::type, RecordedEvent::sumAmounts)
                .containsExactly(tuple("a", EventType.RELEASED, -2000L * 10_000));
    }

    private static void runTicksWithoutNetFlow(ReleasedShards shards) {
        for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
            shards.runTicks(1);
            assertThat(sumPowerWatts(shards, "a", 1) + sumPowerWatts(shards, "c", 1))
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"gsp", "substation", "right"})
    void outageDuringTheCurtailmentOfNettingOnBothSidesBecomesEffective(String marketId) throws IOException {
        ReleasedShards shards = readTwoSidedNetting();

        shards.apply(new Operation.SetLimit(marketId, toSlotMillis(1), toSlotMillis(2), 0, 0));
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(sumPowerWatts(shards, "c", 1)).isZero();
        assertThat(shards.getChangeStatus(marketId).isPending()).isFalse();
    }

    /** Neither fill can go first within the outage, so they are curtailed in steps that fit the old limits. */
    @Test
    void outageAboveNettingOnBothSidesCurtailsAndRefundsBothFills() throws IOException {
        ReleasedShards shards = readTwoSidedNetting();
        shards.runTicks(1);

        shards.apply(new Operation.SetLimit("substation", toSlotMillis(1), toSlotMillis(2), 0, 0));
        for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
            shards.runTicks(1);
            assertThat(sumPowerWatts(shards, "a", 1) + sumPowerWatts(shards, "c", 1))
                    .isBetween(-2000L, 2000L);
        }

        for (String deviceId : List.of("a", "c")) {
            List<RecordedEvent.Change> changes = shards.getEvents().stream()
                    .filter(event -> event.deviceId().equals(deviceId))
                    .flatMap(event -> event.changes().stream())
                    .toList();
            assertThat(sumPowerWatts(shards, deviceId, 1)).isZero();
            assertThat(changes).allMatch(change -> change.kind() == FillKind.CURTAILMENT);
            assertThat(changes.stream().mapToLong(RecordedEvent.Change::amount).sum())
                    .isEqualTo((deviceId.equals("a") ? -5000L : 5000L) * 10_000);
        }
    }

    @Test
    void pendingReleaseExecutesWhenItsBuyerCancels() throws IOException {
        ReleasedShards shards = readTwoSidedNetting();
        shards.runTicks(1);

        shards.execute("b", Action.CANCEL, ORDER_ID, null);
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(List.of("b", "d"))
                .allSatisfy(deviceId ->
                        assertThat(shards.getDevice(deviceId).orders()).isEmpty());
    }

    @Test
    void outageCurtailsNettingOnBothSides() throws IOException {
        ReleasedShards shards = readTwoSidedNetting();
        shards.runTicks(1);

        shards.apply(new Operation.SetLimit("left", toSlotMillis(1), toSlotMillis(3), 0, 0));
        shards.runTicks(SETTLING_TICK_COUNT);

        assertThat(List.of(sumPowerWatts(shards, "a", 1), sumPowerWatts(shards, "b", 2)))
                .containsOnly(0L);
        assertThat(List.of(sumPowerWatts(shards, "c", 1), sumPowerWatts(shards, "d", 2)))
                .allSatisfy(watts -> assertThat(watts).isBetween(-2000L, 0L));
    }
}
