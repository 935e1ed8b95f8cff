package org.gridmarket.protocol;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.v1.ViewProto;

/** Converts quotes, market views and settlement rows. */
public final class MarketViewCodec {
    private MarketViewCodec() {}

    public static ViewProto.Quote encode(Quote quote) {
        return ViewProto.Quote.newBuilder()
                .setMarketId(quote.marketId())
                .setVersion(quote.version())
                .setAgeMillis(quote.ageMillis())
                .setBoundaryAgeMillis(quote.boundaryAgeMillis())
                .addAllSlots(Lists.map(quote.slots(), MarketViewCodec::encodePrice))
                .build();
    }

    public static ViewProto.SettlementRow encode(SettlementRow row) {
        return ViewProto.SettlementRow.newBuilder()
                .setSlotStartMillis(row.slotStartMillis())
                .setNodeId(row.nodeId())
                .setMoney(encodeMoney(row.money()))
                .build();
    }

    public static ViewProto.MarketOverview encode(MarketOverview market) {
        ViewProto.MarketOverview.Builder message = ViewProto.MarketOverview.newBuilder();
        Optional.ofNullable(market.openSwitch()).ifPresent(open -> message.setOpenSwitch(encodeSwitch(open)));
        if (market.measurement() != null) {
            message.setMeasurement(LimitViewCodec.encodeMeasurement(market.measurement()));
        }
        return message.setNode(NetworkCodec.encode(market.node()))
                .setQuoting(market.quoting())
                .setDeviceCount(market.deviceCount())
                .setLiveOrderCount(market.liveOrderCount())
                .setQueuedOrderCount(market.queuedOrderCount())
                .setOwnQueuedWh(market.ownQueuedWh())
                .setForecastRemainingMillis(market.forecastRemainingMillis())
                .setAssumedSlotCount(market.assumedSlotCount())
                .setFlowWatts(market.flowWatts())
                .setImportLimitWatts(market.importLimitWatts())
                .setExportLimitWatts(market.exportLimitWatts())
                .setPrice(market.price())
                .setCurrentSlotOpen(market.currentSlotOpen())
                .setPeakLoadingPermille(market.peakLoadingPermille())
                .setBoundaryAgeMillis(market.boundaryAgeMillis())
                .setCutOff(market.cutOff())
                .setRetired(market.retired())
                .setChangeStatus(LimitViewCodec.encode(market.changeStatus()))
                .build();
    }

    public static ViewProto.MarketDetail encode(MarketDetail market) {
        return ViewProto.MarketDetail.newBuilder()
                .setOverview(encode(market.overview()))
                .addAllChildIds(market.childIds())
                .setMarginWatts(market.marginWatts())
                .addAllShortfallPpm(market.shortfallPpm())
                .setMoney(encodeMoney(market.money()))
                .setFinalBeforeMillis(market.finalBeforeMillis())
                .addAllSlots(Lists.map(market.slots(), MarketViewCodec::encodeSlot))
                .addAllScheduledLimits(Lists.map(market.scheduledLimits(), LimitViewCodec::encode))
                .setHasForecastBelow(market.hasForecastBelow())
                .setUnconfirmedEpoch(market.unconfirmedEpoch())
                .build();
    }

    public static Quote decode(ViewProto.Quote quote) {
        return new Quote(
                quote.getMarketId(),
                quote.getVersion(),
                quote.getAgeMillis(),
                quote.getBoundaryAgeMillis(),
                Lists.map(quote.getSlotsList(), MarketViewCodec::decodePrice));
    }

    public static SettlementRow decode(ViewProto.SettlementRow row) {
        return new SettlementRow(row.getSlotStartMillis(), row.getNodeId(), decodeMoney(row.getMoney()));
    }

    public static MarketOverview decode(ViewProto.MarketOverview market) {
        return new MarketOverview(
                NetworkCodec.decode(market.getNode()),
                market.getQuoting(),
                market.getDeviceCount(),
                market.getLiveOrderCount(),
                market.getQueuedOrderCount(),
                market.getOwnQueuedWh(),
                market.getFlowWatts(),
                market.getImportLimitWatts(),
                market.getExportLimitWatts(),
                market.getPrice(),
                market.getPeakLoadingPermille(),
                market.getBoundaryAgeMillis(),
                market.getCutOff(),
                LimitViewCodec.decode(market.getChangeStatus()),
                market.getForecastRemainingMillis(),
                market.getAssumedSlotCount(),
                market.getCurrentSlotOpen(),
                market.hasMeasurement() ? LimitViewCodec.decodeMeasurement(market.getMeasurement()) : null,
                market.getRetired(),
                market.hasOpenSwitch() ? decodeSwitch(market.getOpenSwitch()) : null);
    }

