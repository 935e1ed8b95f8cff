package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;
import static org.gridmarket.core.supply.GridAccounts.sumAmounts;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queued orders that need headroom from others, near a tranche edge. */
class QueuedFillPriceTest {
    private TestGrid grid;

    private void buildGrid(int rootWatts, int feederWatts, int feederCount, int shardCount, SupplyModel supply) {
        GridBuilder builder =
                new GridBuilder().addNode("gsp", null, rootWatts, 1_000_000).addNode("feeder-0", "gsp", feederWatts);
        IntStream.range(1, feederCount).forEach(index -> builder.addNode("feeder-" + index, "gsp", 100_000));
        grid = builder.addDevices("feeder-0", "a", "b")
                .addDevices("feeder-1", "c")
                .assignShards(shardCount)
                .build();
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), supply.baseWatts()))));
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), supply.tranches().toArray(Tranche[]::new));
        grid.runTicks(20);
    }

    @ParameterizedTest
    @MethodSource("org.gridmarket.core.supply.MoneyPropertiesTest#listSeeds")
    void orderThatTakesACancelledFillsHeadroomPaysTheTranchesAfterTheCancel(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        SupplyModel supply = SupplyModel.createRandom(random, 30_000);
        int feederCount = random.nextInt(2, 6);
        buildGrid(1_000_000, 22_000, feederCount, 1, supply);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long importWh = side.getDirection().getSign() * random.nextLong(1000, 11_000);
        grid.place("a", TestOrder.of(side, 11_000).withPower(22_000));
        grid.runTicks(20);
        grid.place("b", TestOrder.of(side, Math.abs(importWh)).withPower(22_000));
        grid.runTicks(random.nextInt(12, 20));

        grid.cancel("a");
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(importWh);
        assertThat(sumAmounts(grid, "b")).isEqualTo(sumMeritOrderCosts("b", supply));
    }

    /** Each fill counts from the import of its own moment. */
    private long sumMeritOrderCosts(String deviceId, SupplyModel supply) {
        long importWh = 0;
        long cost = 0;
        for (RecordedEvent event : grid.getEvents()) {
            cost += event.deviceId().equals(deviceId)
                    ? supply.computeCost(importWh, importWh + event.sumEnergyWh())
                    : 0;
            importWh += event.sumEnergyWh();
        }
        return cost;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void limitOrderBelowACongestedParentGetsTheRestOfItsTranche(int shardCount) {
        buildGrid(8000, 100_000, 30, shardCount, createSupply(6000));
        grid.place("c", sell(3000).withPower(6000));
        grid.runTicks(40);
        grid.place("a", buy(4000).withPower(8000));
        grid.runTicks(40);

        grid.place("b", buy(5500).withPower(11_000).withLimitPrice(10_000));
        grid.runTicks(shardCount == 1 ? 20 : 360);

        assertThat(grid.sumEnergyWh("b")).isBetween(2001L - (long) shardCount * shardCount, 2000L);
    }

    /** The derating arrives {@code tickCount} ticks after a fill across an edge. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "2, 1", "2, 2", "4, 0", "4, 1", "4, 2"})
    void deratingDuringARoundBecomesEffective(int shardCount, int tickCount) {
        buildGrid(60_000, 100_000, 3, shardCount, createSupply(16_000));
        publishSupply(createSupply(16_000), 1);
        grid.place("a", buy(6000).withPower(22_000).withSlots(0, 0));
        grid.runTicks(tickCount);

        grid.setLimits("gsp", 4000, 1_000_000);
        grid.runTicks(7);

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(2000);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void orderThatTakesHeadroomFromAnotherFeedersCancelPaysTheTrancheAfterIt(int slot) {
        queueBehindAnotherFeeder(1, slot);

        grid.cancel("c");
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
        assertThat(sumAmounts(grid, "a")).isLessThanOrEqualTo(5000L * 4000);
    }

    /** Its shard has a third of the low price. */
    @Test
    void orderThatTakesHeadroomFromAnotherShardsCancelPaysAtLeastTheCost() {
        queueBehindAnotherFeeder(3, 1);

        grid.cancel("c");
        grid.runTicks(40);

        assertThat(sumAmounts(grid, "a")).isBetween(5000L * 4000, 5000L * 40_000);
        assertThat(closeSlots(grid, 2).paidToSupply()).isEqualTo(5000L * 4000);
    }

    private void queueBehindAnotherFeeder(int shardCount, int slot) {
        buildCongestedSubstation(shardCount, createSupply(19_000));
        grid.place("c", buy(10_000).withPower(20_000).withSlots(slot, slot));
        grid.runTicks(40);
        grid.place("a", buy(5000).withPower(20_000).withSlots(slot, slot));
        grid.runTicks(40);
    }

    /** The cancel crosses a tranche edge in slot 1, and none in the dearer slot. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void orderTakesTheCheapestOfTheSlotsThatAnotherFeedersCancelFrees(int dearSlot) {
        buildCongestedSubstation(1, createSupply(19_000));
        grid.setPrice("gsp", dearSlot, 30_000);
        TestOrder order = buy(20_000).withPower(20_000).withSlots(Math.min(1, dearSlot), Math.max(1, dearSlot));
        grid.place("c", order);
        grid.runTicks(40);
        grid.place("a", order.withEnergy(3000));
        grid.runTicks(40);

        grid.cancel("c");
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3000);
        assertThat(sumAmounts(grid, "a")).isLessThanOrEqualTo(3000L * 4000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void orderTakesTheCheapSlotThatAnotherFeederFreesFirst(int unfilledWh) {
        buildCheapAndDearSlots();
        grid.place("c", buy(10_000).withPower(20_000));
        grid.place("d", buy(10_000 + unfilledWh).withPower(22_000).withSlots(2, 2));
        queueOrderForBothSlots();

        grid.cancel("c");
        grid.runTicks(6);
        grid.cancel("d");
        grid.runTicks(40);

        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(6000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void cancelOfTwoSlotsReturnsCheapHeadroomWithTheDearSlot(int unfilledWh) {
        buildCheapAndDearSlots();
        grid.place("c", buy(20_000 + unfilledWh).withPower(21_000).withSlots(1, 2));
        queueOrderForBothSlots();

        grid.cancel("c");
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3000);
        assertThat(grid.getFlowWatts("left", 1)).isGreaterThan(grid.getFlowWatts("left", 2));
    }

    /** Slot 1 has a tranche edge, and slot 2 is dearer than both of its tranches. */
    private void buildCheapAndDearSlots() {
        buildCongestedSubstation(3, new SupplyModel(List.of(new Tranche(4000, 10_000), new Tranche(6000, 999_000)), 0));
        grid.setPrice("gsp", 2, 30_000);
    }

    private void queueOrderForBothSlots() {
        grid.runTicks(40);
        grid.place("a", buy(3000).withPower(20_000).withSlots(1, 2));
        grid.runTicks(40);
    }

    @Test
    void queuedOrderTakesNoDearerSlotWhileACheapTrancheIsUnsold() {
        buildCongestedSubstation(1, createSupply(19_000));
        grid.setPrice("gsp", 0, 30_000);
        grid.setLimits("substation", 0, 0);
        grid.runTicks(40);
        grid.place("a", buy(5000).withPower(20_000).withSlots(0, 1));
        grid.runTicks(40);

        grid.setLimits("substation", 20_000, 20_000);
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
        assertThat(sumAmounts(grid, "a")).isLessThanOrEqualTo(5000L * 4000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gsp", "other"})
    void cancelledHeadroomReturnsDuringAPartition(String isolatedId) {
        queueBehindAnotherFeeder(3, 1);
        grid.getNetwork().isolateMarket(isolatedId);

        grid.cancel("c");
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 500_000})
    void deratingJustAfterACancelCurtailsNoBronzeThatFits(int lowPriceWatts) {
        buildCongestedSubstation(3, createSupply(lowPriceWatts));
        grid.place("c", buy(7500).withPower(15_000).withLevel(ServiceLevel.GOLD));
        grid.runTicks(40);
        grid.place("a", buy(2500).withPower(5000).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(40);

        grid.cancel("c");
        grid.setLimits("substation", 8000, 20_000);
        grid.runTicks(40);

        assertThat(grid.listEvents("a")).extracting(RecordedEvent::type).doesNotContain(EventType.CURTAILED);
    }

    @Test
    void deratingJustAfterACancelBecomesEffective() {
        queueBehindAnotherFeeder(3, 1);

        grid.cancel("c");
        grid.setLimits("substation", 10_000, 20_000);
        grid.runTicks(7);

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        grid.runTicks(40);
        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
    }

    @Test
    void orderTakesNoDearTrancheOfTheRunningSlotWhileALaterCheapOneIsUnsold() {
        buildGrid(1_000_000, 100_000, 3, 1, createSupply(16_000));
        publishSupply(createSupply(16_000), 4);

        grid.place("a", buy(30_000).withPower(22_000).withSlots(0, 3));
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(30_000);
        assertThat(sumAmounts(grid, "a")).isEqualTo(30_000L * 4000);
    }

    private void buildCongestedSubstation(int shardCount, SupplyModel supply) {
        grid = GridBuilder.describeTree(400_000, 20_000, 100_000)
                .addNode("other", "gsp", 100_000)
                .assignShards(shardCount)
                .build();
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), supply.baseWatts()))));
        publishSupply(supply, 2);
    }

    private static SupplyModel createSupply(int lowPriceWatts) {
        return new SupplyModel(List.of(new Tranche(4000, lowPriceWatts), new Tranche(40_000, 999_000)), 0);
    }

    private void publishSupply(SupplyModel supply, int endSlot) {
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(endSlot), supply.tranches().toArray(Tranche[]::new));
        grid.runTicks(20);
    }
}
