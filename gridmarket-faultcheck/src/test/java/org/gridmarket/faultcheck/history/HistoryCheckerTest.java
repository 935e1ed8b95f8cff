package org.gridmarket.faultcheck.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.gridmarket.client.Charge;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.MarketClock;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.OrderProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories that are correct but look wrong, or the reverse. tools/plant_faults.py tests the checker on real bugs. */
class HistoryCheckerTest {
    private static final long NOW_MILLIS = 100 * Slots.LENGTH_MILLIS;
    private static final long SLOT_MILLIS = NOW_MILLIS + Slots.LENGTH_MILLIS;
    private static final long HALF_HOUR_SPAN = 1 << 2;
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final Observation SAMPLE_START = new Observation.FlowSampleStarted();
    private static final Observation SAMPLE_END = new Observation.FlowSampleEnded();

    private final Findings findings = new Findings();
    private final HistoryChecker checker = new HistoryChecker(
            findings,
            new Network(List.of(
                    new NetworkNode("root", null, NodeKind.GSP, 1000, 1000),
                    new NetworkNode("a", "root", NodeKind.FEEDER, 1000, 1000),
                    new NetworkNode("b", "root", NodeKind.FEEDER, 1000, 1000))),
            new MarketClock(NOW_MILLIS, 1, System.nanoTime()),
            RETENTION,
            0);

    @Test
    void acceptsFillThatArrivesBeforeTheReleaseThatAllowedIt() {
        assertThat(checkHistory(
                        createDelivery("a", 1, 800),
                        createDelivery("b", 1, 800),
                        SAMPLE_START,
                        createDelivery("a", 2, -800),
                        SAMPLE_END))
                .isEmpty();
    }

    @Test
    void findsOneWattOfOverloadThatIsLaterReleased() {
        assertThat(checkHistory(
                        createDelivery("a", 1, 500),
                        createDelivery("b", 1, 501),
                        SAMPLE_START,
                        SAMPLE_END,
                        createDelivery("a", 2, -500)))
                .containsExactly(Promise.LIMITS);
    }