    public static MarketDetail decode(ViewProto.MarketDetail market) {
        return new MarketDetail(
                decode(market.getOverview()),
                List.copyOf(market.getChildIdsList()),
                market.getMarginWatts(),
                List.copyOf(market.getShortfallPpmList()),
                decodeMoney(market.getMoney()),
                market.getFinalBeforeMillis(),
                Lists.map(market.getSlotsList(), MarketViewCodec::decodeSlot),
                Lists.map(market.getScheduledLimitsList(), LimitViewCodec::decode),
                market.getHasForecastBelow(),
                market.getUnconfirmedEpoch());
    }

    static ViewProto.SlotPrice encodePrice(Quote.SlotPrice price) {
        return ViewProto.SlotPrice.newBuilder()
                .setStartMillis(price.startMillis())
                .setEnergyPrice(price.energyPrice())
                .setImportRent(price.importRent())
                .setExportRent(price.exportRent())
                .build();
    }

    static Quote.SlotPrice decodePrice(ViewProto.SlotPrice price) {
        return new Quote.SlotPrice(
                price.getStartMillis(), price.getEnergyPrice(), price.getImportRent(), price.getExportRent());
    }

    private static ViewProto.Money encodeMoney(Money money) {
        return ViewProto.Money.newBuilder()
                .setCharged(money.charged().toString())
                .setPaidToDevices(money.paidToDevices().toString())
                .setPaidToSupply(money.paidToSupply().toString())
                .setRent(money.rent().toString())
                .setReleaseMargin(money.releaseMargin().toString())
                .setSupplySpread(money.supplySpread().toString())
                .setUnfundedPremium(money.unfundedPremium().toString())
                .build();
    }

    private static Money decodeMoney(ViewProto.Money money) {
        return new Money(
                new BigInteger(money.getCharged()),
                new BigInteger(money.getPaidToDevices()),
                new BigInteger(money.getPaidToSupply()),
                new BigInteger(money.getRent()),
                decodeRentPart(money.getReleaseMargin()),
                decodeRentPart(money.getSupplySpread()),
                decodeRentPart(money.getUnfundedPremium()));
    }

    /** A slot that an earlier release settled can lack parts. */
    private static BigInteger decodeRentPart(String amount) {
        return amount.isEmpty() ? BigInteger.ZERO : new BigInteger(amount);
    }

    private static ViewProto.MarketSlot encodeSlot(MarketDetail.Slot slot) {
        ViewProto.MarketSlot.Builder message = ViewProto.MarketSlot.newBuilder()
                .setStartMillis(slot.startMillis())
                .setBaseLoadWatts(slot.baseLoadWatts())
                .setImportFlow(encodeFlow(slot.importFlow()))
                .setExportFlow(encodeFlow(slot.exportFlow()));
        if (slot.price() != null) {
            message.setPrice(encodePrice(slot.price()));
        }
        return message.build();
    }

    private static MarketDetail.Slot decodeSlot(ViewProto.MarketSlot slot) {
        return new MarketDetail.Slot(
                slot.getStartMillis(),
                slot.hasPrice() ? decodePrice(slot.getPrice()) : null,
                slot.getBaseLoadWatts(),
                decodeFlow(slot.getImportFlow()),
                decodeFlow(slot.getExportFlow()));
    }

    private static ViewProto.Flow encodeFlow(MarketDetail.Flow flow) {
        return ViewProto.Flow.newBuilder()
                .setLimitWatts(flow.limitWatts())
                .setCapacityWatts(flow.capacityWatts())
                .setAllowanceWatts(flow.allowanceWatts())
                .setTargetWatts(flow.targetWatts())
                .setPositionWatts(flow.positionWatts())
                .setExposureWatts(flow.exposureWatts())
                .setQueuedWatts(flow.queuedWatts())
                .addAllCurveWatts(flow.curveWatts())
                .build();
    }

    private static MarketDetail.Flow decodeFlow(ViewProto.Flow flow) {
        return new MarketDetail.Flow(
                flow.getLimitWatts(),
                flow.getCapacityWatts(),
                flow.getAllowanceWatts(),
                flow.getTargetWatts(),
                flow.getPositionWatts(),
                flow.getExposureWatts(),
                flow.getQueuedWatts(),
                List.copyOf(flow.getCurveWattsList()));
    }

    private static ViewProto.FeederSwitch encodeSwitch(FeederSwitch open) {
        return ViewProto.FeederSwitch.newBuilder()
                .setPhase(ViewProto.FeederSwitch.Phase.valueOf(open.phase().name()))
                .addAllOldAncestorIds(open.oldAncestorIds())
                .addAllNewAncestorIds(open.newAncestorIds())
                .putAllVersionsByMarketId(open.versionsByMarketId())
                .build();
    }

    private static FeederSwitch decodeSwitch(ViewProto.FeederSwitch open) {
        return new FeederSwitch(
                FeederSwitch.Phase.valueOf(open.getPhase().name()),
                open.getOldAncestorIdsList(),
                open.getNewAncestorIdsList(),
                open.getVersionsByMarketIdMap());
    }
}
