package org.gridmarket.protocol;

import java.util.Optional;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.protocol.v1.ViewProto;

/** Converts the views of devices and their orders. */
public final class DeviceViewCodec {
    private DeviceViewCodec() {}

    public static ViewProto.DeviceDetail encode(DeviceDetail detail) {
        ViewProto.DeviceDetail.Builder message = ViewProto.DeviceDetail.newBuilder();
        Optional.ofNullable(detail.pendingAggregatorId()).ifPresent(message::setPendingAggregatorId);
        detail.transfers()
                .forEach(transfer -> message.addTransfersBuilder()
                        .setFromAggregatorId(transfer.fromAggregatorId())
                        .setLastEventSequence(transfer.lastEventSequence())
                        .setTimeMillis(transfer.timeMillis()));
        detail.enrolmentHistory()
                .absences()
                .forEach(absence -> message.addAbsencesBuilder()
                        .setStartMillis(absence.startMillis())
                        .setEndMillis(absence.endMillis()));
        return message.setDevice(NetworkCodec.encode(detail.device()))
                .setFormerRatingWatts(detail.enrolmentHistory().formerRatingWatts())
                .setRemoved(detail.removed())
                .setNextSequence(detail.nextSequence())
                .setLastEventSequence(detail.lastEventSequence())
                .setLastPosition(detail.lastPosition())
                .addAllOrders(Lists.map(detail.orders(), DeviceViewCodec::encodeOrder))
                .addAllTrimmedFills(Lists.map(detail.trimmedFills(), DeviceViewCodec::encodeFill))
                .build();
    }

    public static ViewProto.Explanation encode(Explanation explanation) {
        return ViewProto.Explanation.newBuilder()
                .setFeederId(explanation.feederId())
                .setOrder(encodeOrder(explanation.order()))
                .setRank(explanation.rank())
                .setQueuedAheadCount(explanation.queuedAheadCount())
                .setHomeShortfallPpm(explanation.homeShortfallPpm())
                .setLevelShortfallPpm(explanation.levelShortfallPpm())
                .setAdvanceLimitWh(explanation.advanceLimitWh())
                .setCountedWh(explanation.countedWh())
                .addAllSlots(Lists.map(explanation.slots(), DeviceViewCodec::encodeSlot))
                .build();
    }

    public static DeviceDetail decode(ViewProto.DeviceDetail detail) {
        return new DeviceDetail(
                NetworkCodec.decode(detail.getDevice()),
                detail.getRemoved(),
                detail.getNextSequence(),
                detail.getLastEventSequence(),
                detail.getLastPosition(),
                Lists.map(detail.getOrdersList(), DeviceViewCodec::decodeOrder),
                Lists.map(detail.getTrimmedFillsList(), DeviceViewCodec::decodeFill),
                Lists.map(
                        detail.getTransfersList(),
                        transfer -> new Ownership.Transfer(
                                transfer.getFromAggregatorId(),
                                transfer.getLastEventSequence(),
                                transfer.getTimeMillis())),
                detail.hasPendingAggregatorId() ? detail.getPendingAggregatorId() : null,
                detail.getAbsencesCount() == 0 && detail.getFormerRatingWatts() == 0
                        ? EnrolmentHistory.EMPTY
                        : new EnrolmentHistory(
                                Lists.map(
                                        detail.getAbsencesList(),
                                        absence -> new EnrolmentHistory.Absence(
                                                absence.getStartMillis(), absence.getEndMillis())),
                                detail.getFormerRatingWatts()));
    }

    public static Explanation decode(ViewProto.Explanation explanation) {
        return new Explanation(
                explanation.getFeederId(),
                decodeOrder(explanation.getOrder()),
                explanation.getRank(),
                explanation.getQueuedAheadCount(),
                explanation.getHomeShortfallPpm(),
                explanation.getLevelShortfallPpm(),
                explanation.getAdvanceLimitWh(),
                explanation.getCountedWh(),
                Lists.map(explanation.getSlotsList(), DeviceViewCodec::decodeSlot));
    }

