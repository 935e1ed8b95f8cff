package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Measurements during a switch of "moving" from "old" to "new", which both have limits of 20 kW. The feeder's flow is 4 kW of base load
 * and a fill of 10 kW. Its old sibling "staying" and its new sibling "host" each have an order for 20 kW.
 */
class MeasuredSwitchTest {
    private static final long FEEDER_WATTS = 14_000;

    private TestGrid grid;
    private int sign;

    private void bookOrders(Direction direction) {
        sign = direction.getSign();
        grid = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("old", "gsp", 20_000)
                .addNode("new", "gsp", 20_000)
                .addNode("moving", "old", 100_000)
                .addNode("staying", "old", 100_000)
                .addNode("host", "new", 100_000)
                .addDevices("moving", "a")
                .addDevices("staying", "c", "e")
                .addDevices("host", "d")
                .addSetup(new Operation.SetBaseLoad("moving", List.of(new BaseLoad(toSlotMillis(1), sign * 4000L))))
                .build();
        grid.place("a", (sign > 0 ? buy(5000) : sell(5000)).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();
        for (String deviceId : List.of("c", "d")) {
            grid.place(deviceId, (sign > 0 ? buy(10_000) : sell(10_000)).withPower(20_000));
        }
        grid.runPriceRounds();
        grid.advanceTo(toSlotMillis(1));
    }

    private void reserveSwitch(Direction direction) {
        bookOrders(direction);
        grid.apply(new Operation.BeginSwitch("moving", List.of("gsp", "new")));
        advanceSeconds(130);
        assertThat(List.of(getFlowWatts("moving"), getFlowWatts("staying"), getFlowWatts("host")))
                .containsExactly(10_000L, 6000L, 6000L);
    }

    private void advanceSeconds(int seconds) {
        for (int tick = 0; tick < 4 * seconds; tick++) {
            grid.advanceClocks(250, 0);
            grid.runTicks(1);
            grid.getQueries("moving").listDueTransfers().forEach(grid::apply);
        }
    }

    private long getFlowWatts(String feederId) {
        return sign * grid.getNode(feederId).getFlowWatts(toSlotMillis(2) - 1);
    }

    private void reportFlow(String nodeId, long watts) {
        grid.apply(new Operation.ReportMeasurement(nodeId, grid.getMarketMillis(), sign * watts));
        advanceSeconds(10);
    }

    private void confirmSwitch() {
        grid.apply(new Operation.ConfirmSwitch("moving", grid.getMarketMillis() + 1000));
        advanceSeconds(10);
    }

    /** Returns the reductions in the direction of the orders, and in the opposite one. */
    private List<Long> listReductions(String nodeId) {
        MeasuredFlow flow = grid.getMarket(nodeId).overview().measurement();
        return sign > 0
                ? List.of(flow.importReductionWatts(), flow.exportReductionWatts())
                : List.of(flow.exportReductionWatts(), flow.importReductionWatts());
    }

    @ParameterizedTest
    @EnumSource
    void readingsThatMatchTheConfirmedParentReduceNothing(Direction direction) {
        reserveSwitch(direction);

        reportFlow("old", 6000 + FEEDER_WATTS);
        reportFlow("new", 6000);

        assertThat(listReductions("old")).containsExactly(0L, 0L);
        assertThat(listReductions("new")).containsExactly(0L, 0L);
    }

    @ParameterizedTest
    @EnumSource
    void newParentMakesRoomForUnforecastLoad(Direction direction) {
        reserveSwitch(direction);

        reportFlow("new", 6000 + 5000);

        assertThat(getFlowWatts("host")).isEqualTo(1000);
    }

    @ParameterizedTest
    @EnumSource
    void curtailmentOfTheFeederRaisesNoReductionOnTheNewPath(Direction direction) {
        reserveSwitch(direction);

        for (int index = 0; index < 12; index++) {
            reportFlow("new", getFlowWatts("host") + 9000);
        }

        assertThat(getFlowWatts("moving")).isEqualTo(7000);
        assertThat(listReductions("new")).containsExactly(9000L, 0L);
    }

    @ParameterizedTest
    @EnumSource
    void confirmationFreesOnlyWhatTheOldParentHasMeasuredAsFree(Direction direction) {
        reserveSwitch(direction);
        reportFlow("old", 6000 + 5000);

        confirmSwitch();

        for (int index = 0; index < 8; index++) {
            assertThat(getFlowWatts("staying")).as("before reading %d", index).isEqualTo(15_000);
            reportFlow("old", 15_000 + 5000);
        }
    }

    @ParameterizedTest
    @EnumSource
    void oldParentReleasesAtTheFirstReadingWithoutTheFeeder(Direction direction) {
        reserveSwitch(direction);
        reportFlow("old", 6000 + FEEDER_WATTS);
        confirmSwitch();
        assertThat(getFlowWatts("staying")).isEqualTo(6000);

        reportFlow("old", 6000);

        assertThat(getFlowWatts("staying")).isEqualTo(20_000);
    }

    @ParameterizedTest
    @EnumSource
    void unconfirmedDepartureFreesNoReduction(Direction direction) {
        reserveSwitch(direction);
        reportFlow("old", 6000 + FEEDER_WATTS + 5000);

        reportFlow("old", 1000 + 5000);

        assertThat(getFlowWatts("staying")).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"IMPORT, old, new", "IMPORT, new, old", "EXPORT, old, new", "EXPORT, new, old"})
    void switchThatBothMetersShowCurtailsNothing(Direction direction, String firstNodeId, String secondNodeId) {
        reserveSwitch(direction);
        int eventCount = grid.getEvents().size();

        for (int index = 0; index < 3; index++) {
            for (String nodeId : List.of(firstNodeId, secondNodeId)) {
                long watts = nodeId.equals("new") ? 6000 + FEEDER_WATTS : 6000;
                grid.apply(new Operation.ReportMeasurement(nodeId, grid.getMarketMillis(), sign * watts));
            }
            advanceSeconds(10);
        }
        assertThat(grid.getEvents()).hasSize(eventCount);
        confirmSwitch();

        assertThat(listReductions("old")).containsExactly(0L, 0L);
        assertThat(listReductions("new")).containsExactly(0L, 0L);
        assertThat(getFlowWatts("staying")).isEqualTo(20_000);
    }

