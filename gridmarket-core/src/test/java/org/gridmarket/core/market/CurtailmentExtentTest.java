package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A curtailment takes no more, and no higher level, than its limit needs. */
class CurtailmentExtentTest {
    private static final int FEEDER_COUNT = 10;

    /** Each feeder holds a tenth of the export headroom, and the cut of bronze needs 15 kW of it. */
    @ParameterizedTest
    @CsvSource({
        "substation, 1, 50000, 10000, 2500",
        "substation, 5, 50000, 10000, 2500",
        "gsp, 5, 50000, 10000, 2500",
        "substation, 5, 10000, 7500, 5000",
        "gsp, 5, 10000, 7500, 5000"
    })
    void bronzeBesideASellerGetsTheUnsoldHeadroomBeforeASiblingLosesGold(
            String marketId, int shardCount, long exportWatts, long goldWh, long bronzeWh) {
        TestGrid grid = describeFeeders()
                .addDevices("feeder-0", "bronze", "seller")
                .addDevices("feeder-1", "gold")
                .assignShards(shardCount)
                .build();
        grid.setLimits("substation", 100_000, exportWatts);
        grid.place("bronze", buy(10_000).withPower(20_000).withLevel(ServiceLevel.BRONZE));
        grid.place("gold", buy(10_000).withPower(20_000).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();
        grid.place("seller", sell(10_000).withPower(20_000));
        grid.runTicks(200);

        grid.setLimits(marketId, 5000, exportWatts);
        grid.runTicks(40);

        assertThat(grid.getChangeStatus(marketId).isPending()).isFalse();
        assertThat(List.of("gold", "bronze", "seller"))
                .map(grid::sumEnergyWh)
                .containsExactly(goldWh, bronzeWh, -10_000L);
        assertThat(sumCurtailedWh(grid)).isEqualTo(7500);
    }

    /** The seller's export limit keeps bronze from being cut, and the feeder's net import is below or above zero. */
    @ParameterizedTest
    @CsvSource({"1, 21000", "5, 21000", "1, 12000", "5, 12000"})
    void partSlotGoldBesideLockedBronzeStaysWhileASiblingHasSilver(int shardCount, long sellWatts) {
        TestGrid grid = describeFeeders()
                .addDevices("feeder-0", "bronze", "seller", "gold")
                .addDevices("feeder-1", "silver")
                .assignShards(shardCount)
                .build();
        long netWatts = 13_000 + 30_000 - sellWatts;
        grid.setLimits("feeder-0", 200_000, sellWatts - 10_000);
        grid.setLimits("substation", netWatts, 100_000);
        grid.place("bronze", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.place("seller", sell(sellWatts / 2).withPower(sellWatts));
        grid.place(
                "gold",
                buy(750).withPower(3000).withWindow(toMillis(0), toMillis(15)).withLevel(ServiceLevel.GOLD));
        grid.place("silver", buy(15_000).withPower(30_000));
        grid.runTicks(200);

        grid.setLimits("substation", netWatts - 4000, 100_000);
        grid.runTicks(40);

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        assertThat(List.of("gold", "bronze", "silver")).map(grid::sumEnergyWh).containsExactly(750L, 5000L, 13_000L);
    }

    /** The export limit that keeps bronze from being cut arrives together with the order to cut it. */
    @ParameterizedTest
    @CsvSource({"1, 2", "5, 1", "5, 2", "5, 3"})
    void cutThatWasPlannedForBronzeTakesNoGold(int shardCount, int tickCount) {
        TestGrid grid = describeFeeders()
                .addDevices("feeder-0", "bronze", "seller", "gold")
                .addDevices("feeder-1", "silver")
                .assignShards(shardCount)
                .build();
        grid.place("bronze", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.place("seller", sell(5000));
        grid.place(
                "gold",
                buy(750).withPower(3000).withWindow(toMillis(0), toMillis(15)).withLevel(ServiceLevel.GOLD));
        grid.place("silver", buy(15_000).withPower(30_000));
        grid.runTicks(200);

        grid.setLimits("substation", 30_000, 100_000);
        grid.runTicks(tickCount + 1);
        grid.setLimits("feeder-0", 200_000, 1);
        grid.runTicks(40);

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        assertThat(grid.listEvents("gold")).noneMatch(event -> event.type() == EventType.CURTAILED);
    }

    /** No market may export, so the cuts of bronze and of silver below zero are denied in turn. */
    @ParameterizedTest
    @CsvSource({"1, gsp", "5, gsp", "1, substation", "5, substation"})
    void deniedCutsBelowTwoMarketsDoNotAlternate(int shardCount, String marketId) {
        GridBuilder builder = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("substation", "gsp", 100_000)
                .addNode("far", "gsp", 100_000)
                .addDevices("far", "gold");
        List<String> ids = List.of("x", "y");
        ids.forEach(id -> builder.addNode(id, "substation", 100_000)
                .addNode(id + "-1", id, 100_000)
                .addDevices(id + "-1", id + "-buyer", id + "-seller"));
        TestGrid grid = builder.assignShards(shardCount).build();
        grid.place("gold", buy(500).withLevel(ServiceLevel.GOLD));
        for (String id : ids) {
            grid.place(id + "-buyer", buy(2000).withLevel(id.equals("x") ? ServiceLevel.BRONZE : ServiceLevel.SILVER));
            grid.place(id + "-seller", sell(2000));
        }
        grid.setLimits(marketId, 100_000, 0);
        grid.apply(new Operation.SetMargin("gsp", 1));
        grid.runTicks(100);

        grid.setLimits("gsp", 501, marketId.equals("gsp") ? 1 : 100_000);
        grid.runTicks(100);

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.getFlowWatts("gsp", 1)).isLessThanOrEqualTo(500);
    }

    @ParameterizedTest
    @CsvSource({"substation, 69000, 1", "gsp, 69000, 1", "substation, 35000, 5", "gsp, 30000, 6"})
    void excessOfAParentCurtailsOnlyAsManyFixedPowersAsItNeeds(String marketId, long limitWatts, int expectedCount) {
        TestGrid grid = describeFeeders().assignShards(5).build();
        for (int index = 0; index < FEEDER_COUNT; index++) {
            String id = "charger-" + index;
            grid.enrolDevice(new Device(id, id, "feeder-" + index, DeviceKind.BATTERY, 7000, 7000, 7000));
            grid.place(id, buy(3500).withPower(7000));
        }
        grid.runPriceRounds();

        grid.setLimits(marketId, limitWatts, 100_000);
        grid.runTicks(40);

        assertThat(grid.getChangeStatus(marketId).isPending()).isFalse();
        assertThat(sumCurtailedWh(grid)).isEqualTo(expectedCount * 3500L);
    }

    /** The order has 6 kW until {@code endMinute}, and the limit covers 5 minutes. */
    @ParameterizedTest
    @CsvSource({
        "30, 25, 0, 2500",
        "30, 10, 0, 2500",
        "30, 0, 3000, 2750",
        "30, 25, 3000, 2750",
        "20, 10, 0, 1500",
        "20, 10, 3000, 1750"
    })
    void fillKeepsItsPowerAndPriceOutsideAFeedersLimit(
            int endMinute, int limitMinute, long limitWatts, long expectedWh) {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        grid.place(
                "a",
                buy(100L * endMinute)
                        .withPower(6000)
                        .withWindow(toMillis(0), toMillis(endMinute))
                        .withLimitPrice(ENERGY_PRICE));
        grid.setPrice("feeder", 1, 30 * ENERGY_PRICE);
        grid.runPriceRounds();

        grid.apply(
                new Operation.SetLimit("feeder", toMillis(limitMinute), toMillis(limitMinute + 5), limitWatts, 20_000));
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("feeder").isPending()).isFalse();
        assertThat(grid.sumEnergyWh("a")).isCloseTo(expectedWh, within(1L));
        assertThat(grid.listEvents("a").stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isEqualTo(grid.sumEnergyWh("a") * ENERGY_PRICE);
        grid.finishAudit();
    }

    /** The buy holds the whole slot, so it can rise only as far as the limit allows. */
    @Test
    void fillRisesWhenASellFreesHeadroomBelowALimitInsideTheSlot() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        grid.setLimits("feeder", 1000, 20_000);
        grid.place("a", buy(2000).withPower(4000));
        grid.apply(new Operation.SetLimit("feeder", toMillis(20), toMillis(30), 20_000, 20_000));
        grid.runPriceRounds();

        grid.place("b", sell(1000));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isEqualTo(1500);
    }

    @Test
    void offsettingFillsKeepTheirPriceOutsideAnOutageInsideTheSlot() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        grid.place("a", buy(3000).withPower(6000).withLimitPrice(ENERGY_PRICE));
        grid.place("b", sell(3000).withPower(6000));
        grid.setPrice("feeder", 1, 30 * ENERGY_PRICE);
        grid.runPriceRounds();

        grid.apply(new Operation.SetLimit("feeder", toMillis(25), toMillis(30), 0, 0));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isEqualTo(2500);
    }

