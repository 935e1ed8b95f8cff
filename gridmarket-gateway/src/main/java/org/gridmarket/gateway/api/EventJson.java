package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.jspecify.annotations.Nullable;

/** A device event. A decision is the event that its command caused. */
record EventJson(
        long sequence,
        EventType type,
        Instant time,
        String deviceId,
        String feederId,
        String orderId,
        @Nullable Long commandSequence,
        @Nullable TermsJson requestedTerms,
        OrderStatus status,
        @Nullable RefusalReason reason,
        @Nullable CauseKind cause,
        @Nullable String bindingMarketId,
        BigDecimal filledKwh,
        BigDecimal queuedKwh,
        BigDecimal pendingReleaseKwh,
        @Nullable BigDecimal maxLaterChargeGbp,
        long quoteVersion,
        int quoteAgeMillis,
        List<Change> changes) {

    static EventJson of(DeviceEvent event) {
        Command command = event.getCommand();
        EventCause cause = event.getCause();
        OrderTerms terms = command == null || command.action() == Action.CANCEL ? null : command.terms();
        return new EventJson(
                event.getSequence(),
                event.getType(),
                Instant.ofEpochMilli(event.getTimeMillis()),
                event.getDeviceId(),
                event.getFeederId(),
                event.getOrderId(),
                command == null ? null : command.sequence(),
                terms == null ? null : TermsJson.of(terms),
                event.getStatus(),
                event.getRefusalReason(),
                cause == null ? null : cause.kind(),
                cause == null ? null : cause.bindingMarketId(),
                Units.toKilo(event.getFilledWh()),
                Units.toKilo(event.getQueuedWh()),
                Units.toKilo(event.getPendingReleaseWh()),
                event.getMaxLaterCharge() == 0 ? null : Units.toPounds(event.getMaxLaterCharge()),
                event.getQuoteVersion(),
                event.getQuoteAgeMillis(),
                IntStream.range(0, event.getChangeCount())
                        .mapToObj(index -> Change.of(event, index))
                        .toList());
    }

    record Change(
            FillKind kind, Instant start, Instant end, BigDecimal powerKw, BigDecimal energyKwh, BigDecimal amountGbp) {
        static Change of(DeviceEvent event, int index) {
            return new Change(
                    event.getChangeKind(index),
                    Instant.ofEpochMilli(event.getChangeStartMillis(index)),
                    Instant.ofEpochMilli(event.getChangeEndMillis(index)),
                    Units.toKilo(event.getChangePowerWatts(index)),
                    Units.toKilo(event.getChangeEnergyWh(index)),
                    Units.toPounds(event.getChangeAmount(index)));
        }
    }
}
