package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.market.CapacityChangeTest.setBaseLoad;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which fills are firm where base load, sells or ended fills change the flow under a limit. */
class FirmFlowTest {
    @Test
    void buyerIsCurtailedWithTheSellerThatCoversBaseLoad() {
        TestGrid grid = createOverloadedTree();
        grid.place("a", sell(3500));
        grid.place("c", buy(3500));
        grid.runPriceRounds();

        grid.setLimits("left", 100_000, 4000);
        grid.runTicks(60);

        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(-4000);
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(1000);
    }

    @Test
    void buyWaitsUntilReliefCoversAnAncestorsBaseLoad() {
        TestGrid grid = createOverloadedTree();
        grid.place("a", buy(3500));

        grid.place("b", sell(1000));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isZero();
    }

    @Test
    void deratingBelowBaseLoadCurtailsBuys() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        setBaseLoad(grid, "feeder", 8000);
        grid.runPriceRounds();
        grid.place("a", sell(3500));
        grid.place("b", buy(3500));

        grid.setLimits("feeder", 5000, 20_000);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("feeder", 1)).isEqualTo(-3000);
    }

    @Test
    void bronzeBesideASellerIsCurtailedBeforeGold() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 300_000, 100_000).build();
        grid.place("d", sell(3500));
        grid.place("a", buy(3500).withLevel(ServiceLevel.GOLD));
        grid.place("c", buy(3500).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        grid.setLimits("substation", 3000, 300_000);
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3500);
        assertThat(grid.sumEnergyWh("c")).isEqualTo(1500);
    }

    @Test
    void deratingDoesNotWaitForBronzeBesideASellerOnACutOffFeeder() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 300_000, 100_000)
                .assignShards(4)
                .build();
        grid.place("d", sell(3500));
        grid.place("a", buy(3500).withLevel(ServiceLevel.GOLD));
        grid.place("c", buy(3500).withLevel(ServiceLevel.BRONZE));
        grid.setLimits("substation", 7000, 300_000);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("right");

        grid.apply(new Operation.SetLimit("substation", toSlotMillis(1), toSlotMillis(2), 3000, 300_000));
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        assertThat(grid.getFlowWatts("substation", 1)).isEqualTo(3000);
    }

    /** The feeder "right" still counts as reachable when the derating arrives after 0 ticks, and as cut off after 20. */
    @ParameterizedTest
    @CsvSource({"a, 0", "a, 20", "e, 0", "e, 20"})
    void ancestorsDeratingDoesNotWaitForBronzeBesideASellerOnACutOffFeeder(String goldDeviceId, int tickCount) {
        TestGrid grid = createTreeWithOffsetBronze();
        grid.place(goldDeviceId, buy(3500).withLevel(ServiceLevel.GOLD));
        grid.setLimits("gsp", 7000, 300_000);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("right");
        grid.runTicks(tickCount);

        grid.apply(new Operation.SetLimit("gsp", toSlotMillis(1), toSlotMillis(2), 3000, 300_000));
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(3000);
    }

    /** No market can know whether the cut-off feeder will ever curtail its bronze. */
    @Test
    void curtailmentIsByLevelAmongTheReachableFeeders() {
        TestGrid grid = createTreeWithOffsetBronze();
        grid.place("a", buy(3500).withLevel(ServiceLevel.GOLD));
        grid.place("b", buy(1000).withLevel(ServiceLevel.SILVER));
        grid.setLimits("substation", 9000, 300_000);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("right");

        grid.apply(new Operation.SetLimit("substation", toSlotMillis(1), toSlotMillis(2), 6000, 300_000));
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        assertThat(List.of("a", "b", "c")).map(grid::sumEnergyWh).containsExactly(3000L, 0L, 3500L);
    }

    @Test
    void cutBelowZeroReachesAFeederThatWasCutOff() {
        TestGrid grid = createTreeWithOffsetBronze();
        setBaseLoad(grid, "gsp", 5000);
        grid.setLimits("gsp", 5000, 300_000);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("right");
        grid.runPriceRounds();
        grid.setLimits("gsp", 2000, 300_000);
        grid.runPriceRounds();

        // The feeder's replies arrive too late to make the link fresh, and later heartbeats change no row.
        grid.getNetwork().setPolicy(message -> List.of(message.senderId().equals("right") ? 8000 : 0));
        grid.runTicks(120);
        grid.getNetwork().clearFaults();
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(-3000);
    }

    @ParameterizedTest
    @CsvSource({"100000, 3500, 1500", "1000, 2000, 3000"})
    void bronzeSellIsCurtailedFirstAsFarAsItsFeedersImportLimitAllows(long importWatts, long goldWh, long bronzeWh) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 300_000, 100_000)
                .assignShards(4)
                .build();
        grid.place("d", buy(3500));
        grid.place("a", sell(3500).withLevel(ServiceLevel.GOLD));
        grid.place("c", sell(3500).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();
        grid.setLimits("right", importWatts, 100_000);

        grid.setLimits("gsp", 1_000_000, 3000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(-goldWh);
        assertThat(grid.sumEnergyWh("c")).isEqualTo(-bronzeWh);
        assertThat(grid.sumEnergyWh("d")).isEqualTo(3500);
    }

    /** The part-slot fills on "left" take headroom in both directions, and the bronze fills on "right" take none. */
    @Test
    void deratingInBothDirectionsDoesNotRefillCrossedBronze() {
        TestGrid grid = createTreeWithOffsetBronze();
        grid.amend("d", sell(3500).withLevel(ServiceLevel.BRONZE));
        grid.place("a", buy(3000).withWindow(toSlotMillis(1), toSlotMillis(2) - MINUTE_MILLIS));
        grid.place("b", sell(3000).withWindow(toSlotMillis(1) + MINUTE_MILLIS, toSlotMillis(2)));
        grid.advanceTo(toSlotMillis(1) - 2 * MINUTE_MILLIS);

        grid.setLimits("substation", 3000, 3000);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        grid.finishAudit();
    }

    @Test
    void endedFillReturnsItsHeadroom() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.enrolDevice(new Device("fixed", "home", "feeder", DeviceKind.BATTERY, 7000, 7000, 7000));
        grid.place("fixed", buy(99).withSlots(0, 0));
        grid.place("a", buy(3500).withPower(7000).withSlots(0, 0));

        grid.advanceTo(toSlotMillis(0) + 15 * MINUTE_MILLIS);

        assertThat(grid.getFlowWatts("feeder", 0)).isEqualTo(7000);
    }

    @Test
    void fillBookedAheadReturnsItsHeadroomWhenItEnds() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 10_000, 100_000)
                .assignShards(4)
                .build();
        grid.enrolDevice(new Device("fixed", "home", "left", DeviceKind.BATTERY, 7000, 7000, 7000));
        grid.advanceTo(toSlotMillis(1) - 2 * MINUTE_MILLIS);
        grid.place("fixed", buy(99));
        grid.runPriceRounds();
        grid.place("c", buy(3500).withPower(7000));
        grid.advanceTo(toSlotMillis(1));
        assertThat(grid.getFlowWatts("substation", 1)).isEqualTo(3000);

        grid.advanceTo(toSlotMillis(1) + MINUTE_MILLIS);

        assertThat(grid.getFlowWatts("substation", 1)).isEqualTo(7000);
        grid.finishAudit();
    }

    /** Returns a tree in which a sell offsets 7 kW of bronze on "right", with a third feeder for "e" directly below "gsp". */
    private static TestGrid createTreeWithOffsetBronze() {
        TestGrid grid = GridBuilder.describeTree(300_000, 300_000, 100_000)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 0)
                .addNode("third", "gsp", 100_000)
                .addDevices("third", "e")
                .assignShards(5)
                .build();
        grid.place("d", sell(3500));
        grid.place("c", buy(3500).withLevel(ServiceLevel.BRONZE));
        return grid;
    }

    /** Returns a 10 kW substation with 13 kW of base load. */
    private static TestGrid createOverloadedTree() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 10_000, 100_000)
                .assignShards(4)
                .build();
        setBaseLoad(grid, "substation", 13_000);
        grid.runPriceRounds();
        return grid;
    }
}
