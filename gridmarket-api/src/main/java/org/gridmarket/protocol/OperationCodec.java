package org.gridmarket.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.protocol.v1.OperationProto;

/** Converts operations. */
public final class OperationCodec {
    private OperationCodec() {}

    public static OperationProto.Operation encode(Operation operation) {
        OperationProto.Operation.Builder message = OperationProto.Operation.newBuilder();
        if (operation instanceof Operation.OnMarket onMarket) {
            message.setMarketId(onMarket.marketId());
        }
        if (operation instanceof Operation.Configure configure) {
            message.setConfigure(NetworkCodec.encode(configure.parameters()));
        } else if (operation instanceof Operation.AddMarket add) {
            message.getAddMarketBuilder()
                    .setNode(NetworkCodec.encode(add.node()))
                    .addAllAncestorIds(add.ancestorIds())
                    .addAllChildIds(add.childIds());
        } else if (operation instanceof Operation.OpenMarket opening) {
            message.getOpenMarketBuilder()
                    .setNeedsForecast(opening.needsForecast())
                    .setUnconfirmedEpoch(opening.unconfirmedEpoch())
                    .setRecoveryEpoch(opening.recoveryEpoch())
                    .setKnownToPeers(opening.isKnownToPeers());
        } else if (operation instanceof Operation.AddChild add) {
            message.getAddChildBuilder().setChildId(add.childId()).setChildRetired(add.isChildRetired());
        } else if (operation instanceof Operation.ConfirmChildren confirmation) {
            message.getConfirmChildrenBuilder().addAllChildIds(confirmation.childIds());
        } else if (operation instanceof Operation.EndReservation end) {
            message.getEndReservationBuilder().setFeederId(end.feederId());
        } else if (operation instanceof Operation.EnrolDevices enrol) {
            message.getEnrolDevicesBuilder().addAllDevices(Lists.map(enrol.devices(), NetworkCodec::encode));
        } else if (operation instanceof Operation.RemoveDevices remove) {
            message.getRemoveDevicesBuilder()
                    .addAllDeviceIds(remove.deviceIds())
                    .setByOwner(remove.isByOwner());
        } else if (operation instanceof Operation.ChangeDevice change) {
            message.setChangeDevice(encodeChangeDevice(change));
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            message.setSetBaseLoad(encodeSetBaseLoad(baseLoad));
        } else if (operation instanceof Operation.PublishSupply supply) {
            OperationProto.PublishSupply.Builder publication = message.getPublishSupplyBuilder();
            publication.addAllSlots(Lists.map(supply.slots(), OperationCodec::encodeSupply));
            setIfDifferent(supply.issuedMillis(), Operation.Publication.UPLOAD_TIME, publication::setIssuedMillis);
        } else if (operation instanceof Operation.AddLimit limit) {
            message.setAddLimit(encodeAddLimit(limit));
        } else if (operation instanceof Operation.RemoveLimit removal) {
            message.getRemoveLimitBuilder().setLimitId(removal.limitId());
        } else if (operation instanceof Operation.SetLimit limit) {
            message.getSetLimitBuilder()
                    .setStartMillis(limit.startMillis())
                    .setEndMillis(limit.endMillis())
                    .setImportLimitWatts(limit.importLimitWatts())
                    .setExportLimitWatts(limit.exportLimitWatts())
                    .setFileHash(limit.row().fileHash())
                    .setRowNumber(limit.row().number());
        } else if (operation instanceof Operation.SetRating rating) {
            OperationProto.SetRating.Builder builder = message.getSetRatingBuilder();
            setIfDifferent(rating.importLimitWatts(), ScheduledLimit.UNCHANGED, builder::setImportLimitWatts);
            setIfDifferent(rating.exportLimitWatts(), ScheduledLimit.UNCHANGED, builder::setExportLimitWatts);
            setIfDifferent(rating.maxDeviceImportWatts(), ScheduledLimit.UNCHANGED, builder::setMaxDeviceImportWatts);
            setIfDifferent(rating.maxDeviceExportWatts(), ScheduledLimit.UNCHANGED, builder::setMaxDeviceExportWatts);
        } else if (operation instanceof Operation.RetireMarket retirement) {
            message.getRetireMarketBuilder().setCancelOrders(retirement.cancelOrders());
        } else if (operation instanceof Operation.BeginSwitch begin) {
            message.getBeginSwitchBuilder().addAllAncestorIds(begin.ancestorIds());
        } else if (operation instanceof Operation.TransferFeeder transfer) {
            message.getTransferFeederBuilder().addAllAncestorIds(transfer.ancestorIds());
        } else if (operation instanceof Operation.ConfirmSwitch confirmation) {
            message.getConfirmSwitchBuilder().setFromMillis(confirmation.fromMillis());
        } else if (operation instanceof Operation.AbandonSwitch) {
            message.setAbandonSwitch(OperationProto.AbandonSwitch.getDefaultInstance());
        } else if (operation instanceof Operation.ReportMeasurement measurement) {
            message.getReportMeasurementBuilder()
                    .setIsUnconfirmed(measurement.isUnconfirmed())
                    .setTimeMillis(measurement.timeMillis())
                    .setWatts(measurement.watts());
        } else if (operation instanceof Operation.EndMetering) {
            message.setEndMetering(OperationProto.EndMetering.getDefaultInstance());
        } else if (operation instanceof Operation.SetMargin margin) {
            message.getSetMarginBuilder().setMarginWatts(margin.marginWatts());
        } else {
            throw new IllegalArgumentException("the schema has no message for " + operation.getClass());
        }
        return message.build();
    }

