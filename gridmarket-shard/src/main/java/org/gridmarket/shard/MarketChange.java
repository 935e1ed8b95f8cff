package org.gridmarket.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeKind;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.SettingQueries;
import org.gridmarket.core.market.SettingValues;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.change.ChangeRecords;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;
import org.jspecify.annotations.Nullable;

/** An operation that overwrites a setting of a market, with the header of its call. */
public final class MarketChange {
    private static final int MAX_PERIOD_SUBJECT_COUNT = 16;

    private final Operation.OnMarket operation;
    private final ChangeHeader header;
    private final ShardQueries queries;
    private final SettingQueries settings;
    private final ChangeRecord.Action action;
    private final ChangeKind kind;
    private final Change change;

    private MarketChange(
            Operation.OnMarket operation,
            ChangeRecord.Action action,
            ByteString bytes,
            ChangeHeader header,
            ShardQueries queries) {
        this.queries = queries;
        settings = queries.getSettings(operation.marketId());
        this.operation = applyHeader(operation, header, settings);
        this.header = header;
        this.action = action;
        kind = getKind(action);
        long callId = ChangeHeaders.computeCallId(header.getCaller(), header.getIdempotencyKey());
        long fingerprint = OutputCollector.hashBytes(bytes.asReadOnlyByteBuffer());
        change = new Change(kind, listSubjects(operation, settings), callId, header.getIndex(), fingerprint)
                .withOrigin(header.getRequiredOwner(), ChangeHeaders.hasInternalKey(header));
    }

    /** Returns {@code operation} with the values of its header that the market and its history need. */
    private static Operation.OnMarket applyHeader(
            Operation.OnMarket operation, ChangeHeader header, SettingQueries settings) {
        if (operation instanceof Operation.RemoveDevices removal) {
            return new Operation.RemoveDevices(
                    removal.marketId(),
                    removal.deviceIds(),
                    !header.getRequiredOwner().isEmpty());
        }
        return operation instanceof Operation.Publication publication
                        && publication.issuedMillis() == Operation.Publication.UPLOAD_TIME
                ? publication.withIssueTime(
                        header.hasUploadMillis() ? header.getUploadMillis() : settings.getUploadMillis())
                : operation;
    }

    private static ChangeKind getKind(ChangeRecord.Action action) {
        return switch (action) {
            case ADD_LIMIT, REMOVE_LIMIT -> ChangeKind.LIMIT;
            case SET_MARGIN -> ChangeKind.MARGIN;
            case END_METERING -> ChangeKind.METERING;
            case BEGIN_SWITCH, CONFIRM_SWITCH, ABANDON_SWITCH -> ChangeKind.SWITCH;
            case SET_RATING, RETIRE_MARKET -> ChangeKind.RATING;
            case SET_BASE_LOAD -> ChangeKind.BASE_LOAD;
            case PUBLISH_SUPPLY -> ChangeKind.SUPPLY;
            default -> ChangeKind.DEVICE;
        };
    }

    /** A long publication, and an enrolment of the first load, count as changes of their whole kind, which saves memory. */
    private static List<String> listSubjects(Operation.OnMarket operation, SettingQueries settings) {
        if (operation instanceof Operation.Publication publication) {
            List<Long> startsMillis = publication.listStartsMillis();
            return startsMillis.size() > MAX_PERIOD_SUBJECT_COUNT
                    ? List.of()
                    : startsMillis.stream().map(String::valueOf).toList();
        }
        return settings.isOpen() ? SettingQueries.listDeviceIds(operation) : List.of();
    }

    /**
     * Returns null for an operation that only adds to the network or sets the parameters.
     *
     * @param bytes the encoding of {@code operation}, without a header
     */
    public static @Nullable MarketChange find(
            Operation operation, ByteString bytes, ChangeHeader header, ShardQueries queries) {
        ChangeRecord.Action action = findAction(operation);
        return action != null && operation instanceof Operation.OnMarket onMarket
                ? new MarketChange(onMarket, action, bytes, header, queries)
                : null;
    }

