package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinimumPowerTest {

    private final TestGrid grid = GridBuilder.describeFeeder(10_000).build();

    MinimumPowerTest() {
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 7000, 7000));
    }

    @Test
    void smallRemainderIsAShorterFill() {
        RecordedEvent decision = grid.place("ev", buy(3730).withSlots(1, 2));

        assertThat(decision.status()).isEqualTo(OrderStatus.FILLED);
        assertThat(describeSchedule()).containsExactly("7000 W for 1800 s", "1380 W for 602 s");
    }

    /** The feeder has 10 kW. With 8 kW of them taken, the remainder comes first, and returns its headroom early. */
    @ParameterizedTest
    @CsvSource({"1000, 0", "4000, 1198"})
    void remainderJoinsTheNextFillUnlessItsSlotIsNearlyFull(int otherWh, int expectedGapSeconds) {
        grid.setPrice("feeder", 1, 9000);
        grid.setPrice("feeder", 2, 1000);
        grid.runPriceRounds();
        grid.place("a", buy(otherWh).withSlots(1, 1).withPower(8000));

        grid.place("ev", buy(3730).withSlots(1, 2));

        List<DeviceDetail.Fill> fills = grid.getDevice("ev").orders().get(0).schedule();
        assertThat(describeSchedule()).containsExactly("1380 W for 602 s", "7000 W for 1800 s");
        assertThat((fills.get(1).startMillis() - fills.get(0).endMillis()) / 1000)
                .isEqualTo(expectedGapSeconds);
    }

    @Test
    void defaultMinimumYieldsToALowerMaximum() {
        grid.place("ev", buy(500).withSlots(1, 1).withPower(1000));

        assertThat(describeSchedule()).containsExactly("1000 W for 1800 s");
    }

    @Test
    void orderMayLowerItsMinimum() {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                100,
                TestGrid.toSlotMillis(1),
                TestGrid.toSlotMillis(2),
                7000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE,
                0);
        grid.execute(new Command("ev", 1, Action.PLACE, "order", terms, Command.NO_QUOTE));

        assertThat(describeSchedule()).containsExactly("200 W for 1800 s");
    }

    @Test
    void headroomBelowTheMinimumGoesToAnotherDevice() {
        grid.place("a", buy(4500).withSlots(1, 1));

        assertThat(grid.place("ev", buy(3000).withSlots(1, 1)).status()).isEqualTo(OrderStatus.QUEUED);
        assertThat(grid.explainOrder("ev").slots().get(0).constraint()).isEqualTo(Explanation.Constraint.NO_HEADROOM);
        assertThat(grid.place("b", buy(3000).withSlots(1, 1)).filledWh()).isEqualTo(500);
    }

    @Test
    void amendmentReplacesAFillThatWouldFallBelowTheMinimum() {
        grid.place("ev", buy(3500).withSlots(1, 1));

        assertThat(grid.amend("ev", buy(230).withSlots(1, 1)).status()).isEqualTo(OrderStatus.FILLED);
        assertThat(describeSchedule()).containsExactly("1380 W for 602 s");
    }

    @Test
    void curtailmentRemovesAFillThatWouldFallBelowTheMinimum() {
        grid.place("ev", buy(3500).withSlots(1, 1));

        grid.setLimits("feeder", 1000, 10_000);
        grid.runPriceRounds();

        assertThat(describeSchedule()).isEmpty();
    }

    @Test
    void releaseThatOthersRelyOnStopsAtTheMinimum() {
        grid.place("ev", sell(2000).withSlots(1, 1));
        grid.runPriceRounds();
        grid.place("a", buy(5250).withSlots(1, 1).withPower(10_500));
        grid.runPriceRounds();

        grid.cancel("ev");

        assertThat(describeSchedule()).containsExactly("-1380 W for 1800 s");
    }

    private List<String> describeSchedule() {
        return grid.getDevice("ev").orders().get(0).schedule().stream()
                .map(fill -> fill.powerWatts() + " W for " + (fill.endMillis() - fill.startMillis()) / 1000 + " s")
                .toList();
    }
}
