package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.ChangeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that hold while "moving" switches from "old" to "new". */
class OpenSwitchTest {
    private static GridBuilder describeNetwork() {
        return new GridBuilder()
                .addNode("gsp", null, 1_000_000)
                .addNode("old", "gsp", 100_000)
                .addNode("new", "gsp", 100_000)
                .addNode("moving", "old", 100_000)
                .addNode("staying", "old", 100_000)
                .addNode("host", "new", 100_000)
                .addDevices("moving", "a", "b")
                .addDevices("staying", "c", "d")
                .addDevices("host", "e")
                .assignShard("staying", 1)
                .assignShard("host", 2);
    }

    private static Operation.SetBaseLoad createForecast(String marketId, long watts) {
        return new Operation.SetBaseLoad(marketId, List.of(new BaseLoad(toSlotMillis(0), watts)));
    }

    private static void beginSwitch(TestGrid grid) {
        grid.apply(new Operation.BeginSwitch("moving", List.of("gsp", "new")));
    }

    private static void runTransfers(TestGrid grid) {
        for (int tick = 0; tick < 60; tick++) {
            grid.runTicks(1);
            grid.getQueries("moving").listDueTransfers().forEach(grid::apply);
        }
    }

    @Test
    void switchDuringAnUnconfirmedRecoveryChangesNoEnergyPrice() {
        TestGrid grid = describeNetwork()
                .addSetup(createForecast("moving", -4000))
                .assignShard("new", 3)
                .build();
        grid.apply(createForecast("gsp", 10_000));
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(1), new Tranche(1000, 8000), new Tranche(2000, 400_000));
        grid.applyInput(grid.getShard("new"), shard -> {
            shard.beginRecovery(1);
            shard.apply(new Operation.ConfirmChildren("new", List.of("host")));
        });
        grid.runPriceRounds();
        grid.moveMarket("new", grid.getShard("gsp"));
        grid.runPriceRounds();
        assertThat(grid.getQuote("gsp").slots().get(0).price()).isEqualTo(1000);

        beginSwitch(grid);
        runTransfers(grid);

