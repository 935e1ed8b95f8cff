package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders whose minimum power exceeds what the device's rating or the headroom leaves. */
class UnreachableMinimumTest {
    private static TestGrid createGrid() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.enrolDevice(new Device("ev", "home-ev", "feeder", DeviceKind.EV, 7000, 0, 7000));
        return grid;
    }

    @Test
    void minimumAboveTheRatingFillsNothing() {
        TestGrid grid = createGrid();
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                3000,
                toSlotMillis(1),
                toSlotMillis(2),
                11_000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE,
                9000);
        grid.execute(new Command(
                "ev", grid.getDevice("ev").nextSequence(), Action.PLACE, TestGrid.ORDER_ID, terms, Command.NO_QUOTE));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("ev")).isZero();
        assertThat(grid.explainOrder("ev").slots().get(0).constraint()).isEqualTo(Explanation.Constraint.MAX_POWER);
    }

    @Test
    void orderThatCanNeverFillIsNoDemand() {
        TestGrid grid = createGrid();
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                3000,
                toSlotMillis(9),
                toSlotMillis(10),
                11_000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE,
                9000);
        grid.execute(new Command("ev", 1, Action.PLACE, TestGrid.ORDER_ID, terms, Command.NO_QUOTE));
        grid.runPriceRounds();

        assertThat(grid.getMarket("feeder").slots().get(9).importFlow().queuedWatts())
                .isZero();
        assertThat(grid.getQueries("feeder")
                        .computeQueuedPower("feeder", "feeder")
                        .importWatts())
                .isEmpty();
    }

    /** The later order arrives before the next tick. */
    @ParameterizedTest
    @CsvSource({"1000, false", "5000, false", "1000, true", "5000, true"})
    void headroomThatRisesToTheMinimumGoesToTheWaitingOrder(long freeWatts, boolean raisesLimit) {
        TestGrid grid = createGrid();
        grid.place("a", buy((10_000 - freeWatts) / 2).withSlots(4, 4));
        grid.place("ev", buy(3500).withSlots(4, 4).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        if (raisesLimit) {
            grid.setLimits("feeder", 20_000 - freeWatts, 10_000);
        } else {
            grid.cancel("a");
        }
        grid.place("b", buy(5000).withSlots(4, 4).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(8);

        assertThat(List.of(grid.sumEnergyWh("ev"), grid.sumEnergyWh("b"))).containsExactly(3500L, 1500L);
    }

    @Test
    void headroomThatStaysBelowTheMinimumStaysOpenToCommands() {
        TestGrid grid = createGrid();
        grid.place("a", buy(4000).withSlots(4, 4));
        grid.place("ev", buy(3500).withSlots(4, 4).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        grid.amend("a", buy(2000).withSlots(4, 4));

        assertThat(grid.place("b", buy(3000).withSlots(4, 4)).filledWh()).isEqualTo(3000);
    }

    @Test
    void orderThatItsSiblingBlocksEarnsNoShortfall() {
        TestGrid grid = createGrid();
        OrderTerms terms = new OrderTerms(
                Side.BUY, 5, toSlotMillis(1), toSlotMillis(2), 10, ServiceLevel.SILVER, OrderTerms.NO_LIMIT_PRICE, 0);
        grid.execute(new Command(
                "ev", grid.getDevice("ev").nextSequence(), Action.PLACE, "sibling", terms, Command.NO_QUOTE));
        grid.submit("ev", Action.PLACE, "blocked", buy(3500), Command.NO_QUOTE);
        grid.advanceThroughGates(3);
        grid.place("ev", buy(3500).withSlots(5, 5));

        assertThat(grid.explainOrder("ev").homeShortfallPpm()).isZero();
    }

    @Test
    void explanationNamesTheMarketWhateverWasReadBefore() {
        TestGrid grid = createGrid();
        grid.place("a", buy(4500));
        grid.place("ev", buy(3500));
        grid.runPriceRounds();
        grid.getDevice("a");

        Explanation.Slot slot = grid.explainOrder("ev").slots().get(0);
        assertThat(slot.constraint()).isEqualTo(Explanation.Constraint.NO_HEADROOM);
        assertThat(slot.bindingNodeId()).isEqualTo("feeder");
    }
}
