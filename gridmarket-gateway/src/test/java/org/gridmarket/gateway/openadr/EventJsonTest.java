package org.gridmarket.gateway.openadr;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Quote;
import org.junit.jupiter.api.Test;

class EventJsonTest {
    private static final long MINUTE_MILLIS = 60_000;

    @Test
    void setpointIsNetPowerOfAllOrdersFromNowAndZeroElsewhere() {
        DeviceDetail.Order buy =
                createOrder(Side.BUY, createFill(0, 10, 1000), createFill(10, 30, 5000), createFill(30, 60, 5000));
        DeviceDetail.Order sell = createOrder(Side.SELL, createFill(45, 60, -1500), createFill(90, 100, -2000));
        Device battery = new Device("battery", "home", "feeder", DeviceKind.BATTERY, 5000, 5000);

        EventJson event = EventJson.ofSchedule(
                new DeviceDetail(
                        battery,
                        false,
                        3,
                        2,
                        0,
                        List.of(buy, sell),
                        List.of(),
                        List.of(),
                        null,
                        EnrolmentHistory.EMPTY),
                new Quote("feeder", 1, 0, 0, List.of()),
                MarketParameters.DEFAULTS,
                20 * MINUTE_MILLIS);

        assertThat(event.intervals())
                .map(EventJsonTest::describeInterval)
                .containsExactly(
                        "1970-01-01T00:20:00Z PT25M 5.0",
                        "1970-01-01T00:45:00Z PT15M 3.5",
                        "1970-01-01T01:00:00Z PT30M 0.0",
                        "1970-01-01T01:30:00Z PT10M -2.0",
                        "1970-01-01T01:40:00Z PT34H40M 0.0");
    }

    /** OpenADR's payload schema gives {@code DISPATCH_SETPOINT} a minimum of 0. */
    @Test
    @ExpectedFailure("an export is a negative DISPATCH_SETPOINT")
    void exportHasNoNegativeSetpoint() {
        Device battery = new Device("battery", "home", "feeder", DeviceKind.BATTERY, 5000, 5000);
        List<DeviceDetail.Order> orders = List.of(createOrder(Side.SELL, createFill(0, 30, -2000)));

        EventJson event = EventJson.ofSchedule(
                new DeviceDetail(battery, false, 2, 1, 0, orders, List.of(), List.of(), null, EnrolmentHistory.EMPTY),
                new Quote("feeder", 1, 0, 0, List.of()),
                MarketParameters.DEFAULTS,
                0);

        assertThat(event.intervals()).map(EventJsonTest::describeInterval).noneMatch(text -> text.contains(" -"));
    }

    @Test
    void runningFillThatWasTrimmedToTheNextSecondHasNoGap() {
        assertThat(describeFirstInterval(5000, createTrimmedFill(5000))).isEqualTo("1970-01-01T00:20:00Z PT10M 5.0");
    }

    @Test
    void newFillDoesNotStartEarly() {
        assertThat(describeFirstInterval(831)).isEqualTo("1970-01-01T00:20:00Z PT1S 0.0");
    }

    @Test
    void higherPowerDoesNotStartEarly() {
        assertThat(describeFirstInterval(5000, createTrimmedFill(2000))).isEqualTo("1970-01-01T00:20:00Z PT1S 2.0");
    }

    @Test
    void newFillAfterDeliveredEnergyDoesNotStartEarly() {
        assertThat(describeFirstInterval(5000)).isEqualTo("1970-01-01T00:20:00Z PT1S 0.0");
    }

    private static DeviceDetail.Fill createTrimmedFill(int powerWatts) {
        return new DeviceDetail.Fill(0, 20 * MINUTE_MILLIS + 1000, powerWatts, 0);
    }

    /** Describes an order with one fill of 831 Wh from the next second. */
    private static String describeFirstInterval(int filledWh, DeviceDetail.Fill... trimmedFills) {
        DeviceDetail.Order order = new DeviceDetail.Order(
                "order",
                createOrder(Side.BUY).terms(),
                OrderStatus.PARTIAL,
                filledWh,
                List.of(new DeviceDetail.Fill(20 * MINUTE_MILLIS + 1000, 30 * MINUTE_MILLIS, 5000, 0)));
        Device device = new Device("ev", "home", "feeder", DeviceKind.EV, 5000, 0);
        return describeInterval(EventJson.ofSchedule(
                        new DeviceDetail(
                                device,
                                false,
                                3,
                                2,
                                0,
                                List.of(order),
                                List.of(trimmedFills),
                                List.of(),
                                null,
                                EnrolmentHistory.EMPTY),
                        new Quote("feeder", 1, 0, 0, List.of()),
                        MarketParameters.DEFAULTS,
                        20 * MINUTE_MILLIS + 300)
                .intervals()
                .get(0));
    }

    private static String describeInterval(EventJson.Interval interval) {
        return String.format(
                Locale.ROOT,
                "%s %s %.1f",
                interval.intervalPeriod().start(),
                interval.intervalPeriod().duration(),
                (BigDecimal) interval.payloads().get(0).values().get(0));
    }

    private static DeviceDetail.Order createOrder(Side side, DeviceDetail.Fill... fills) {
        OrderTerms terms = new OrderTerms(
                side, 10_000, 0, 120 * MINUTE_MILLIS, 5000, ServiceLevel.GOLD, OrderTerms.NO_LIMIT_PRICE);
        return new DeviceDetail.Order(side.name(), terms, OrderStatus.PARTIAL, 0, List.of(fills));
    }

    private static DeviceDetail.Fill createFill(long startMinute, long endMinute, int powerWatts) {
        return new DeviceDetail.Fill(startMinute * MINUTE_MILLIS, endMinute * MINUTE_MILLIS, powerWatts, 0);
    }
}