        assertThat(grid.getQuote("gsp").slots().get(0).price()).isEqualTo(1000);
    }

    @Test
    void feederMakesNoFillBeforeItsTransfer() {
        TestGrid grid = describeNetwork().build();
        beginSwitch(grid);

        grid.place("a", buy(5000));
        grid.place("b", sell(2000));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("a")).isZero();

        grid.apply(new Operation.AbandonSwitch("moving"));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
        grid.finishAudit();
    }

    @Test
    void cancelRaisesNoNetFlowBeforeTheTransfer() {
        TestGrid grid = describeNetwork().build();
        grid.place("a", buy(5000));
        grid.place("b", sell(2000));
        grid.runPriceRounds();
        beginSwitch(grid);

        grid.cancel("b");
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("moving", 1)).isEqualTo(6000);
    }

    @Test
    void baseLoadIsFixedBeforeTheTransfer() {
        TestGrid grid = describeNetwork().build();

        beginSwitch(grid);

        assertThat(grid.getQueries("moving").getSettings("moving").removeOutdatedValues(createForecast("moving", 1)))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"new, false", "new, true", "old, true"})
    void commonAncestorReliesOnNoBaseLoadThatAnOutageOnEitherPathMayRemove(String parentId, boolean followsTransfer) {
        TestGrid grid = describeNetwork()
                .addNode("other", "gsp", 100_000)
                .addDevices("other", "f")
                .addSetup(new Operation.SetBaseLoad("moving", List.of(new BaseLoad(toSlotMillis(1), 60_000))))
                .build();
        grid.setLimits("gsp", 200_000, 30_000);
        grid.place("f", sell(40_000).withPower(80_000));
        grid.runPriceRounds();
        beginSwitch(grid);
        if (followsTransfer) {
            runTransfers(grid);
        }
        assertThat(grid.getFlowWatts("other", 1)).isEqualTo(-80_000);

        grid.setLimits(parentId, 0, 0);
        runTransfers(grid);

        assertThat(grid.getFlowWatts("other", 1)).isEqualTo(-30_000);
    }

    /** "moving" has 10 kW each of gold and bronze, and "staying" 10 kW each of silver and bronze. */
    @ParameterizedTest
    @CsvSource({
        "30000, 5000, 2500, 5000, 2500",
        "20000, 5000, 0, 5000, 0",
        "14000, 5000, 0, 2000, 0",
        "4000, 2000, 0, 0, 0",
        "0, 0, 0, 0, 0"
    })
    void deratingOfTheOldParentCurtailsTheFeederByLevel(
            long limitWatts, long goldWh, long bronzeWh, long siblingSilverWh, long siblingBronzeWh) {
        TestGrid grid = describeNetwork().build();
        grid.place("a", buy(5000).withLevel(ServiceLevel.GOLD));
        grid.place("b", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.place("c", buy(5000));
        grid.place("d", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();
        beginSwitch(grid);
        runTransfers(grid);

        grid.setLimits("old", limitWatts, limitWatts);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("old").isPending()).isFalse();
        assertThat(Stream.of("a", "b", "c", "d").map(grid::sumEnergyWh))
                .containsExactly(goldWh, bronzeWh, siblingSilverWh, siblingBronzeWh);
        grid.finishAudit();
    }

    /** The base load of "staying" overloads a limit of 5 kW, and a limit of 0 kW is an outage. */
    @ParameterizedTest
    @ValueSource(longs = {0, 5000})
    void overloadedOldParentCurtailsFillsThatOffsetEachOther(long limitWatts) {
        TestGrid grid = describeNetwork()
                .addSetup(new Operation.SetBaseLoad("staying", List.of(new BaseLoad(toSlotMillis(1), 8000))))
                .build();
        grid.place("a", buy(5000));
        grid.place("b", sell(5000));
        grid.runPriceRounds();
        beginSwitch(grid);
        runTransfers(grid);

        grid.setLimits("old", limitWatts, limitWatts);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("old").isPending()).isFalse();
        assertThat(grid.sumEnergyWh("a")).isZero();
        grid.finishAudit();
    }

    @Test
    @ExpectedFailure("the feeder's queue, which cannot fill, keeps its part of the released headroom")
    void headroomThatTheFeederReleasesGoesToAQueuedOrder() {
        TestGrid grid = describeNetwork().build();
        grid.setLimits("gsp", 6000, 100_000);
        grid.runPriceRounds();
        grid.place("a", buy(3000).withPower(6000));
        grid.runPriceRounds();
        grid.place("e", buy(3000).withPower(6000).withLevel(ServiceLevel.GOLD));
        grid.place("b", buy(3000).withPower(6000).withLevel(ServiceLevel.GOLD));
        beginSwitch(grid);
        runTransfers(grid);
        assertThat(grid.sumEnergyWh("e")).isZero();

        grid.cancel("a");
        runTransfers(grid);

        assertThat(grid.sumEnergyWh("e")).isEqualTo(3000);
    }

    @Test
    @ExpectedFailure("a switch returns the feeder's pledge, although only the common ancestor relies on it")
    void switchKeepsAFillThatOnlyTheCommonAncestorNets() {
        TestGrid grid = describeNetwork().build();
        grid.setLimits("gsp", 1000, 100_000);
        grid.place("a", sell(5000));
        grid.place("e", buy(5000));
        grid.runPriceRounds();

        beginSwitch(grid);
        runTransfers(grid);

        assertThat(grid.listEvents("e")).noneMatch(event -> event.type() == EventType.CURTAILED);
    }

    /** Below "old", the buy of "a" relies on the sell of "c". Below "gsp", the sell of "e" relies on the buy of "f". */
    @ParameterizedTest
    @CsvSource({"100000, 5000", "30000, 5000", "26000, 3000"})
    void feederIsTransferredWhileTheMarketAboveNetsTheOtherWay(long importWatts, long expectedWh) {
        TestGrid grid = describeNetwork()
                .addNode("other", "gsp", 100_000)
                .addDevices("other", "f")
                .build();
        grid.setLimits("old", 1000, 100_000);
        grid.place("c", sell(5000));
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.setLimits("gsp", importWatts, 1000);
        grid.place("f", buy(10_000).withPower(20_000));
        grid.place("e", sell(5000));
        grid.runPriceRounds();

        beginSwitch(grid);
        runTransfers(grid);

        assertThat(grid.getMarket("moving").overview().openSwitch().phase()).isEqualTo(FeederSwitch.Phase.TRANSFERRED);
        assertThat(List.of("a", "e", "f")).map(grid::sumEnergyWh).containsExactly(expectedWh, -5000L, 10_000L);
        grid.finishAudit();
    }

    @Test
    void oldParentShowsTheOverloadOfTheFeederThatIsStillConnected() {
        TestGrid grid = describeNetwork()
                .addSetup(createForecast("moving", 60_000))
                .addSetup(createForecast("staying", 30_000))
                .build();
        beginSwitch(grid);
        runTransfers(grid);

        grid.setLimits("old", 50_000, 50_000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("old").overload())
                .isEqualTo(new ChangeStatus.Overload(Direction.IMPORT, toSlotMillis(0), 40_000));
        assertThat(grid.getMarket("old").overview().flowWatts()).isEqualTo(90_000);
        assertThat(grid.getMarket("old").overview().peakLoadingPermille()).isEqualTo(1800);
        assertThat(grid.getMarket("new").overview().flowWatts()).isZero();
    }

    @Test
    void generationThatIsNotYetConnectedHidesNoOverloadOfTheNewParent() {
        TestGrid grid = describeNetwork()
                .addSetup(createForecast("moving", -60_000))
                .addSetup(createForecast("host", 90_000))
                .build();
        beginSwitch(grid);
        runTransfers(grid);

        grid.setLimits("new", 50_000, 100_000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("new").overload())
                .isEqualTo(new ChangeStatus.Overload(Direction.IMPORT, toSlotMillis(0), 40_000));
    }

    @Test
    @ExpectedFailure("an old ancestor lowers the feeder's own bound, which has neither its cause nor its id")
    void cutOnTheOldPathNamesItsLimit() {
        TestGrid grid = describeNetwork().build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        beginSwitch(grid);
        runTransfers(grid);

        grid.setLimits("old", 4000, 100_000);
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").cause())
                .extracting(EventCause::kind, EventCause::bindingMarketId)
                .containsExactly(CauseKind.LIMIT, "old");
    }
}
