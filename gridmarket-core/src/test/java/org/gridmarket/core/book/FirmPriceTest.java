package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.ORDER_ID;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What amendments, named quotes and opposite trades do to the energy and the price that a home holds. */
class FirmPriceTest {
    private final TestGrid grid = GridBuilder.describeFeeder(100_000).build();

    @ParameterizedTest
    @ValueSource(ints = {3501, 4100, 4189, 4300})
    void lowerEnergyKeepsTheRestAtItsPrice(int energyWh) {
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 7000, 0));
        grid.place("ev", buy(7000).withSlots(1, 2));
        grid.setPrice("feeder", 2, 30 * ENERGY_PRICE);
        grid.runPriceRounds();

        RecordedEvent decision = grid.amend("ev", buy(energyWh).withSlots(1, 2));

        assertThat(decision.filledWh()).isEqualTo(energyWh);
        assertThat(decision.sumAmounts()).isEqualTo((energyWh - 7000L) * ENERGY_PRICE);
        assertThat(grid.cancel("ev").sumAmounts()).isEqualTo((long) -energyWh * ENERGY_PRICE);
        grid.finishAudit();
    }

    /** The seller relies on the first fill while the limit price excludes it, so a cheaper one goes on top. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 1700, 500})
    void lowerEnergyKeepsTheRestOfAFillUnderAnother(int energyWh) {
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 10_000, 0, 2000));
        grid.setLimits("feeder", 20_000, 0);
        grid.place("ev", buy(3500));
        grid.place("b", sell(3500));
        grid.setPrice("feeder", 1, ENERGY_PRICE / 2);
        grid.runPriceRounds();
        long filledWh =
                grid.amend("ev", buy(5000).withLimitPrice(ENERGY_PRICE / 2)).filledWh();
        grid.amend("ev", buy(filledWh));
        grid.cancel("b");
        grid.setPrice("feeder", 1, 30 * ENERGY_PRICE);
        grid.runPriceRounds();
        assertThat(grid.getDevice("ev").orders().get(0).schedule()).hasSize(2);

        RecordedEvent decision = grid.amend("ev", buy(energyWh));

        assertThat(decision.filledWh()).isEqualTo(energyWh);
        assertThat(decision.changes()).extracting(RecordedEvent.Change::kind).containsOnly(FillKind.RELEASE);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"BUY, 30000", "SELL, 1000"})
    void tighterLimitPriceReleasesTheFillsBeyondIt(Side side, int worsePrice) {
        grid.setPrice("feeder", 2, worsePrice);
        grid.runPriceRounds();
        TestOrder order = TestOrder.of(side, 10_000).withSlots(1, 2);
        grid.place("a", order);

        assertThat(grid.amend("a", order.withLimitPrice(ENERGY_PRICE)).filledWh())
                .isEqualTo(5000);
        assertThat(grid.getFlowWatts("feeder", 2)).isZero();
    }

    /** Half of the fill has the energy price, and half is worse by 6,000. The limits lie on both sides of the mean. */
    @ParameterizedTest
    @CsvSource({"BUY, 2000", "BUY, 4000", "SELL, 2000", "SELL, 4000"})
    void tighterLimitPriceReleasesOnlyThePartOfASlotBeyondIt(Side side, int maxPremiumPrice) {
        int sign = side.getDirection().getSign();
        grid.place("a", TestOrder.of(side, 2000));
        grid.setPrice("feeder", 1, ENERGY_PRICE + sign * 6000);
        grid.runPriceRounds();
        grid.amend("a", TestOrder.of(side, 4000));
        grid.getShard("feeder").restart();
        grid.advanceTo(toSlotMillis(1) + 15 * TestGrid.MINUTE_MILLIS);

        RecordedEvent decision =
                grid.amend("a", TestOrder.of(side, 4000).withLimitPrice(ENERGY_PRICE + sign * maxPremiumPrice));

        assertThat(decision.filledWh()).isEqualTo(3000);
        assertThat(decision.sumAmounts()).isEqualTo(-sign * 1000L * (ENERGY_PRICE + sign * 6000));
        assertThat(grid.cancel("a").sumAmounts()).isEqualTo(-sign * 1000L * ENERGY_PRICE);
        grid.finishAudit();
    }

    /** The sale is priced at the cheap part, or the refund of the dear part would leave the home a gain with no net flow. */
    @Test
    void tighterLimitPriceReleasesTheDearTrancheOfOneTrade() {
        grid.publishSupply(
                "feeder",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(ENERGY_PRICE, 2000),
                new Tranche(3 * ENERGY_PRICE, 100_000));
        grid.runPriceRounds();
        grid.place("a", buy(2000));
        grid.place("b", buy(5000));
        grid.submit("a", Action.PLACE, "sale", sell(1000), Command.NO_QUOTE);

        RecordedEvent decision = grid.amend("a", buy(2000).withLimitPrice(2 * ENERGY_PRICE));

        assertThat(decision.sumAmounts()).isEqualTo(-1000L * 3 * ENERGY_PRICE);
        assertThat(grid.listEvents("a").stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isZero();
        grid.finishAudit();
    }

    @Test
    void fillBeyondATighterLimitPriceTakesNoMorePowerWhileItsReleaseWaits() {
        TestGrid tight = new GridBuilder()
                .addNode("feeder", null, 20_000, 1000)
                .addDevices("feeder", "a", "b")
                .build();
        tight.place("a", buy(4000));
        tight.place("b", sell(4000));
        tight.setPrice("feeder", 1, ENERGY_PRICE / 2);
        tight.runPriceRounds();
        tight.amend("a", buy(5000).withLimitPrice(ENERGY_PRICE / 2));
        tight.runTicks(400);

        // The seller relies on 7 kW of the old fill. The amendment releases the rest, and buys 1.5 kWh at the new
        // price.
        assertThat(tight.listEvents("a")).hasSize(2);
        assertThat(tight.getLastEvent("a").filledWh()).isEqualTo(4999);
    }

    /** The fill's 385 Wh inside the limit are below the minimum power, and a fill under another cannot be shortened. */
    @Test
    void fillUnderAnotherKeepsNoEnergyBeyondATighterLimitPrice() {
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 10_000, 0, 1380));
        grid.setLimits("feeder", 20_000, 0);
        grid.publishSupply(
                "feeder",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(ENERGY_PRICE, 770),
                new Tranche(4 * ENERGY_PRICE, 100_000));
        grid.runPriceRounds();
        grid.place("ev", buy(2500));
        grid.place("b", sell(2500));
        grid.setPrice("feeder", 1, ENERGY_PRICE);
        grid.runPriceRounds();
        grid.amend("ev", buy(4000).withLimitPrice(3 * ENERGY_PRICE));
        assertThat(grid.getDevice("ev").orders().get(0).schedule()).hasSize(2);

        grid.cancel("b");
        grid.runTicks(40);

        assertThat(grid.listEvents("ev").stream()
                        .flatMap(event -> event.changes().stream())
                        .filter(change -> change.kind() == FillKind.RELEASE)
                        .mapToLong(change -> -change.energyWh())
                        .sum())
                .isBetween(2500L - 385, 2500L);
        assertThat(grid.getLastEvent("ev"))
                .extracting(RecordedEvent::filledWh, RecordedEvent::pendingReleaseWh)
                .containsExactly(4000L, 0L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"20000, REFUSED", "19998, FILLED", "11000, FILLED"})
    void fixedPowerOrderThatNamesAQuoteFillsWholeOrIsRefused(long energyWh, OrderStatus expectedStatus) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                energyWh,
                toSlotMillis(1),
                toSlotMillis(8),
                11_000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE,
                11_000);
        grid.execute(new Command(
                "a", 1, Action.PLACE, ORDER_ID, terms, grid.getQuote("feeder").version()));

        assertThat(grid.getLastEvent("a").status()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void saleIsPricedNoBetterThanAnEndedBuyInItsSlot(boolean cancels) {
        grid.place("a", buy(1000).withWindow(toSlotMillis(1), cancels ? toSlotMillis(2) : toSlotMillis(1) + 360_000));
        grid.setPrice("feeder", 1, 5 * ENERGY_PRICE);
        grid.advanceTo(toSlotMillis(1) + 500_000);
        if (cancels) {
            grid.cancel("a");
        }
        grid.getShard("feeder").restart();
        grid.runPriceRounds();

        assertThat(grid.submit("a", Action.PLACE, "sale", sell(200), Command.NO_QUOTE)
                        .sumAmounts())
                .isEqualTo(-200L * ENERGY_PRICE);
    }

    @ParameterizedTest
    @CsvSource({"BUY, SELL, b", "BUY, SELL, c", "SELL, BUY, b", "SELL, BUY, c"})
    void twoHomesGainNoCurveRentWithoutNetFlow(Side firstSide, Side secondSide, String secondDeviceId) {
        TestGrid tree = GridBuilder.describeTree(400_000, 10_000, 100_000)
                .set(Parameter.MAX_CURVE_RENT, 20_000)
                .build();
        tree.place("a", TestOrder.of(firstSide, 4750));
        tree.runTicks(200);
        tree.place(secondDeviceId, TestOrder.of(secondSide, 4750));
        tree.runTicks(200);

        assertThat(tree.getEvents().stream()
                        .mapToLong(RecordedEvent::sumEnergyWh)
                        .sum())
                .isZero();
        assertThat(tree.getEvents().stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isNotNegative();
        tree.finishAudit();
    }
}
