package org.gridmarket.simulation.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sell order is queued, cancelled, and then charged the premium of the relief to which it had committed. */
class OrderAuditTest {
    private static final long CANCEL_MILLIS = BenchScenario.toMarketMillis(18.25);
    private static final long SLOT_END_MILLIS = BenchScenario.toMarketMillis(18.5);
    private static final long MAX_AMOUNT = 2500 * WithdrawnOrders.MAX_CHARGE_PRICE;

    private static final long BUY_PRICE = 10_000;

    private final Violations violations = new Violations();
    private final OrderAudit audit = new OrderAudit(
            List.of(new Device("d", "h", "f", DeviceKind.BATTERY, 5000, 5000)), feederId -> false, violations);
    private long earliestStartMillis;
    private long maxLaterCharge = 2 * MAX_AMOUNT;

    @Test
    void acceptsThePremiumOfACancelledOrder() {
        placeAndCancel("o1", 7302, CANCEL_MILLIS);

        audit.accept(createPremium(Map.of("getChangeAmount", MAX_AMOUNT)));

        assertThat(violations.listExamples()).isEmpty();
    }

    @Test
    void acceptsAPremiumAfterLaterOrdersHaveEnded() {
        placeAndCancel("o0", 7302, CANCEL_MILLIS - 299_000);
        placeAndCancel("o1", 7302, CANCEL_MILLIS);
        placeAndCancel("o2", 7302, CANCEL_MILLIS + 1000);

        audit.accept(createPremium(Map.of()));

        assertThat(violations.listExamples()).isEmpty();
    }

    @Test
    void acceptsRebatesUpToWhatACancelledOrderHasLost() {
        placeAndCancel("o1", 0, CANCEL_MILLIS, 1000);

        audit.accept(createPremium(Map.of("getChangeAmount", -600L)));
        audit.accept(createPremium(Map.of("getChangeAmount", -400L)));
        assertThat(violations.listExamples()).isEmpty();
        audit.accept(createPremium(Map.of("getChangeAmount", -1L)));

        assertOneViolation();
    }

    static Stream<Map<String, Object>> listPremiumDefects() {
        return Stream.of(
                Map.of("getType", EventType.FILLED),
                Map.of("getType", EventType.REFUSED),
                Map.of("getOrderId", "o2"),
                Map.of("getFilledWh", 1L),
                Map.of("getQueuedWh", 1L),
                Map.of("getPendingReleaseWh", 1L),
                Map.of("getChangeCount", 2),
                Map.of("getChangeKind", FillKind.CURTAILMENT),
                Map.of("getChangePowerWatts", 1),
                Map.of("getChangeEnergyWh", 1),
                Map.of("getChangeAmount", 0L),
                Map.of("getChangeAmount", MAX_AMOUNT + 1),
                Map.of(
                        "getChangeStartMillis",
                        BenchScenario.toMarketMillis(22),
                        "getChangeEndMillis",
                        BenchScenario.toMarketMillis(22.5)),
                Map.of("getChangeStartMillis", CANCEL_MILLIS + 1000),
                Map.of("getChangeStartMillis", CANCEL_MILLIS + 3000),
                Map.of("getChangeEndMillis", SLOT_END_MILLIS - 1000),
                Map.of("getChangeEndMillis", BenchScenario.toMarketMillis(19)),
                Map.of("getTimeMillis", SLOT_END_MILLIS));
    }

    @ParameterizedTest
    @MethodSource("listPremiumDefects")
    void detectsAnyOtherChangeOfAnEndedOrder(Map<String, Object> overrides) {
        placeAndCancel("o1", 7302, CANCEL_MILLIS);

        audit.accept(createPremium(overrides));

        assertOneViolation();
    }

    @Test
    void detectsAPremiumForASlotThatTheWindowStartsIn() {
        earliestStartMillis = CANCEL_MILLIS + 3000;
        placeAndCancel("o1", 7302, CANCEL_MILLIS);

        audit.accept(createPremium(Map.of(
                "getChangeStartMillis", SLOT_END_MILLIS, "getChangeEndMillis", BenchScenario.toMarketMillis(19))));
        assertThat(violations.listExamples()).isEmpty();
        audit.accept(createPremium(Map.of()));

        assertOneViolation();
    }