    private static ChangeRecord.@Nullable Action findAction(Operation operation) {
        if (operation instanceof Operation.NewLimit) {
            return ChangeRecord.Action.ADD_LIMIT;
        } else if (operation instanceof Operation.RemoveLimit) {
            return ChangeRecord.Action.REMOVE_LIMIT;
        } else if (operation instanceof Operation.EndMetering) {
            return ChangeRecord.Action.END_METERING;
        } else if (operation instanceof Operation.SetMargin) {
            return ChangeRecord.Action.SET_MARGIN;
        } else if (operation instanceof Operation.SetRating) {
            return ChangeRecord.Action.SET_RATING;
        } else if (operation instanceof Operation.RetireMarket) {
            return ChangeRecord.Action.RETIRE_MARKET;
        } else if (operation instanceof Operation.BeginSwitch) {
            return ChangeRecord.Action.BEGIN_SWITCH;
        } else if (operation instanceof Operation.ConfirmSwitch) {
            return ChangeRecord.Action.CONFIRM_SWITCH;
        } else if (operation instanceof Operation.AbandonSwitch) {
            return ChangeRecord.Action.ABANDON_SWITCH;
        } else if (operation instanceof Operation.SetBaseLoad) {
            return ChangeRecord.Action.SET_BASE_LOAD;
        } else if (operation instanceof Operation.PublishSupply) {
            return ChangeRecord.Action.PUBLISH_SUPPLY;
        } else if (operation instanceof Operation.EnrolDevices) {
            return ChangeRecord.Action.ENROL_DEVICES;
        } else if (operation instanceof Operation.ChangeDevice) {
            return ChangeRecord.Action.CHANGE_DEVICE;
        }
        return operation instanceof Operation.RemoveDevices ? ChangeRecord.Action.REMOVE_DEVICES : null;
    }

    /** Returns the result that {@link #execute} gave an earlier attempt of the call, or null if none has executed. */
    public @Nullable List<Long> findFirstResult() {
        ChangeLog.Entry execution = settings.getChangeLog().findExecution(change);
        return execution == null ? null : execution.getResult(change);
    }

    /** Returns whether the change must not execute, and then sets the reason in {@code result}. */
    boolean reportRefusal(ApplyOperationsResponse.Builder result) {
        boolean hasSeenVersion = header.hasSeenVersion() && !header.getIsVersionImplicit();
        String versionAdvice = " needs the version that the caller has seen: read the market, and send its"
                + " requestedVersion as If-Match (--if-match, seen_version)";
        Optional<String> denial = header.getRequiredOwner().isEmpty() ? Optional.empty() : findAggregatorDenial();
        Optional<ChangeKind> outdatedKind = findOutdatedKind();
        if (denial.isPresent()) {
            result.setForbidden(true).setError("token '" + header.getCaller() + "' " + denial.get());
        } else if (!settings.isOpen() && changesLoadedValue()) {
            result.setError("market '" + operation.marketId()
                    + "' has not opened; first repeat the interrupted 'cluster load' or 'add-market'");
        } else if (outdatedKind.isPresent()) {
            String subject =
                    "the " + outdatedKind.get().name().toLowerCase(Locale.ROOT).replace('_', ' ')
                            + " settings of market '" + operation.marketId() + "'";
            result.setSuperseded(true).setError(ChangeHeaders.describeConflict(header, subject, settings.getVersion()));
        } else if (operation instanceof Operation.RemoveLimit removal && !settings.hasLimit(removal.limitId())) {
            result.setNotFound(true).setError(removal.describeUnknownId());
        } else if (operation instanceof Operation.AddLimit limit && limit.replace() && !hasSeenVersion) {
            result.setError("replace can lift limits, so it" + versionAdvice + ", or remove limits by their ids");
        } else if (operation instanceof Operation.SetRating rating
                && rating.raisesRatingOf(settings.getNode())
                && !hasSeenVersion) {
            result.setError("a higher rating of market '" + rating.marketId() + "'" + versionAdvice);
        } else if (operation instanceof Operation.SetMargin margin
                && margin.marginWatts() < settings.getMarginWatts()
                && !hasSeenVersion) {
            result.setError("a margin below the present "
                    + Units.toKilo(settings.getMarginWatts()).toPlainString() + " kW of market '"
                    + margin.marketId() + "'" + versionAdvice);
        } else if (kind == ChangeKind.SWITCH && action != ChangeRecord.Action.BEGIN_SWITCH && !hasSeenVersion) {
            findOpenSwitchCaller()
                    .filter(caller -> !caller.equals(header.getCaller()))
                    .ifPresent(caller -> result.setError("token '" + caller + "' began the switch of feeder '"
                            + operation.marketId() + "', so ending it" + versionAdvice
                            + ", or name the new parent with --to"));
        }
        return !result.getError().isEmpty();
    }

    /** Until a market opens, a repeated load writes its node and its devices again. */
    private boolean changesLoadedValue() {
        return operation instanceof Operation.ChangeDevice
                || operation instanceof Operation.RemoveDevices
                || operation instanceof Operation.NetworkChange;
    }

