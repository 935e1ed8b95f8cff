package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;

/** An outage admits no fill from the moment that a feeder knows of it, and ends in a time that is linear in the fills. */
class OutageProgressTest {
    @Test
    void sellDoesNotFillAgainstBuysThatAnOutageWillCurtail() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(5000));

        grid.setLimits("feeder", 0, 0);

        assertThat(grid.place("b", sell(1000)).filledWh()).isZero();
    }

    @Test
    void sellDoesNotFillInAnOutageInsideTheSlot() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(5000));
        long startMillis = toSlotMillis(1) + 10 * MINUTE_MILLIS;

        grid.apply(new Operation.SetLimit("feeder", startMillis, toSlotMillis(2), 0, 0));
        grid.place("b", sell(1000).withPower(2000));
        grid.runPriceRounds();

        assertThat(listFills(grid.listEvents("b"))).isNotEmpty().allMatch(fill -> fill.endMillis() <= startMillis);
    }

    @Test
    void sellDoesNotFillBelowAnOutageOfAParentThatHasPledged() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 1_000_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .addDevices("third", "e")
                .build();
        grid.setLimits("gsp", 1_000_000, 0);
        grid.place("a", buy(5000));
        grid.place("e", sell(2000));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("e")).isEqualTo(-2000);

        grid.setLimits("substation", 0, 0);
        grid.runTicks(1);

        assertThat(grid.place("b", sell(1000)).filledWh()).isZero();
    }

    @Test
    void outageOfALargeFeederFinishesWhileSellsArrive() {
        int orderCount = 40_000;
        int slotCount = 11;
        int tickCount = 5000 / MarketShard.TICK_MILLIS;
        TestGrid grid = new GridBuilder()
                .addNode("feeder", null, 1000L * orderCount)
                .addDevices(
                        "feeder",
                        IntStream.range(0, orderCount + tickCount)
                                .mapToObj(Integer::toString)
                                .toArray(String[]::new))
                .build();
        grid.setChecksEnabled(false);
        TestOrder buy = buy(slotCount * 500L).withPower(1000).withSlots(1, slotCount);
        TestOrder sell = TestOrder.of(Side.SELL, buy.energyWh()).withPower(1000).withSlots(1, slotCount);
        for (int device = 0; device < orderCount; device++) {
            placeFirstOrder(grid, device, device % 4 == 3 ? sell : buy);
        }
        int oldEventCount = grid.getEvents().size();

        grid.setLimits("feeder", 0, 0);
        for (int tick = 0; tick < tickCount; tick++) {
            placeFirstOrder(grid, orderCount + tick, sell);
            grid.runTicks(1);
        }

        assertThat(grid.getChangeStatus("feeder").isPending()).isFalse();
        assertThat(listFills(grid.getEvents()
                                .subList(oldEventCount, grid.getEvents().size()))
                        .count())
                .isZero();
    }

    private static void placeFirstOrder(TestGrid grid, int device, TestOrder order) {
        grid.execute(new Command(
                Integer.toString(device), 1, Action.PLACE, TestGrid.ORDER_ID, order.toTerms(), Command.NO_QUOTE));
    }

    private static Stream<RecordedEvent.Change> listFills(List<RecordedEvent> events) {
        return events.stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.kind() == FillKind.FILL);
    }
}
