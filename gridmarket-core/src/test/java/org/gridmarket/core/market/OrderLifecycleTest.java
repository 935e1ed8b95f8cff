package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderLifecycleTest {
    private final TestGrid grid = GridBuilder.describeFeeder(20_000)
            .set(Parameter.MAX_ORDERS_PER_DEVICE, 2)
            .build();

    @AfterEach
    void finishAudit() {
        grid.finishAudit();
    }

    private static RecordedEvent.Change createChange(FillKind kind, int slot, long watts, long price) {
        return new RecordedEvent.Change(
                kind, toSlotMillis(slot), toSlotMillis(slot + 1), watts, watts / 2, watts / 2 * price);
    }

    private RecordedEvent placeWithId(String deviceId, String orderId, TestOrder order) {
        return grid.submit(deviceId, Action.PLACE, orderId, order, Command.NO_QUOTE);
    }

    @Test
    void buyTakesCheapestSlotsAndSellTakesDearest() {
        grid.setPrice("feeder", 2, 4000);
        grid.setPrice("feeder", 3, 3000);
        grid.runPriceRounds();

        assertThat(grid.place("a", buy(7000).withSlots(1, 3)).changes())
                .containsExactlyInAnyOrder(
                        createChange(FillKind.FILL, 3, 10_000, 3000), createChange(FillKind.FILL, 2, 4000, 4000));
        assertThat(grid.place("b", sell(1000).withSlots(1, 3)).changes())
                .containsExactly(createChange(FillKind.FILL, 1, -2000, ENERGY_PRICE));
    }

    @Test
    void energyBeyondHeadroomQueuesAndFillsAfterCancel() {
        assertThat(grid.place("a", buy(8000).withPower(16_000)).status()).isEqualTo(OrderStatus.FILLED);
        assertThat(grid.place("b", buy(5000)))
                .extracting(RecordedEvent::status, RecordedEvent::filledWh, RecordedEvent::queuedWh)
                .containsExactly(OrderStatus.PARTIAL, 2000L, 3000L);
        assertThat(grid.place("c", buy(1000)).status()).isEqualTo(OrderStatus.QUEUED);

        assertThat(grid.cancel("a").changes())
                .containsExactly(createChange(FillKind.RELEASE, 1, -16_000, ENERGY_PRICE));
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("b").status()).isEqualTo(OrderStatus.FILLED);
        assertThat(grid.getLastEvent("c").type()).isEqualTo(EventType.FILLED);
    }

    @Test
    void amendmentKeepsFillsThatStillFit() {
        grid.place("a", buy(10_000).withSlots(1, 2));

        assertThat(grid.amend("a", buy(10_000).withSlots(1, 4)).changes()).isEmpty();
        assertThat(grid.amend("a", buy(10_000).withSlots(2, 3)).changes())
                .containsExactly(
                        createChange(FillKind.RELEASE, 1, -10_000, ENERGY_PRICE),
                        createChange(FillKind.FILL, 3, 10_000, ENERGY_PRICE));
    }

    @Test
    void amendedEnergyIncludesDeliveredEnergy() {
        grid.place("a", buy(5000).withSlots(0, 2));
        grid.advanceTo(toSlotMillis(1));

        assertThat(grid.amend("a", buy(6000).withSlots(0, 2)).sumEnergyWh()).isEqualTo(1000);
        assertThat(grid.amend("a", buy(1).withSlots(0, 2)).filledWh()).isEqualTo(5000);
    }

    @Test
    void cancelDuringDeliveryReleasesOnlyTheRemainder() {
        grid.place("a", buy(5000));
        long nowMillis = toSlotMillis(1) + 12 * MINUTE_MILLIS;
        grid.advanceTo(nowMillis);

        assertThat(grid.cancel("a").changes())
                .containsExactly(new RecordedEvent.Change(
                        FillKind.RELEASE, nowMillis, toSlotMillis(2), -10_000, -3000, -3000L * ENERGY_PRICE));
    }

    @Test
    void windowThatHasBegunStartsOnNextSecondAndEndsInsideSlot() {
        grid.advanceTo(START_MILLIS + 599_400);
        long deadlineMillis = toSlotMillis(1) + 6 * MINUTE_MILLIS;

        assertThat(grid.place("a", buy(9000).withWindow(0, deadlineMillis)).changes())
                .extracting(
                        RecordedEvent.Change::startMillis,
                        RecordedEvent.Change::endMillis,
                        RecordedEvent.Change::energyWh)
                .containsExactlyInAnyOrder(
                        tuple(START_MILLIS + 600_000, toSlotMillis(1), 3333L),
                        tuple(toSlotMillis(1), deadlineMillis, 1000L));
    }

    @Test
    void partSlotFillTakesHeadroomForWholeSlotAndGivesNoRelief() {
        long middleMillis = toSlotMillis(1) + 15 * MINUTE_MILLIS;
        grid.place("a", buy(5000).withPower(20_000).withWindow(toSlotMillis(1), middleMillis));

        assertThat(grid.place("b", buy(1000).withWindow(middleMillis, toSlotMillis(2)))
                        .filledWh())
                .isZero();
        assertThat(grid.place("c", sell(20_000).withPower(40_000)).filledWh()).isEqualTo(10_000);
    }

    @Test
    void ratingBoundsTheSumOfADevicesOrders() {
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 7000, 0));

        assertThat(placeWithId("ev", "export", sell(1)).refusalReason()).isEqualTo(RefusalReason.DIRECTION_UNSUPPORTED);
        assertThat(grid.place("ev", buy(2000)).filledWh()).isEqualTo(2000);
        assertThat(placeWithId("ev", "second", buy(5000)).filledWh()).isEqualTo(1500);
        grid.cancel("ev");
        grid.runPriceRounds();
        assertThat(grid.getLastEvent("ev").filledWh()).isEqualTo(3500);
    }

    @ParameterizedTest
    @CsvSource({"BUY, 9999", "SELL, 10001"})
    void orderWaitsUntilPriceReachesItsLimit(Side side, int limitPrice) {
        assertThat(grid.place("a", TestOrder.of(side, 1000).withLimitPrice(limitPrice))
                        .status())
                .isEqualTo(OrderStatus.QUEUED);

        grid.setPrice("feeder", 1, limitPrice);
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").sumAmounts())
                .isEqualTo(1000L * limitPrice * side.getDirection().getSign());
    }

    @ParameterizedTest
    @CsvSource({"BUY, 4000, -4000", "BUY, 30000, -10000", "SELL, 4000, 10000", "SELL, 30000, 30000"})
    void releaseIsPricedAtTheWorseOfOriginalAndCurrentPrice(Side side, int newPrice, long expectedAmountPerWh) {
        grid.place("a", TestOrder.of(side, 1000));
        grid.setPrice("feeder", 1, newPrice);
        grid.runPriceRounds();

        assertThat(grid.cancel("a").sumAmounts()).isEqualTo(1000 * expectedAmountPerWh);
    }

    @Test
    void oppositeFillOfSameHomeIsPricedAsRelease() {
        grid.enrolDevice(new Device("battery", "home-a", "feeder", DeviceKind.BATTERY, 5000, 5000));
        grid.place("a", buy(1000));
        grid.setPrice("feeder", 1, 30_000);
        grid.runPriceRounds();

        assertThat(grid.place("battery", sell(1000)).sumAmounts()).isEqualTo(-1000L * ENERGY_PRICE);
        assertThat(grid.place("b", sell(1000)).sumAmounts()).isEqualTo(-1000L * 30_000);
    }

    @Test
    void orderBeyondHorizonWaitsForHorizonAndSupply() {
        grid.place("a", buy(1000).withSlots(24, 24));
        grid.advanceTo(toSlotMillis(20));
        assertThat(grid.getLastEvent("a").status()).isEqualTo(OrderStatus.QUEUED);

        grid.setPrice("feeder", 24, 500);
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").changes()).containsExactly(createChange(FillKind.FILL, 24, 2000, 500));
    }

    @Test
    void unfilledOrderExpiresAtDeadline() {
        grid.place("a", buy(6000));
        grid.advanceTo(toSlotMillis(2));

        assertThat(grid.getLastEvent("a"))
                .extracting(RecordedEvent::type, RecordedEvent::filledWh)
                .containsExactly(EventType.EXPIRED, 5000L);
        assertThat(grid.getDevice("a").orders()).isEmpty();
    }

    @Test
    void orderIdIsReusableOnlyAfterSettlement() {
        grid.place("a", buy(1000));
        assertThat(grid.place("a", buy(1000)).refusalReason()).isEqualTo(RefusalReason.DUPLICATE_ORDER_ID);
        grid.cancel("a");
        assertThat(grid.place("a", buy(1000)).refusalReason()).isEqualTo(RefusalReason.DUPLICATE_ORDER_ID);

        grid.advanceTo(toSlotMillis(2));

        assertThat(grid.place("a", buy(1000).withSlots(3, 3)).status()).isEqualTo(OrderStatus.FILLED);
    }

    @Test
    void refusalNamesItsReasonAndChangesNoOrder() {
        grid.place("a", buy(1000));
        placeWithId("a", "second", buy(1000));
        List<DeviceDetail.Order> expectedOrders = grid.getDevice("a").orders();

        assertThat(grid.cancel("b").refusalReason()).isEqualTo(RefusalReason.UNKNOWN_ORDER);
        assertThat(grid.amend("b", buy(1)).refusalReason()).isEqualTo(RefusalReason.UNKNOWN_ORDER);
        assertThat(grid.amend("a", sell(1)).refusalReason()).isEqualTo(RefusalReason.SIDE_CHANGED);
        assertThat(grid.amend("a", buy(1).withWindow(0, START_MILLIS)).refusalReason())
                .isEqualTo(RefusalReason.DEADLINE_PASSED);
        assertThat(placeWithId("a", "third", buy(1)).refusalReason()).isEqualTo(RefusalReason.TOO_MANY_ORDERS);
        assertThat(grid.getDevice("a").orders()).isEqualTo(expectedOrders);
    }

    @Test
    void onlyDecisionConsumesSequence() {
        assertThat(executeCancel("a", 2)).isEqualTo(new CommandOutcome.Gap(1));
        assertThat(executeCancel("a", 1)).isEqualTo(CommandOutcome.DECIDED);
        assertThat(executeCancel("a", 1)).isEqualTo(new CommandOutcome.Repeated(1));
        assertThat(executeCancel("a", 2)).isEqualTo(CommandOutcome.DECIDED);
        assertThat(executeCancel("unknown", 1)).isEqualTo(CommandOutcome.UNKNOWN_DEVICE);

        assertThat(grid.getEvents())
                .extracting(RecordedEvent::sequence, RecordedEvent::previousPosition)
                .containsExactly(tuple(1L, DeviceEvent.NO_POSITION), tuple(2L, 1L));
    }

    private CommandOutcome executeCancel(String deviceId, long sequence) {
        return grid.execute(new Command(deviceId, sequence, Action.CANCEL, "absent", null, Command.NO_QUOTE));
    }
}