    public static Operation decode(OperationProto.Operation message) {
        String marketId = message.getMarketId();
        return switch (message.getKindCase()) {
            case CONFIGURE -> new Operation.Configure(NetworkCodec.decode(message.getConfigure()));
            case ADD_MARKET -> decodeAddMarket(message.getAddMarket());
            case OPEN_MARKET ->
                new Operation.OpenMarket(
                        marketId,
                        message.getOpenMarket().getNeedsForecast(),
                        message.getOpenMarket().getUnconfirmedEpoch(),
                        message.getOpenMarket().getRecoveryEpoch(),
                        message.getOpenMarket().getKnownToPeers());
            case ADD_CHILD ->
                new Operation.AddChild(
                        marketId,
                        message.getAddChild().getChildId(),
                        message.getAddChild().getChildRetired());
            case CONFIRM_CHILDREN ->
                new Operation.ConfirmChildren(
                        marketId, message.getConfirmChildren().getChildIdsList());
            case END_RESERVATION ->
                new Operation.EndReservation(
                        marketId, message.getEndReservation().getFeederId());
            case ENROL_DEVICES ->
                new Operation.EnrolDevices(
                        marketId, Lists.map(message.getEnrolDevices().getDevicesList(), NetworkCodec::decode));
            case REMOVE_DEVICES ->
                new Operation.RemoveDevices(
                        marketId,
                        message.getRemoveDevices().getDeviceIdsList(),
                        message.getRemoveDevices().getByOwner());
            case CHANGE_DEVICE -> decodeChangeDevice(marketId, message.getChangeDevice());
            case SET_BASE_LOAD -> decodeSetBaseLoad(marketId, message.getSetBaseLoad());
            case PUBLISH_SUPPLY -> decodePublishSupply(marketId, message.getPublishSupply());
            case ADD_LIMIT -> decodeAddLimit(marketId, message.getAddLimit());
            case REMOVE_LIMIT ->
                new Operation.RemoveLimit(marketId, message.getRemoveLimit().getLimitId());
            case SET_LIMIT -> decodeSetLimit(marketId, message.getSetLimit());
            case END_METERING -> new Operation.EndMetering(marketId);
            case SET_MARGIN ->
                new Operation.SetMargin(marketId, message.getSetMargin().getMarginWatts());
            case SET_RATING -> decodeSetRating(marketId, message.getSetRating());
            case RETIRE_MARKET ->
                new Operation.RetireMarket(marketId, message.getRetireMarket().getCancelOrders());
            case BEGIN_SWITCH ->
                new Operation.BeginSwitch(marketId, message.getBeginSwitch().getAncestorIdsList());
            case TRANSFER_FEEDER ->
                new Operation.TransferFeeder(
                        marketId, message.getTransferFeeder().getAncestorIdsList());
            case CONFIRM_SWITCH ->
                new Operation.ConfirmSwitch(marketId, message.getConfirmSwitch().getFromMillis());
            case ABANDON_SWITCH -> new Operation.AbandonSwitch(marketId);
            case REPORT_MEASUREMENT ->
                new Operation.ReportMeasurement(
                        marketId,
                        message.getReportMeasurement().getTimeMillis(),
                        message.getReportMeasurement().getWatts(),
                        message.getReportMeasurement().getIsUnconfirmed());
            case KIND_NOT_SET -> throw new InvalidInputException("operation kind is missing or unknown");
        };
    }