    private static ViewProto.Order encodeOrder(DeviceDetail.Order order) {
        return ViewProto.Order.newBuilder()
                .setOrderId(order.orderId())
                .setTerms(encodeTerms(order.terms()))
                .setStatusValue(EnumCodec.ORDER_STATUS.encode(order.status()))
                .setFilledWh(order.filledWh())
                .addAllSchedule(Lists.map(order.schedule(), DeviceViewCodec::encodeFill))
                .build();
    }

    private static DeviceDetail.Order decodeOrder(ViewProto.Order order) {
        return new DeviceDetail.Order(
                order.getOrderId(),
                decodeTerms(order.getTerms()),
                EnumCodec.ORDER_STATUS.decode(order.getStatusValue()),
                order.getFilledWh(),
                Lists.map(order.getScheduleList(), DeviceViewCodec::decodeFill));
    }

    private static ViewProto.OrderTerms encodeTerms(OrderTerms terms) {
        ViewProto.OrderTerms.Builder message = ViewProto.OrderTerms.newBuilder()
                .setSideValue(EnumCodec.SIDE.encode(terms.side()))
                .setEnergyWh(terms.energyWh())
                .setEarliestStartMillis(terms.earliestStartMillis())
                .setDeadlineMillis(terms.deadlineMillis())
                .setMaxPowerWatts(terms.maxPowerWatts())
                .setServiceLevelValue(EnumCodec.SERVICE_LEVEL.encode(terms.serviceLevel()));
        if (terms.hasMinPower()) {
            message.setMinPowerWatts(terms.minPowerWatts());
        }
        if (terms.hasLimitPrice()) {
            message.setLimitPrice(terms.limitPrice());
        }
        return message.build();
    }

    private static OrderTerms decodeTerms(ViewProto.OrderTerms terms) {
        return new OrderTerms(
                EnumCodec.SIDE.decode(terms.getSideValue()),
                terms.getEnergyWh(),
                terms.getEarliestStartMillis(),
                terms.getDeadlineMillis(),
                terms.getMaxPowerWatts(),
                EnumCodec.SERVICE_LEVEL.decode(terms.getServiceLevelValue()),
                terms.hasLimitPrice() ? terms.getLimitPrice() : OrderTerms.NO_LIMIT_PRICE,
                terms.hasMinPowerWatts() ? terms.getMinPowerWatts() : OrderTerms.DEVICE_MIN_POWER);
    }

    private static ViewProto.Fill encodeFill(DeviceDetail.Fill fill) {
        return ViewProto.Fill.newBuilder()
                .setStartMillis(fill.startMillis())
                .setEndMillis(fill.endMillis())
                .setPowerWatts(fill.powerWatts())
                .setAmount(fill.amount())
                .build();
    }

    private static DeviceDetail.Fill decodeFill(ViewProto.Fill fill) {
        return new DeviceDetail.Fill(
                fill.getStartMillis(), fill.getEndMillis(), fill.getPowerWatts(), fill.getAmount());
    }

    private static ViewProto.ExplainedSlot encodeSlot(Explanation.Slot slot) {
        ViewProto.ExplainedSlot.Builder message = ViewProto.ExplainedSlot.newBuilder()
                .setStartMillis(slot.startMillis())
                .setBookedWatts(slot.bookedWatts())
                .setConstraintValue(EnumCodec.CONSTRAINT.encode(slot.constraint()))
                .setBindingNodeId(NetworkCodec.encodeOptionalId(slot.bindingNodeId()));
        if (slot.price() != null) {
            message.setPrice(MarketViewCodec.encodePrice(slot.price()));
        }
        return message.build();
    }

    private static Explanation.Slot decodeSlot(ViewProto.ExplainedSlot slot) {
        return new Explanation.Slot(
                slot.getStartMillis(),
                slot.getBookedWatts(),
                slot.hasPrice() ? MarketViewCodec.decodePrice(slot.getPrice()) : null,
                EnumCodec.CONSTRAINT.decode(slot.getConstraintValue()),
                NetworkCodec.decodeOptionalId(slot.getBindingNodeId()));
    }
}