    /** Returns a kind of setting that the change overrides, and that has changed since the caller's version. */
    private Optional<ChangeKind> findOutdatedKind() {
        boolean overridesRating = operation instanceof Operation.AddLimit limit && limit.aboveRating();
        return (overridesRating ? Stream.of(kind, ChangeKind.RATING) : Stream.of(kind))
                .filter(overridden -> header.hasSeenVersion() && isOutdated(change.withKind(overridden)))
                .findFirst();
    }

    /** Several programs, such as the partitions of a fleet, may send one publication or enrolment at the same time. */
    private boolean isOutdated(Change overriding) {
        ChangeLog log = settings.getChangeLog();
        boolean allowsEqualValues = operation instanceof Operation.EnrolDevices
                || (operation instanceof Operation.Publication && header.getIsVersionImplicit());
        return allowsEqualValues
                ? log.isOutdatedByOtherValues(overriding, header.getSeenVersion(), settings.getVersion())
                : log.isOutdated(overriding, header.getSeenVersion(), settings.getVersion());
    }

    private Optional<String> findAggregatorDenial() {
        return OwnerRights.findDenial(queries, operation, header.getRequiredOwner())
                .or(() -> operation instanceof Operation.EnrolDevices enrolment
                        ? settings.findRestrictedDevice(enrolment)
                                .map(deviceId -> "cannot restore device '" + deviceId
                                        + "': an operator removed or derated it, so an operator must enrol it")
                        : Optional.empty());
    }

    /** Returns the name of the token that began the feeder's switch, unless that has been confirmed or abandoned. */
    private Optional<String> findOpenSwitchCaller() {
        return Lists.reverse(settings.getChangeLog().listEntries()).stream()
                .map(ChangeRecords::decodeEntry)
                .filter(record -> getKind(record.getAction()) == ChangeKind.SWITCH
                        && !record.getOldValue().equals(record.getNewValue()))
                .findFirst()
                .filter(record -> record.getAction() == ChangeRecord.Action.BEGIN_SWITCH)
                .map(ChangeRecord::getCaller);
    }

    /**
     * Applies and records the part of the change that has anything to write.
     *
     * @return for a publication the starts of its outdated periods, and for an enrolment the number of its new devices
     */
    List<Long> execute(MarketShard markets, OutputCollector output) {
        settings.getChangeLog().checkKeyCount(change, markets.getQueries().getMarketMillis());
        List<Long> result = List.of();
        if (operation instanceof Operation.Publication publication) {
            result = settings.listOutdatedStarts(publication);
        } else if (operation instanceof Operation.EnrolDevices) {
            result = List.of(settings.countNewDevices(operation));
        }
        // Without a subject, the record would conflict with every change of a device.
        boolean hasNoDevice = kind == ChangeKind.DEVICE
                && SettingQueries.listDeviceIds(operation).isEmpty();
        Operation.OnMarket current = hasNoDevice ? null : settings.removeOutdatedValues(operation);
        if (current == null) {
            markets.recordKey(operation.marketId(), change, result);
        } else {
            applyAndRecord(current, markets, result);
            output.onOperation(current, encodeForHistory(current));
        }
        return result;
    }

    private void applyAndRecord(Operation.OnMarket current, MarketShard markets, List<Long> result) {
        Supplier<SettingValues> reader = settings.createValueReader(current);
        SettingValues oldValues = reader.get();
        long previousVersion = settings.getVersion();
        markets.apply(current);
        SettingValues newValues = reader.get();
        ChangeRecord.Builder record = ChangeRecord.newBuilder()
                .setMarketId(current.marketId())
                .setCaller(header.getCaller())
                .setReason(header.getReason())
                .setAction(action)
                .setOldValue(ChangeRecords.encodeValues(oldValues, newValues))
                .setNewValue(ChangeRecords.encodeValues(newValues, oldValues));
        if (current instanceof Operation.LimitChange limit) {
            record.setSubject(limit.limitId());
        } else if (current instanceof Operation.ChangeDevice device) {
            record.setSubject(device.deviceId());
        } else if (current instanceof Operation.Publication publication) {
            record.setIssuedMillis(Math.min(publication.issuedMillis(), settings.getUploadMillis()));
        }
        markets.recordChange(
                current.marketId(), change, previousVersion, record.build().toByteArray(), result);
    }

    private ByteString encodeForHistory(Operation.OnMarket current) {
        return OperationCodec.encode(current).toBuilder()
                .setHeader(
                        ChangeHeader.newBuilder().setCaller(header.getCaller()).setReason(header.getReason()))
                .build()
                .toByteString();
    }
}