    private static Operation decodeAddMarket(OperationProto.AddMarket add) {
        return new Operation.AddMarket(
                NetworkCodec.decode(add.getNode()), add.getAncestorIdsList(), add.getChildIdsList());
    }

    private static OperationProto.ChangeDevice encodeChangeDevice(Operation.ChangeDevice change) {
        OperationProto.ChangeDevice.Builder message =
                OperationProto.ChangeDevice.newBuilder().setDeviceId(change.deviceId());
        Optional.ofNullable(change.maxImportWatts()).ifPresent(message::setMaxImportWatts);
        Optional.ofNullable(change.maxExportWatts()).ifPresent(message::setMaxExportWatts);
        Optional.ofNullable(change.minPowerWatts()).ifPresent(message::setMinPowerWatts);
        Optional.ofNullable(change.aggregatorId()).ifPresent(message::setAggregatorId);
        return message.build();
    }

    private static Operation decodeChangeDevice(String marketId, OperationProto.ChangeDevice change) {
        return new Operation.ChangeDevice(
                marketId,
                change.getDeviceId(),
                change.hasMaxImportWatts() ? change.getMaxImportWatts() : null,
                change.hasMaxExportWatts() ? change.getMaxExportWatts() : null,
                change.hasMinPowerWatts() ? change.getMinPowerWatts() : null,
                change.hasAggregatorId() ? change.getAggregatorId() : null);
    }

    private static Operation decodeSetRating(String marketId, OperationProto.SetRating rating) {
        return new Operation.SetRating(
                marketId,
                rating.hasImportLimitWatts() ? rating.getImportLimitWatts() : ScheduledLimit.UNCHANGED,
                rating.hasExportLimitWatts() ? rating.getExportLimitWatts() : ScheduledLimit.UNCHANGED,
                rating.hasMaxDeviceImportWatts() ? rating.getMaxDeviceImportWatts() : ScheduledLimit.UNCHANGED,
                rating.hasMaxDeviceExportWatts() ? rating.getMaxDeviceExportWatts() : ScheduledLimit.UNCHANGED);
    }

    private static Operation decodeSetLimit(String marketId, OperationProto.SetLimit limit) {
        return new Operation.SetLimit(
                marketId,
                limit.getStartMillis(),
                limit.getEndMillis(),
                limit.getImportLimitWatts(),
                limit.getExportLimitWatts(),
                new FileRow(limit.getFileHash(), limit.getRowNumber()));
    }

    private static OperationProto.SetBaseLoad encodeSetBaseLoad(Operation.SetBaseLoad forecast) {
        OperationProto.SetBaseLoad.Builder message = OperationProto.SetBaseLoad.newBuilder();
        setIfDifferent(forecast.issuedMillis(), Operation.Publication.UPLOAD_TIME, message::setIssuedMillis);
        List<BaseLoad> loads = forecast.loads();
        boolean isRun = loads.size() > 1
                && IntStream.range(1, loads.size())
                        .allMatch(index -> loads.get(index).startMillis()
                                == loads.get(index - 1).startMillis() + BaseLoad.PERIOD_MILLIS);
        if (!isRun) {
            return message.addAllLoads(Lists.map(loads, OperationCodec::encodeBaseLoad))
                    .build();
        }
        loads.forEach(load -> message.addRunWatts(load.watts()));
        return message.setRunStartMillis(loads.get(0).startMillis()).build();
    }

