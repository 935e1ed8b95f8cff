package org.gridmarket.gateway.api;

import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.gateway.http.Field;
import org.jspecify.annotations.Nullable;

/** Converts request bodies, in kW, kWh and pounds per MWh, to core types. */
final class RequestBodies {
    private RequestBodies() {}

    /**
     * Reads a command. A cancel ignores order terms.
     *
     * @param amendmentSide the side of an amendment that names none
     */
    static Command readCommand(String deviceId, Field body, Side amendmentSide) {
        body.asObject(
                "sequence",
                "action",
                "orderId",
                "side",
                "energyKwh",
                "earliestStart",
                "deadline",
                "maxPowerKw",
                "minPowerKw",
                "serviceLevel",
                "limitPricePerMwh",
                "quoteVersion");
        long sequence = body.get("sequence").asLong(1, Long.MAX_VALUE);
        Action action = body.get("action").asEnum(Action.class);
        String orderId = body.get("orderId").asId();
        if (action == Action.CANCEL) {
            return new Command(deviceId, sequence, action, orderId, null, Command.NO_QUOTE);
        }
        Field sideField = body.get("side");
        Side side = action == Action.AMEND && !sideField.isPresent() ? amendmentSide : sideField.asEnum(Side.class);
        long quoteVersion = body.get("quoteVersion").asLongOrElse(1, Long.MAX_VALUE, Command.NO_QUOTE);
        return new Command(deviceId, sequence, action, orderId, readTerms(body, side), quoteVersion);
    }

    /** Reads a new limit. An absent start or end leaves that side of the interval open. */
    static Operation.AddLimit readLimit(String marketId, String limitId, Field body) {
        body.asObject("start", "end", "importLimitKw", "exportLimitKw", "aboveRating", "replace");
        long startMillis = body.get("start").asTimeMillisOrElse(0);
        long endMillis = body.get("end").asTimeMillisOrElse(InputBounds.MAX_TIME_MILLIS);
        long importWatts = readLimitWatts(body.get("importLimitKw"));
        long exportWatts = readLimitWatts(body.get("exportLimitKw"));
        if (importWatts == ScheduledLimit.UNCHANGED && exportWatts == ScheduledLimit.UNCHANGED) {
            throw body.get("importLimitKw").reject("expected it, exportLimitKw or both");
        }
        boolean aboveRating = readFlag(body.get("aboveRating"));
        boolean replace = readFlag(body.get("replace"));
        return body.get("end")
                .validate(() -> new Operation.AddLimit(
                        marketId, limitId, startMillis, endMillis, importWatts, exportWatts, aboveRating, replace));
    }

    static boolean readFlag(Field flag) {
        return flag.isPresent() && flag.asBoolean();
    }

    static long readLimitWatts(Field kilowatts) {
        if (kilowatts.hasText("normal")) {
            throw kilowatts.reject("a limit is removed by its id; list the market's limits, and send"
                    + " DELETE /v1/markets/{marketId}/limits/{limitId} (gridmarket limit MARKET --remove LIMIT_ID)");
        }
        return kilowatts.isPresent() ? readNodeWatts(kilowatts) : ScheduledLimit.UNCHANGED;
    }

    private static long readIssueTime(Field body) {
        return body.get("issuedAt").asTimeMillisOrElse(Operation.Publication.UPLOAD_TIME);
    }

    static Operation.SetMargin readMargin(String marketId, Field body) {
        return new Operation.SetMargin(
                marketId, readNodeWatts(body.asObject("marginKw").get("marginKw")));
    }

    static Operation.SetBaseLoad readBaseLoad(String marketId, Field body) {
        return new Operation.SetBaseLoad(
                marketId, readLoads(body.asObject("baseLoad", "issuedAt").get("baseLoad")), readIssueTime(body));
    }

    static List<BaseLoad> readLoads(Field list) {
        Set<Long> startsMillis = new HashSet<>();
        return list.asList(element -> {
            Field start = element.asObject("start", "loadKw").get("start");
            long watts = readWatts(element.get("loadKw"), -InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS);
            return start.validate(() -> new BaseLoad(readUniqueStart(start, startsMillis), watts));
        });
    }

    private static long readUniqueStart(Field start, Set<Long> earlierStartsMillis) {
        long startMillis = start.asTimeMillis();
        if (!earlierStartsMillis.add(startMillis)) {
            throw start.reject("an earlier element has the same start");
        }
        return startMillis;
    }

    static Operation.PublishSupply readSupply(String marketId, Field body) {
        Set<Long> startsMillis = new HashSet<>();
        return new Operation.PublishSupply(
                marketId,
                body.asObject("slots", "issuedAt").get("slots").asList(slot -> readSlotSupply(slot, startsMillis)),
                readIssueTime(body));
    }

