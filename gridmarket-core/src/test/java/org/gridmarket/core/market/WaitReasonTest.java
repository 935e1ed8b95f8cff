package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.Objects;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reason for which an order waited decides its home's shortfall and the cause of its expiry. */
class WaitReasonTest {
    /** Stops at each review, which is three minutes past a multiple of five, and at each slot's start. */
    private static void advanceThroughReviews(TestGrid grid, long endMillis) {
        for (long minute = grid.getMarketMillis() / MINUTE_MILLIS + 1; minute * MINUTE_MILLIS < endMillis; minute++) {
            if (minute % 5 == 3 || minute % 30 == 0) {
                grid.advanceTo(minute * MINUTE_MILLIS);
            }
        }
        grid.advanceTo(endMillis);
    }

    private static EventCause awaitExpiry(TestGrid grid, String deviceId, int endSlot) {
        advanceThroughReviews(grid, toSlotMillis(endSlot) + 1000);
        RecordedEvent event = grid.getLastEvent(deviceId);
        assertThat(event.type()).isEqualTo(EventType.EXPIRED);
        return Objects.requireNonNull(event.cause());
    }

    private static void assertCause(EventCause cause, CauseKind kind, String marketId) {
        assertThat(cause)
                .extracting(EventCause::kind, EventCause::bindingMarketId)
                .containsExactly(kind, marketId);
    }