    /** The delivered event has no position, so it precedes a cursor at 0 and follows one at -1. */
    @ParameterizedTest
    @CsvSource({"0, 1, true", "-1, 0, true", "0, 0, false", "-1, 1, false", "0, -1, false"})
    void comparesOrderSnapshotWithTheEventsBeforeItsCursor(long position, long lastEventSequence, boolean isValid) {
        Observation.EventDelivered delivery = (Observation.EventDelivered) createDelivery("a", 1, 500);
        Device device = new Device(delivery.event().getDeviceId(), "home", "a", DeviceKind.EV, 1000, 0);
        List<DeviceDetail> devices = lastEventSequence < 0
                ? List.of()
                : List.of(new DeviceDetail(
                        device,
                        false,
                        1,
                        lastEventSequence,
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        EnrolmentHistory.EMPTY));

        assertThat(checkHistory(
                        new Observation.OrdersRequested(),
                        delivery,
                        new Observation.OrdersReceived(devices, Map.of(delivery.shardId(), position))))
                .isEqualTo(isValid ? Set.of() : Set.of(Promise.ORDER_SNAPSHOT));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "2, false"})
    void findsAChargeThatIsMissingOrRepeated(int chargeCount, boolean isValid) {
        Observation.EventDelivered delivery = (Observation.EventDelivered) createDelivery("a", 1, 500);
        Charge charge = new Charge(
                "owner",
                delivery.event().getDeviceId(),
                0,
                1,
                "order",
                FillKind.FILL,
                SLOT_MILLIS,
                250,
                delivery.event().getChangeAmount(0));

        assertThat(checkHistory(
                        delivery,
                        new Observation.ChargesReceived(Collections.nCopies(chargeCount, charge)),
                        new Observation.InvoiceEnded(SLOT_MILLIS + Slots.LENGTH_MILLIS)))
                .isEqualTo(isValid ? Set.of() : Set.of(Promise.INVOICE));
    }

    @ParameterizedTest
    @CsvSource({
        "CURTAILED, LIMIT, root, true",
        "CURTAILED, LIMIT, b, false",
        "CURTAILED, LIMIT, , false",
        "CURTAILED, NO_HEADROOM, a, false",
        "EXPIRED, NO_HEADROOM, a, true",
        "EXPIRED, , , false"
    })
    void checksTheCauseOfACurtailmentOrExpiry(EventType type, CauseKind kind, String marketId, boolean isValid) {
        OrderProto.DeviceEvent.Builder event =
                createEvent("a", 1, 1, 0, 0).clearChanges().setType(OrderProto.EventType.valueOf("EVENT_TYPE_" + type));
        if (kind != null) {
            event.getCauseBuilder()
                    .setKind(OrderProto.CauseKind.valueOf("CAUSE_KIND_" + kind))
                    .setBindingMarketId(Objects.requireNonNullElse(marketId, ""));
        }

        assertThat(checkHistory(new Observation.EventDelivered(
                        1, DecodedEvent.decode(event.build().toByteString()))))
                .isEqualTo(isValid ? Set.of() : Set.of(Promise.CAUSES));
    }

    @Test
    void findsAForbiddenCallThatSucceeds() {
        assertThat(checkHistory(new Observation.ForbiddenCallAnswered("a gold order", null)))
                .containsExactly(Promise.ACCESS);
    }

    @Test
    void findsExportOverloadInTheFinalSchedule() {
        assertThat(checkHistory(
                        createDelivery("a", 1, -500),
                        createDelivery("b", 1, -501),
                        new Observation.RunEnded(SLOT_MILLIS + 1)))
                .containsExactly(Promise.LIMITS);
    }

    @Test
    void findsABuyBelowANodeThatBaseLoadOverloads() {
        assertThat(checkHistory(
                        new Observation.SettingsLoaded(
                                Map.of(new Setting(Setting.Kind.BASE_LOAD, "root", SLOT_MILLIS), 1300L)),
                        createDelivery("a", 1, -200),
                        new Observation.RunEnded(SLOT_MILLIS + 1)))
                .isEmpty();
        assertThat(checkHistory(createDelivery("b", 1, 1), new Observation.RunEnded(SLOT_MILLIS + 1)))
                .containsExactly(Promise.LIMITS);
    }

    @Test
    void appliesLowerLimitOnlyOnceItIsEffective() {
        Map<Setting, Long> limit = Map.of(new Setting(Setting.Kind.IMPORT_LIMIT, "root", SLOT_MILLIS), 500L);
        Observation.ChangeSent call = new Observation.ChangeSent(1, "node-1", "", limit, 1);
        Observation report =
                new Observation.ChangesEffective(new Observation.SettingsRead(limit, 3, 4), NOW_MILLIS, NOW_MILLIS);

        assertThat(checkHistory(
                        createDelivery("a", 1, 800),
                        call,
                        new Observation.ChangeEnded(call, Observation.Outcome.ACKNOWLEDGED, "", 2),
                        SAMPLE_START,
                        report,
                        SAMPLE_END))
                .isEmpty();
        assertThat(checkHistory(SAMPLE_START, SAMPLE_END)).containsExactly(Promise.LIMITS);
    }

    /** With a {@code forecastSlotIndex} of 0, the checked slot is a gap in the forecasts. */
    @ParameterizedTest
    @CsvSource({"1, 300, 600", "1, -300, -600", "0, 300, 600", "0, -300, -600"})
    void subtractsMarginAndBaseLoadOfSibling(int forecastSlotIndex, long baseLoadWatts, long permittedWatts) {
        long forecastMillis = NOW_MILLIS + forecastSlotIndex * Slots.LENGTH_MILLIS;
        Observation settings = new Observation.SettingsLoaded(Map.of(
                new Setting(Setting.Kind.MARGIN, "root"),
                100L,
                new Setting(Setting.Kind.BASE_LOAD, "b", forecastMillis),
                baseLoadWatts));

        assertThat(checkHistory(settings, createDelivery("a", 1, permittedWatts), SAMPLE_START, SAMPLE_END))
                .isEmpty();
        assertThat(checkHistory(createDelivery("a", 2, Long.signum(permittedWatts)), SAMPLE_START, SAMPLE_END))
                .containsExactly(Promise.LIMITS);
    }

    /** The order buys 400 Wh in the next slot, at 600 W to 700 W and a limit price of 50. */
    @ParameterizedTest
    @CsvSource({"1, 600, 50, true", "1, 599, 50, false", "1, 701, 50, false", "1, 600, 51, false", "2, 600, 50, false"})
    void comparesFillWithTheTermsOfItsOrder(long slotIndex, long watts, long price, boolean isValid) {
        long placeGoldBuyWithAllTerms = 0b10_1101_0101;
        OrderProto.DeviceEvent event = createEvent("a", 1, slotIndex, watts, price)
                .setType(OrderProto.EventType.EVENT_TYPE_ACCEPTED)
                .addAllCommand(List.of(
                        placeGoldBuyWithAllTerms, 1L, 400L, 700L, 2 * HALF_HOUR_SPAN, HALF_HOUR_SPAN, 50L, 600L))
                .build();

        new TermsCheck(findings, 0)
                .accept(new Observation.EventDelivered(1, DecodedEvent.decode(event.toByteString())));

        assertThat(findings.isClean()).isEqualTo(isValid);
    }

    @Test
    void findsSkippedEvent() {
        assertThat(checkHistory(createDelivery("a", 1, 10), createDelivery("a", 3, 10)))
                .containsExactly(Promise.EVENT_ORDER);
    }

    @Test
    void findsChangedEvent() {
        assertThat(checkHistory(
                        createDelivery("a", 1, 10),
                        new Observation.EventRedelivered(
                                createDelivery("a", 1, 11).event())))
                .containsExactly(Promise.DURABILITY);
    }

    @Test
    void findsEventThatTheFinalHistoryLacks() {
        assertThat(checkHistory(
                        createDelivery("a", 1, 10),
                        new Observation.SettlementRequested(),
                        new Observation.RunEnded(NOW_MILLIS)))
                .containsExactly(Promise.DURABILITY);
    }

    @Test
    void acceptsExpiryOnlyAfterTheRetention() {
        assertThat(checkHistory(
                        createDelivery("a", 1, 10),
                        new Observation.SettlementRequested(),
                        new Observation.EventsExpired("a-device", 1, System.nanoTime() + RETENTION.toNanos()),
                        new Observation.RunEnded(NOW_MILLIS)))
                .isEmpty();
        assertThat(checkHistory(new Observation.EventsExpired("a-device", 1, System.nanoTime())))
                .containsExactly(Promise.RETENTION);
    }

    @Test
    void replayMayLackOnlyExpiredFills(@TempDir Path directory) throws IOException {
        Instant time = Instant.parse("2027-01-12T18:00:00Z");
        String lastRow = time.plusSeconds(1) + ",device,2,";
        Path recorded = Files.write(directory.resolve("recorded"), List.of("header", time + ",device,1,", lastRow));
        Path replayed = Files.write(directory.resolve("replayed"), List.of("header", lastRow));

        LogCheck.compareFills(recorded, replayed, time.plusMillis(1), findings);
        assertThat(findings.isClean()).isTrue();
        LogCheck.compareFills(recorded, replayed, time, findings);
        assertThat(findings.getViolatedPromises()).containsExactly(Promise.REPLAY);
    }

    @Test
    void acceptsConcurrentReadAndFindsStaleOne() {
        Observation.PageRequested request = new Observation.PageRequested("a-device", 0);
        Observation emptyPage = new Observation.PageReceived(request, new EventPage(List.of(), 0, 0, 0));

        assertThat(checkHistory(request, createDelivery("a", 1, 10), emptyPage)).isEmpty();
        assertThat(checkHistory(request, emptyPage)).containsExactly(Promise.LINEARIZABLE_READS);
    }

    private Set<Promise> checkHistory(Observation... observations) {
        Stream.of(observations).forEach(checker);
        return findings.getViolatedPromises();
    }

    /** Creates the delivery of an event that changes the whole of the next slot by {@code watts}. */
    private static Observation.EventDelivered createDelivery(String feederId, long sequence, long watts) {
        return new Observation.EventDelivered(
                1,
                DecodedEvent.decode(
                        createEvent(feederId, sequence, 1, watts, 0).build().toByteString()));
    }

    private static OrderProto.DeviceEvent.Builder createEvent(
            String feederId, long sequence, long slotIndex, long watts, long price) {
        long hasStartDurationAndPower = 0b11100;
        return OrderProto.DeviceEvent.newBuilder()
                .setDeviceId(feederId + "-device")
                .setFeederId(feederId)
                .setOrderId("order")
                .setSequence(sequence)
                .setTimeMillis(NOW_MILLIS)
                .setType(OrderProto.EventType.EVENT_TYPE_FILLED)
                .setStatus(OrderProto.OrderStatus.ORDER_STATUS_FILLED)
                .setQuoteVersion(1)
                .addAllChanges(
                        List.of(hasStartDurationAndPower, slotIndex * HALF_HOUR_SPAN, HALF_HOUR_SPAN, watts, price));
    }
}