    /** Fills a new order of 6 kW below "old", whose lowest expected flow of the last minute is then 14 kW. */
    private void replaceOldSiblingsFill() {
        grid.cancel("c");
        advanceSeconds(10);
        grid.place("e", (sign > 0 ? buy(10_000) : sell(10_000)).withPower(20_000));
        advanceSeconds(10);
        assertThat(getFlowWatts("staying")).isEqualTo(6000);
    }

    @ParameterizedTest
    @EnumSource
    void switchAfterANewFillOnTheOldPathCurtailsNothing(Direction direction) {
        reserveSwitch(direction);
        replaceOldSiblingsFill();

        reportFlow("old", 6000);
        reportFlow("new", 6000 + FEEDER_WATTS);

        assertThat(listReductions("new")).containsExactly(0L, 0L);
    }

    @ParameterizedTest
    @EnumSource
    void oldMeterThatLagsAFillHidesLoadOnlyUntilItShowsThatFill(Direction direction) {
        reserveSwitch(direction);
        replaceOldSiblingsFill();
        reportFlow("old", FEEDER_WATTS);
        reportFlow("new", 6000 + 5000);

        reportFlow("old", 6000 + FEEDER_WATTS);
        reportFlow("new", 6000 + 5000);

        assertThat(listReductions("new")).containsExactly(5000L, 0L);
    }

    @ParameterizedTest
    @EnumSource
    void switchExplainsNoEarlierMeasurement(Direction direction) {
        bookOrders(direction);
        advanceSeconds(130);
        reportFlow("new", 20_000 + 5000);
        grid.apply(new Operation.BeginSwitch("moving", List.of("gsp", "new")));
        advanceSeconds(10);

        reportFlow("old", 0);

        assertThat(listReductions("new")).containsExactly(5000L, 0L);
    }

    @ParameterizedTest
    @EnumSource
    void oldMeterThatStillShowsTheFeederExplainsNothing(Direction direction) {
        reserveSwitch(direction);
        reportFlow("old", 6000 + FEEDER_WATTS);

        reportFlow("new", 6000 + FEEDER_WATTS);

        assertThat(listReductions("new")).containsExactly(FEEDER_WATTS, 0L);
    }

    @ParameterizedTest
    @EnumSource
    void arrivalThatOnlyTheNewMeterShowsIsUnforecastLoadUntilTwoMinutesAfterTheConfirmation(Direction direction) {
        reserveSwitch(direction);
        reportFlow("new", 6000 + FEEDER_WATTS);
        assertThat(listReductions("new")).containsExactly(FEEDER_WATTS, 0L);

        confirmSwitch();
        for (int index = 0; index < 11; index++) {
            reportFlow("new", getFlowWatts("host") + 4000 + getFlowWatts("moving"));
        }

        assertThat(getFlowWatts("host") + getFlowWatts("moving")).isEqualTo(16_000);
    }
}
