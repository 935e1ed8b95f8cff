package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.MarketDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Limits of the feeder "left" start or end inside slot 1. Times are minutes of that slot. */
class PartSlotLimitTest {
    private final TestGrid grid =
            GridBuilder.describeTree(100_000, 20_000, 20_000).assignShards(4).build();

    private static long toMillis(int minute) {
        return toSlotMillis(1) + minute * MINUTE_MILLIS;
    }

    private void setLimits(int startMinute, int endMinute, long importWatts, long exportWatts) {
        grid.apply(
                new Operation.SetLimit("left", toMillis(startMinute), toMillis(endMinute), importWatts, exportWatts));
        grid.runTicks(40);
        assertThat(grid.getChangeStatus("left").excessWatts()).isZero();
    }

    /** Returns the flow of "left" in each five minutes. */
    private List<Long> listFlows() {
        grid.runTicks(40);
        grid.finishAudit();
        return IntStream.range(0, 6)
                .mapToObj(index -> grid.getNode("left").getFlowWatts(toMillis(5 * index)))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"0, 20, 25, 60, 20000", "0, 20, 20, 60, 0", "10, 30, -30, 5, 0", "10, 20, 0, 10, 20000"})
    void limitCurtailsNoFillOutsideItsPeriod(int start, int end, int limitStart, int limitEnd, long exportWatts) {
        grid.place("a", buy(100L * (end - start)).withPower(6000).withWindow(toMillis(start), toMillis(end)));
        grid.runPriceRounds();

        setLimits(limitStart, limitEnd, 0, exportWatts);
        grid.advanceThroughGates(1);
        IntStream.rangeClosed(1, 6).forEach(index -> grid.advanceTo(toMillis(5 * index)));

        assertThat(grid.listEvents("a")).extracting(RecordedEvent::type).doesNotContain(EventType.CURTAILED);
        assertThat(grid.sumEnergyWh("a")).isEqualTo(100L * (end - start));
        grid.finishAudit();
    }

    @Test
    void queuedOrderFillsWhenALimitInsideTheSlotRises() {
        setLimits(10, 30, 1000, 20_000);
        grid.place("a", buy(3000).withPower(6000).withSlots(1, 1));
        grid.runPriceRounds();
        assertThat(grid.getNode("left").getFlowWatts(toMillis(10))).isEqualTo(1000);

        setLimits(10, 30, 4000, 20_000);

        assertThat(listFlows()).containsExactly(6000L, 6000L, 4000L, 4000L, 4000L, 4000L);
    }

    @Test
    void limitCurtailsGoldInItsPeriodBeforeBronzeOutsideIt() {
        grid.place("a", buy(4000).withPower(8000).withLevel(ServiceLevel.GOLD));
        grid.place(
                "b",
                buy(1000).withPower(6000).withWindow(toMillis(0), toMillis(10)).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        setLimits(20, 30, 5000, 20_000);

        assertThat(listFlows()).containsExactly(14_000L, 14_000L, 8000L, 8000L, 5000L, 5000L);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "3000, 20000"})
    void orderFillsAroundALimit(long importWatts, long exportWatts) {
        setLimits(10, 20, importWatts, exportWatts);

        grid.place("a", buy(5000).withPower(7000));

        assertThat(listFlows()).containsExactly(7000L, 7000L, importWatts, importWatts, 7000L, 7000L);
    }

    @Test
    void fillsAcrossAnOutageAreCurtailedAndBookedAgainOutsideIt() {
        grid.place("a", buy(4000).withPower(8000));
        grid.place("b", sell(1500).withPower(3000));
        grid.runPriceRounds();

        setLimits(25, 60, 0, 0);

        assertThat(listFlows()).containsExactly(5000L, 5000L, 5000L, 5000L, 5000L, 0L);
        assertThat(List.of(grid.sumEnergyWh("a"), grid.sumEnergyWh("b"))).containsExactly(3333L, -1500L + 250);
    }

    @Test
    void releaseWaitsWhileABuyReliesOnItInThePeriod() {
        grid.place("a", buy(4000).withPower(8000));
        grid.place("b", sell(1500).withPower(3000));
        grid.runPriceRounds();
        setLimits(10, 20, 6000, 20_000);

        assertThat(grid.cancel("b").pendingReleaseWh()).isEqualTo(1000);
        assertThat(listFlows()).containsOnly(6000L);
    }

    @Test
    void orderInsideAnOutageLeavesTheHeadroomToAnotherFeeder() {
        setLimits(0, 20, 0, 0);
        grid.advanceThroughGates(1);

        grid.place("a", buy(5000).withWindow(toMillis(0), toMillis(15)).withLevel(ServiceLevel.GOLD));
        grid.place("c", buy(10_000).withPower(20_000).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(40);

        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(20_000);
    }

    @Test
    @ExpectedFailure(
            "above a feeder, an ended limit binds until the next review, but the view has only the remaining limits")
    void substationShowsTheLimitThatSetsItsCapacity() {
        grid.apply(new Operation.SetLimit("substation", toMillis(0), toMillis(6), 5000, 5000));
        grid.advanceTo(toMillis(6) - 5000);
        grid.advanceTo(toMillis(6) + 5000);
        grid.runPriceRounds();

        MarketDetail.Flow flow = grid.getMarket("substation").slots().get(0).importFlow();
        assertThat(flow.limitWatts()).isEqualTo(flow.capacityWatts());
    }
}