    private static Operation decodeSetBaseLoad(String marketId, OperationProto.SetBaseLoad forecast) {
        if (forecast.getLoadsCount() > 0 && forecast.getRunWattsCount() > 0) {
            throw new InvalidInputException("the base load of market '" + marketId + "' has both loads and run_watts");
        }
        List<BaseLoad> loads = forecast.getRunWattsCount() == 0
                ? Lists.map(forecast.getLoadsList(), OperationCodec::decodeBaseLoad)
                : IntStream.range(0, forecast.getRunWattsCount())
                        .mapToObj(index -> new BaseLoad(
                                forecast.getRunStartMillis() + index * BaseLoad.PERIOD_MILLIS,
                                forecast.getRunWatts(index)))
                        .toList();
        return new Operation.SetBaseLoad(
                marketId,
                loads,
                forecast.hasIssuedMillis() ? forecast.getIssuedMillis() : Operation.Publication.UPLOAD_TIME);
    }

    private static Operation decodePublishSupply(String marketId, OperationProto.PublishSupply supply) {
        return new Operation.PublishSupply(
                marketId,
                Lists.map(supply.getSlotsList(), OperationCodec::decodeSupply),
                supply.hasIssuedMillis() ? supply.getIssuedMillis() : Operation.Publication.UPLOAD_TIME);
    }

    private static OperationProto.AddLimit encodeAddLimit(Operation.AddLimit limit) {
        OperationProto.AddLimit.Builder message = OperationProto.AddLimit.newBuilder()
                .setLimitId(limit.limitId())
                .setStartMillis(limit.startMillis())
                .setAboveRating(limit.aboveRating())
                .setReplace(limit.replace());
        setIfDifferent(limit.endMillis(), InputBounds.MAX_TIME_MILLIS, message::setEndMillis);
        setIfDifferent(limit.importLimitWatts(), ScheduledLimit.UNCHANGED, message::setImportLimitWatts);
        setIfDifferent(limit.exportLimitWatts(), ScheduledLimit.UNCHANGED, message::setExportLimitWatts);
        return message.build();
    }

    private static Operation decodeAddLimit(String marketId, OperationProto.AddLimit limit) {
        return new Operation.AddLimit(
                marketId,
                limit.getLimitId(),
                limit.getStartMillis(),
                limit.hasEndMillis() ? limit.getEndMillis() : InputBounds.MAX_TIME_MILLIS,
                limit.hasImportLimitWatts() ? limit.getImportLimitWatts() : ScheduledLimit.UNCHANGED,
                limit.hasExportLimitWatts() ? limit.getExportLimitWatts() : ScheduledLimit.UNCHANGED,
                limit.getAboveRating(),
                limit.getReplace());
    }

    private static void setIfDifferent(long value, long defaultValue, LongConsumer setter) {
        if (value != defaultValue) {
            setter.accept(value);
        }
    }

    private static OperationProto.BaseLoad encodeBaseLoad(BaseLoad load) {
        return OperationProto.BaseLoad.newBuilder()
                .setStartMillis(load.startMillis())
                .setWatts(load.watts())
                .build();
    }

    private static BaseLoad decodeBaseLoad(OperationProto.BaseLoad load) {
        return new BaseLoad(load.getStartMillis(), load.getWatts());
    }

    public static OperationProto.SlotSupply encodeSupply(SlotSupply slot) {
        OperationProto.SlotSupply.Builder message =
                OperationProto.SlotSupply.newBuilder().setStartMillis(slot.startMillis());
        for (Tranche tranche : slot.tranches()) {
            message.addTranchesBuilder().setPrice(tranche.price()).setQuantityWatts(tranche.quantityWatts());
        }
        return message.build();
    }

    private static SlotSupply decodeSupply(OperationProto.SlotSupply slot) {
        return new SlotSupply(
                slot.getStartMillis(),
                Lists.map(
                        slot.getTranchesList(),
                        tranche -> new Tranche(tranche.getPrice(), tranche.getQuantityWatts())));
    }
}
