package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.ViewProto.ScheduledLimit;
import org.junit.jupiter.api.Test;

/** The feeder has a rating of 100 kW. The order arrives in hour 1, and buys 14 kWh at 7 kW from hour 4 to hour 7. */
class CausingChangesTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long RATING_WATTS = 100_000;
    private static final String NO_CHANGE = "no change";

    private final List<ChangeRecord> changes = new ArrayList<>();

    private void addChange(
            String name,
            int hour,
            ChangeRecord.Action action,
            ChangeValue.Builder oldValue,
            ChangeValue.Builder newValue) {
        changes.add(ChangeRecord.newBuilder()
                .setMarketId("feeder")
                .setVersion(changes.size() + 1L)
                .setTimeMillis(hour * HOUR_MILLIS)
                .setAction(action)
                .setSubject(name)
                .setOldValue(oldValue)
                .setNewValue(newValue)
                .build());
    }

    private static ChangeValue.Builder createValue(long importWatts) {
        return ChangeValue.newBuilder().setImportLimitWatts(importWatts);
    }

    private ChangeValue.Builder addLimit(String name, long watts, int startHour, int endHour) {
        ChangeValue.Builder value = createValue(watts)
                .addLimits(ScheduledLimit.newBuilder()
                        .setLimitId(name)
                        .setWatts(watts)
                        .setStartMillis(startHour * HOUR_MILLIS)
                        .setEndMillis(endHour * HOUR_MILLIS));
        addChange(name, 2, ChangeRecord.Action.ADD_LIMIT, createValue(RATING_WATTS), value);
        return value;
    }

    private void setMargin(String name, long oldWatts, long newWatts) {
        addChange(
                name,
                2,
                ChangeRecord.Action.SET_MARGIN,
                ChangeValue.newBuilder().setMarginWatts(oldWatts),
                ChangeValue.newBuilder().setMarginWatts(newWatts));
    }

    private void setBaseLoad(String name, int startHour, long oldWatts, long newWatts) {
        ChangeValue value = ChangeValue.newBuilder()
                .addBaseLoadHalfHourSteps(2L * startHour)
                .build();
        addChange(
                name,
                2,
                ChangeRecord.Action.SET_BASE_LOAD,
                value.toBuilder().addBaseLoadWatts(oldWatts),
                value.toBuilder().addBaseLoadWatts(newWatts));
    }

    private static OrderProto.DeviceEvent.Builder createEvent(int hour) {
        return OrderProto.DeviceEvent.newBuilder()
                .setDeviceId("device")
                .setOrderId("order")
                .setType(OrderProto.EventType.EVENT_TYPE_FILLED)
                .setStatus(OrderProto.OrderStatus.ORDER_STATUS_QUEUED)
                .setTimeMillis(hour * HOUR_MILLIS);
    }

    private String findChange(CauseKind kind, OrderProto.DeviceEvent.Builder message) {
        OrderHistory history = new OrderHistory(event -> true, 1);
        history.addEvent(DecodedEvent.decode(createEvent(1).build().toByteString()));
        OrderHistory.Order order = history.listEndedOrders(Set.of()).get(0);
        order.terms = new OrderTerms(
                Side.BUY,
                14_000,
                4 * HOUR_MILLIS,
                7 * HOUR_MILLIS,
                7000,
                ServiceLevel.SILVER,
                OrderTerms.NO_LIMIT_PRICE);
        DeviceEvent event = DecodedEvent.decode(message.build().toByteString());
        return new CausingChanges(changes)
                .findChange(order, event, new EventCause(kind, "feeder", 0, 0))
                .map(ChangeRecord::getSubject)
                .orElse(NO_CHANGE);
    }

    private String explainExpiry(long filledWh) {
        return findChange(CauseKind.NO_HEADROOM, createEvent(7).setFilledWh(filledWh));
    }

    /** The packed change curtails 7 kW in the first half hour of the window. */
    private String explainCurtailment(CauseKind kind) {
        return findChange(kind, createEvent(3).addAllChanges(List.of(30L, 8L, 4L, -7000L, 0L)));
    }

    @Test
    void curtailmentNamesTheForecastThatRaisedItsHalfHour() {
        setBaseLoad("raised", 4, 1000, 100_000);
        setBaseLoad("other half hour", 22, 0, 1000);
        setBaseLoad("lowered", 4, 100_000, 99_000);

        assertThat(explainCurtailment(CauseKind.BASE_LOAD)).isEqualTo("raised");
    }

    @Test
    void curtailmentNamesTheMarginThatRose() {
        setMargin("raised", 0, 99_000);
        setMargin("lowered", 99_000, 98_000);

        assertThat(explainCurtailment(CauseKind.MARGIN)).isEqualTo("raised");
    }

    @Test
    void lowerRatingExplainsACurtailmentAndAnExpiry() {
        addChange("rating", 2, ChangeRecord.Action.SET_RATING, createValue(RATING_WATTS), createValue(2000));

        assertThat(explainCurtailment(CauseKind.LIMIT)).isEqualTo("rating");
        assertThat(explainExpiry(6000)).isEqualTo("rating");
    }

    @Test
    void expiryNamesTheMarginRatherThanASmallerDerating() {
        addLimit("limit", 99_000, 0, 24);
        setMargin("margin", 0, 97_000);

        assertThat(explainExpiry(6000)).isEqualTo("margin");
    }

    @Test
    void expiryNamesNoRatingThatWasRestoredBeforeTheWindow() {
        addChange("lowered", 2, ChangeRecord.Action.SET_RATING, createValue(RATING_WATTS), createValue(2000));
        addChange("restored", 3, ChangeRecord.Action.SET_RATING, createValue(2000), createValue(RATING_WATTS));

        assertThat(explainExpiry(6000)).isEqualTo(NO_CHANGE);
    }

    @Test
    void expiryNamesNoLimitThatWasRemovedBeforeItBegan() {
        addLimit("kept", 3000, 0, 7);
        ChangeValue.Builder removed = addLimit("removed", 2000, 6, 24);
        addChange("removed", 5, ChangeRecord.Action.REMOVE_LIMIT, removed, createValue(3000));

        assertThat(explainExpiry(9000)).isEqualTo("kept");
    }

    @Test
    void expiryNamesALimitThatWasRemovedAfterItBound() {
        ChangeValue.Builder removed = addLimit("outage", 0, 0, 24);
        addChange("outage", 6, ChangeRecord.Action.REMOVE_LIMIT, removed, createValue(RATING_WATTS));

        assertThat(explainExpiry(7000)).isEqualTo("outage");
    }

    @Test
    void expiryNamesNoLimitThatRaisedTheCapacity() {
        addLimit("raised", 2 * RATING_WATTS, 0, 24);

        assertThat(explainExpiry(0)).isEqualTo(NO_CHANGE);
    }

    @Test
    void expiryNamesALimitAboveItsPowerOnlyIfItCannotHaveRunThroughThatPeriod() {
        addLimit("derating", 50_000, 4, 5);

        assertThat(explainExpiry(7000)).isEqualTo(NO_CHANGE);
        assertThat(explainExpiry(6000)).isEqualTo("derating");
    }
}