    /** A device's {@code aggregatorId} defaults to {@code ownerId}. If {@code feederId} is null, each device names its feeder. */
    static List<Device> readEnrolment(@Nullable String feederId, String ownerId, Field body) {
        return body.asObject("devices")
                .get("devices")
                .asList(device -> feederId == null
                        ? readDevice(device.get("feederId").asId(), ownerId, device.omitMembers("feederId"))
                        : readDevice(feederId, ownerId, device));
    }

    /** Returns the change for a feeder id. An empty {@code aggregatorId} removes the owner. */
    static Function<String, Operation> readDeviceChange(String deviceId, Field body) {
        body.asObject("maxImportKw", "maxExportKw", "minPowerKw", "aggregatorId");
        if (body.listMemberNames().stream().noneMatch(name -> body.get(name).isPresent())) {
            throw body.reject("expected maxImportKw, maxExportKw, minPowerKw or aggregatorId");
        }
        Long importWatts = readOptionalWatts(body.get("maxImportKw"));
        Long exportWatts = readOptionalWatts(body.get("maxExportKw"));
        Long minWatts = readOptionalWatts(body.get("minPowerKw"));
        String aggregatorId = body.get("aggregatorId")
                .asOptional()
                .map(field -> field.hasText("") ? Device.NO_AGGREGATOR : field.asId())
                .orElse(null);
        return feederId ->
                new Operation.ChangeDevice(feederId, deviceId, importWatts, exportWatts, minWatts, aggregatorId);
    }

    private static @Nullable Long readOptionalWatts(Field kilowatts) {
        return kilowatts.isPresent() ? readWatts(kilowatts, 0, InputBounds.MAX_DEVICE_WATTS) : null;
    }

    static long readNodeWatts(Field kilowatts) {
        return readWatts(kilowatts, 0, InputBounds.MAX_NODE_WATTS);
    }

    private static OrderTerms readTerms(Field body, Side side) {
        Field energy = body.get("energyKwh");
        long energyWh = energy.validate(() -> InputBounds.checkEnergy("energy", Units.fromKilo(energy.asDecimal())));
        long startMillis = body.get("earliestStart").asTimeMillisOrElse(0);
        Field deadline = body.get("deadline");
        long deadlineMillis = deadline.asTimeMillis();
        long maxWatts = readWatts(body.get("maxPowerKw"), 1, InputBounds.MAX_DEVICE_WATTS);
        Field minPower = body.get("minPowerKw");
        long minWatts = minPower.isPresent() ? readWatts(minPower, 0, maxWatts) : OrderTerms.DEVICE_MIN_POWER;
        ServiceLevel level = body.get("serviceLevel").asEnum(ServiceLevel.class);
        Field price = body.get("limitPricePerMwh");
        int limitPrice = price.isPresent()
                ? price.validate(() -> side.toLimitPrice(price.asDecimal()))
                : OrderTerms.NO_LIMIT_PRICE;
        return deadline.validate(() ->
                new OrderTerms(side, energyWh, startMillis, deadlineMillis, maxWatts, level, limitPrice, minWatts));
    }

    private static SlotSupply readSlotSupply(Field slot, Set<Long> earlierStartsMillis) {
        long startMillis = readUniqueStart(slot.asObject("start", "tranches").get("start"), earlierStartsMillis);
        Field tranches = slot.get("tranches");
        return tranches.validate(() -> new SlotSupply(startMillis, tranches.asList(RequestBodies::readTranche)));
    }

    private static Tranche readTranche(Field tranche) {
        Field price = tranche.asObject("pricePerMwh", "quantityKw").get("pricePerMwh");
        return new Tranche(
                price.validate(() -> Units.fromPoundsPerMwh(price.asDecimal(), RoundingMode.HALF_EVEN)),
                readNodeWatts(tranche.get("quantityKw")));
    }

    private static Device readDevice(String feederId, String ownerId, Field device) {
        device.asObject("deviceId", "homeId", "kind", "maxImportKw", "maxExportKw", "minPowerKw", "aggregatorId");
        DeviceKind kind = device.get("kind").asEnum(DeviceKind.class);
        Field minPower = device.get("minPowerKw");
        return new Device(
                device.get("deviceId").asId(),
                device.get("homeId").asId(),
                feederId,
                kind,
                readWatts(device.get("maxImportKw"), 0, InputBounds.MAX_DEVICE_WATTS),
                readWatts(device.get("maxExportKw"), 0, InputBounds.MAX_DEVICE_WATTS),
                minPower.isPresent()
                        ? readWatts(minPower, 0, InputBounds.MAX_DEVICE_WATTS)
                        : kind.getDefaultMinPowerWatts(),
                device.get("aggregatorId").asOptional().map(Field::asId).orElse(ownerId));
    }

    private static long readWatts(Field kilowatts, long minimumWatts, long maximumWatts) {
        return kilowatts.validate(() ->
                InputBounds.checkPower("power", Units.fromKilo(kilowatts.asDecimal()), minimumWatts, maximumWatts));
    }
}