    private static int readHomeShortfallPpm(TestGrid grid, String deviceId, ServiceLevel level) {
        int slot = (int) ((grid.getMarketMillis() - TestGrid.START_MILLIS) / grid.getSlotMillis()) + 2;
        grid.submit(deviceId, Action.PLACE, "next", buy(1).withSlots(slot, slot).withLevel(level), Command.NO_QUOTE);
        return Objects.requireNonNull(grid.getQueries("feeder").findExplanation(deviceId, "next"))
                .homeShortfallPpm();
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 1800})
    void waitBeforeAFillInTheRunningSlotIsDenied(int gateSeconds) {
        TestGrid grid = GridBuilder.describeFeeder(7000)
                .set(Parameter.GATE_SECONDS, gateSeconds)
                .build();
        grid.place("a", buy(3500).withPower(7000));
        grid.place("b", buy(3400).withPower(7000).withLevel(ServiceLevel.BRONZE));
        advanceThroughReviews(grid, toSlotMillis(1) + 22 * MINUTE_MILLIS);
        grid.cancel("a");
        grid.runPriceRounds();

        assertCause(awaitExpiry(grid, "b", 2), CauseKind.NO_HEADROOM, "feeder");
        assertThat(readHomeShortfallPpm(grid, "b", ServiceLevel.BRONZE)).isBetween(720_000, 730_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 1800})
    void waitAfterACurtailmentInTheRunningSlotIsDenied(int gateSeconds) {
        TestGrid grid = GridBuilder.describeFeeder(7000)
                .set(Parameter.GATE_SECONDS, gateSeconds)
                .build();
        grid.place("a", buy(3500).withPower(7000));
        advanceThroughReviews(grid, toSlotMillis(1) + 15 * MINUTE_MILLIS);
        grid.setLimits("feeder", 0, 0);
        grid.runPriceRounds();

        EventCause cause = awaitExpiry(grid, "a", 2);

        assertCause(cause, CauseKind.NO_HEADROOM, "feeder");
        assertThat(cause.homeShortfallPpm()).isBetween(499_000, 501_000);
        assertThat(cause.levelShortfallPpm()).isBetween(499_000, 501_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void remainderThatNoWholeSecondDeliversIsNoShortage(boolean waitsFirst) {
        TestGrid grid = GridBuilder.describeFeeder(11_000).build();
        if (waitsFirst) {
            grid.place("b", buy(16_500).withPower(11_000).withSlots(1, 3));
        }
        grid.execute(new Command(
                "a",
                1,
                Action.PLACE,
                TestGrid.ORDER_ID,
                new OrderTerms(
                        Side.BUY,
                        8000,
                        toSlotMillis(1),
                        toSlotMillis(4),
                        11_000,
                        ServiceLevel.SILVER,
                        OrderTerms.NO_LIMIT_PRICE,
                        11_000),
                Command.NO_QUOTE));
        advanceThroughReviews(grid, toSlotMillis(2));
        if (waitsFirst) {
            grid.cancel("b");
            grid.runPriceRounds();
        }

        EventCause cause = awaitExpiry(grid, "a", 4);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(7999);
        assertCause(cause, CauseKind.TERMS, null);
        assertThat(readHomeShortfallPpm(grid, "a", ServiceLevel.SILVER)).isZero();
    }

    /** A neighbour's fill leaves the running slots less than the order's maximum power. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void waitForCheaperHeldBackHeadroomIsNotDenied(int neighbourWh) {
        TestGrid grid = GridBuilder.describeFeeder(7500)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .set(Parameter.HORIZON_HOURS, 12)
                .build();
        grid.setPrice("feeder", 18, ENERGY_PRICE / 5);
        grid.runPriceRounds();
        if (neighbourWh > 0) {
            grid.place("b", buy(neighbourWh).withPower(1000).withSlots(0, 1));
        }
        TestOrder order = buy(3500).withPower(7500).withSlots(0, 18).withLevel(ServiceLevel.BRONZE);
        assertThat(grid.place("a", order).queuedWh()).isPositive();
        advanceThroughReviews(grid, toSlotMillis(1) + 10 * MINUTE_MILLIS);

        grid.amend(
                "a",
                order.withWindow(toSlotMillis(0), grid.getMarketMillis() + MINUTE_MILLIS)
                        .withLimitPrice(0));

        assertThat(awaitExpiry(grid, "a", 2).kind()).isNotEqualTo(CauseKind.NO_HEADROOM);
        assertThat(readHomeShortfallPpm(grid, "a", ServiceLevel.BRONZE)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gapInSupplyBeforeTheLastSlotIsTheCause(boolean hasLimitPrice) {
        TestGrid grid = GridBuilder.describeFeeder(20_000).setSuppliedHours(1).build();
        grid.setPrice("feeder", 3, ENERGY_PRICE);
        grid.runPriceRounds();
        TestOrder order = buy(7000).withPower(7000).withSlots(2, 3);
        grid.place("a", hasLimitPrice ? order.withLimitPrice(2 * ENERGY_PRICE) : order);

        EventCause cause = awaitExpiry(grid, "a", 4);

        assertCause(cause, CauseKind.NO_SUPPLY, null);
        assertThat(cause.homeShortfallPpm()).isZero();
    }

    @Test
    void waitForLateSupplyIsNotDenied() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).setSuppliedHours(1).build();
        grid.place("a", buy(3500).withPower(7000).withSlots(2, 2));
        advanceThroughReviews(grid, toSlotMillis(2) + 20 * MINUTE_MILLIS);
        grid.setPrice("feeder", 2, ENERGY_PRICE);
        grid.runPriceRounds();

        EventCause cause = awaitExpiry(grid, "a", 3);

        assertCause(cause, CauseKind.NO_SUPPLY, null);
        assertThat(cause.homeShortfallPpm()).isZero();
    }

    @Test
    void soldOutSupplyIsTheCause() {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 100_000).build();
        grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(ENERGY_PRICE, 2000));
        grid.runPriceRounds();
        grid.place("a", buy(3500).withPower(7000));

        assertCause(awaitExpiry(grid, "a", 2), CauseKind.NO_SUPPLY, null);
    }

    @Test
    void waitForALowerPriceIsNotDenied() {
        TestGrid grid = GridBuilder.describeFeeder(7000).build();
        grid.place("b", buy(3500).withPower(7000));
        grid.place("a", buy(3500).withPower(7000).withLimitPrice(ENERGY_PRICE - 1));
        advanceThroughReviews(grid, toSlotMillis(1) + 25 * MINUTE_MILLIS);
        grid.setPrice("feeder", 1, ENERGY_PRICE - 1);

        EventCause cause = awaitExpiry(grid, "a", 2);

        assertCause(cause, CauseKind.LIMIT_PRICE, null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ratingThatASiblingOrderTakesIsACauseOfTheTerms(boolean cancelsSibling) {
        int ratingWatts = 100_000;
        TestGrid grid = GridBuilder.describeFeeder(ratingWatts).build();
        TestOrder order = buy(ratingWatts / 2).withPower(ratingWatts);
        grid.submit("a", Action.PLACE, "sibling", order, Command.NO_QUOTE);
        grid.place("a", order.withLimitPrice(2 * ENERGY_PRICE));
        advanceThroughReviews(grid, toSlotMillis(1) + 22 * MINUTE_MILLIS);
        if (cancelsSibling) {
            grid.submit("a", Action.CANCEL, "sibling", order, Command.NO_QUOTE);
            grid.runPriceRounds();
        }

        EventCause cause = awaitExpiry(grid, "a", 2);

        assertCause(cause, CauseKind.TERMS, null);
        assertThat(cause.homeShortfallPpm()).isZero();
    }

    @Test
    void expiryNamesTheMarketThatDeniedThisOrder() {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 10_000).build();
        grid.place("c", buy(5000));
        grid.runPriceRounds();
        grid.place("a", buy(10_000).withSlots(1, 2));
        grid.runPriceRounds();
        grid.place("b", buy(5000).withSlots(2, 2).withLevel(ServiceLevel.BRONZE));

        assertCause(awaitExpiry(grid, "a", 3), CauseKind.NO_HEADROOM, "substation");
        assertCause(awaitExpiry(grid, "b", 3), CauseKind.NO_HEADROOM, "left");
    }
}