    @Test
    void detectsASecondPremiumForASlot() {
        placeAndCancel("o1", 7302, CANCEL_MILLIS);

        audit.accept(createPremium(Map.of()));
        audit.accept(createPremium(Map.of()));

        assertOneViolation();
    }

    @Test
    void detectsAPremiumOfAnOrderThatHadNothingQueued() {
        placeAndCancel("o1", 0, CANCEL_MILLIS);

        audit.accept(createPremium(Map.of()));

        assertOneViolation();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 23_229})
    void detectsAPremiumAboveWhatTheDecisionHasStated(long statedAmount) {
        maxLaterCharge = statedAmount;
        placeAndCancel("o1", 7302, CANCEL_MILLIS);

        audit.accept(createPremium(Map.of()));

        assertOneViolation();
    }

    /** The buy has 1 kWh at 10p, of which a cancel finds all delivered. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsARebateBelowTheLowestPriceOfSupply(boolean isCancelled) {
        sendBuyEvent(Action.PLACE, 18, 1000, 18, 18.25, 4000, 1000);
        if (isCancelled) {
            sendBuyEvent(Action.CANCEL, 18.25, 0, 0, 0, 0, 1000);
        }
        long maxRebate = 1000L * (BUY_PRICE - OrderAudit.MIN_SUPPLY_PRICE);

        audit.accept(createPremium(Map.of("getChangeAmount", -maxRebate, "getFilledWh", 1000L)));
        assertThat(violations.listExamples()).isEmpty();
        audit.accept(createPremium(Map.of("getChangeAmount", -1L, "getFilledWh", 1000L)));

        assertThat(violations.listExamples()).hasSize(1);
    }

    /** The first 2 kWh stay as a pending release before the new window, and are delivered. The order then gets 1 kWh more. */
    @ParameterizedTest
    @CsvSource({"19, 0", "18, 1"})
    void deliveredReleaseCountsOnceTheWindowReturnsToIt(double lastStartHour, int violationCount) {
        sendBuyEvent(Action.PLACE, 18, 2000, 18, 18.5, 4000, 2000);
        earliestStartMillis = BenchScenario.toMarketMillis(19);
        sendBuyEvent(Action.AMEND, 18, 2000, 19, 19.5, 2000, 3000);
        earliestStartMillis = BenchScenario.toMarketMillis(lastStartHour);
        sendBuyEvent(Action.AMEND, 18.75, 2000, 19.5, 20, 2000, 4000);

        assertThat(violations.listExamples()).hasSize(violationCount).allMatch(text -> text.contains("overfills"));
    }

    @Test
    void energyThatWasDeliveredBeforeAnAmendmentCounts() {
        sendBuyEvent(Action.PLACE, 18, 2000, 18, 18.5, 4000, 2000);
        earliestStartMillis = BenchScenario.toMarketMillis(19);
        sendBuyEvent(Action.AMEND, 18.5, 2000, 19, 19.5, 2000, 3000);

        assertThat(violations.listExamples()).singleElement().asString().contains("overfills");
    }

    /** Sends a decision at {@code hour} that fills {@code watts}, if any, between two hours. What lies before the window is pending. */
    private void sendBuyEvent(
            Action action, double hour, long energyWh, double startHour, double endHour, int watts, long filledWh) {
        OrderTerms terms = action == Action.CANCEL
                ? null
                : new OrderTerms(
                        Side.BUY,
                        energyWh,
                        earliestStartMillis,
                        BenchScenario.toMarketMillis(22),
                        5000,
                        ServiceLevel.SILVER,
                        OrderTerms.NO_LIMIT_PRICE);
        int changeWh = (int) (watts * (endHour - startHour));
        Map<String, Object> values = new HashMap<>();
        values.put("getType", action == Action.PLACE ? EventType.ACCEPTED : EventType.AMENDED);
        values.put("getCommand", new Command("d", 1, action, "o1", terms, Command.NO_QUOTE));
        values.put("getTimeMillis", BenchScenario.toMarketMillis(hour));
        values.put("getFilledWh", filledWh);
        values.put("getPendingReleaseWh", action == Action.AMEND && hour == 18 ? 2000L : 0L);
        values.put("getChangeCount", Integer.signum(watts));
        values.put("getChangeKind", FillKind.FILL);
        values.put("getChangeStartMillis", BenchScenario.toMarketMillis(startHour));
        values.put("getChangeEndMillis", BenchScenario.toMarketMillis(endHour));
        values.put("getChangePowerWatts", watts);
        values.put("getChangeEnergyWh", changeWh);
        values.put("getChangeAmount", changeWh * BUY_PRICE);
        audit.accept(createPremium(values));
    }

    @Test
    void premiumBoundFitsTheScenario() {
        BenchScenario scenario = new BenchScenario(400, 3, 3);
        IntSummaryStatistics prices = new IntSummaryStatistics();
        scenario.getTimedOperations().forEach(entry -> {
            if (entry.operation() instanceof Operation.PublishSupply supply) {
                supply.slots().forEach(slot -> slot.tranches().forEach(tranche -> prices.accept(tranche.price())));
            }
        });

        assertThat(scenario.getParameters().getSlotMillis()).isEqualTo(MarketParameters.DEFAULTS.getSlotMillis());
        assertThat(prices.getCount()).isPositive();
        assertThat(prices.getMin()).isGreaterThanOrEqualTo(OrderAudit.MIN_SUPPLY_PRICE);
        assertThat(prices.getMax() + OperatorScript.PRICE_RISE_PENCE_PER_MWH).isLessThan(OrderAudit.MAX_SUPPLY_PRICE);
        assertThat((long) scenario.getParameters().get(Parameter.MAX_RELIEF_RENT) + prices.getMax() - prices.getMin())
                .isLessThanOrEqualTo(WithdrawnOrders.MAX_CHARGE_PRICE);
    }

    private void assertOneViolation() {
        assertThat(violations.listExamples()).singleElement().asString().contains("an order that is not live");
    }

    private void placeAndCancel(String orderId, long queuedWh, long timeMillis) {
        placeAndCancel(orderId, queuedWh, timeMillis, 0);
    }

    /** @param lostAmount what the cancel charges */
    private void placeAndCancel(String orderId, long queuedWh, long timeMillis, long lostAmount) {
        OrderTerms terms = new OrderTerms(
                Side.SELL,
                7302,
                earliestStartMillis,
                BenchScenario.toMarketMillis(22),
                5000,
                ServiceLevel.SILVER,
                7295);
        Map<String, Object> values = new HashMap<>(Map.of(
                "getType",
                EventType.ACCEPTED,
                "getOrderId",
                orderId,
                "getTimeMillis",
                timeMillis,
                "getQueuedWh",
                queuedWh,
                "getCommand",
                new Command("d", 1, Action.PLACE, orderId, terms, Command.NO_QUOTE),
                "getChangeCount",
                0));
        audit.accept(createPremium(values));
        values.putAll(Map.of(
                "getType",
                EventType.CANCELLED,
                "getQueuedWh",
                0L,
                "getChangeCount",
                Long.signum(lostAmount),
                "getChangeAmount",
                lostAmount,
                "getMaxLaterCharge",
                maxLaterCharge,
                "getCommand",
                new Command("d", 2, Action.CANCEL, orderId, null, Command.NO_QUOTE)));
        audit.accept(createPremium(values));
    }

    /** @param overrides return values by getter name */
    private static DeviceEvent createPremium(Map<String, Object> overrides) {
        Map<String, Object> values = new HashMap<>(Map.of(
                "getDeviceId",
                "d",
                "getOrderId",
                "o1",
                "getSequence",
                3L,
                "getType",
                EventType.RELEASED,
                "getTimeMillis",
                CANCEL_MILLIS + 1661,
                "getFilledWh",
                0L,
                "getQueuedWh",
                0L,
                "getPendingReleaseWh",
                0L,
                "getMaxLaterCharge",
                0L));
        values.putAll(Map.of(
                "getChangeCount",
                1,
                "getChangeKind",
                FillKind.RELEASE,
                "getChangeStartMillis",
                CANCEL_MILLIS + 2000,
                "getChangeEndMillis",
                SLOT_END_MILLIS,
                "getChangePowerWatts",
                0,
                "getChangeEnergyWh",
                0,
                "getChangeAmount",
                23_230L));
        values.putAll(overrides);
        return (DeviceEvent) Proxy.newProxyInstance(
                DeviceEvent.class.getClassLoader(),
                new Class<?>[] {DeviceEvent.class},
                (proxy, method, arguments) -> values.get(method.getName()));
    }
}