    @Test
    void cutThatAFeederNeedsItselfSparesItsSibling() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 100_000, 100_000).build();
        grid.place("a", buy(5000).withLevel(ServiceLevel.GOLD));
        grid.place("c", buy(5000));
        grid.runPriceRounds();

        grid.setLimits("left", 5000, 100_000);
        grid.setLimits("substation", 15_000, 100_000);
        grid.runPriceRounds();

        assertThat(sumCurtailedWh(grid)).isEqualTo(2500);
    }

    @ParameterizedTest
    @CsvSource({"1, left", "4, left", "1, substation", "4, substation"})
    void cutBelowOneSubstationSparesAnother(int shardCount, String marketId) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 100_000, 100_000)
                .addNode("other", "gsp", 100_000)
                .addNode("far", "other", 100_000)
                .addDevices("far", "silver")
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(5000).withLevel(ServiceLevel.GOLD));
        grid.place("silver", buy(5000));
        grid.runPriceRounds();

        grid.setLimits(marketId, 5000, 100_000);
        grid.setLimits("gsp", 14_000, 100_000);
        grid.runPriceRounds();

        assertThat(sumCurtailedWh(grid)).isEqualTo(3000);
        assertThat(grid.sumEnergyWh("a")).isEqualTo(2500);
        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
    }

    private static long toMillis(int minute) {
        return toSlotMillis(1) + minute * MINUTE_MILLIS;
    }

    private static GridBuilder describeFeeders() {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 1_000_000).addNode("substation", "gsp", 100_000);
        IntStream.range(0, FEEDER_COUNT).forEach(index -> builder.addNode("feeder-" + index, "substation", 200_000));
        return builder;
    }

    private static long sumCurtailedWh(TestGrid grid) {
        return -grid.getEvents().stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.kind() == FillKind.CURTAILMENT)
                .mapToLong(RecordedEvent.Change::energyWh)
                .sum();
    }
}
