package org.gridmarket.scenario.importer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.MergingCursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.TimelineEntry;
import org.gridmarket.scenario.generator.Home;
import org.gridmarket.scenario.generator.LoadShapes;

/**
 * A scenario with charging sessions added. Each owner becomes a home with a vehicle, and each session a buy order that
 * is placed at plug-in. An owner gets a further vehicle for a session that overlaps an earlier one.
 */
public final class SessionScenario implements Scenario {
    /**
     * How sessions become orders.
     *
     * @param chargerWatts the power of every charger that the log does not prove to be faster
     * @param seed selects the service levels, and the feeders in an existing network
     */
    public record Options(long chargerWatts, long seed) {
        public Options {
            InputBounds.checkPower("charger power", chargerWatts, 100, InputBounds.MAX_DEVICE_WATTS);
        }
    }

    private final Scenario base;
    private final Network network;
    private final Options options;
    private final Map<String, Device> devicesById = new LinkedHashMap<>();
    private final List<OrderRow> orders = new ArrayList<>();
    private final long firstPeriod;
    private final long lastPeriod;
    private final boolean keepsBaseDays;

    private SessionScenario(
            Scenario base, List<ChargingSession> sessions, Options options, UnaryOperator<String> feederSelector) {
        this.base = base;
        network = base.getNetwork().withoutDeviceBounds();
        this.options = options;
        Map<String, Long> busyUntilMillis = new HashMap<>();
        for (ChargingSession session : sessions.stream()
                .sorted(Comparator.comparingLong(ChargingSession::startMillis))
                .toList()) {
            String deviceId = session.ownerId();
            for (int number = 2; busyUntilMillis.getOrDefault(deviceId, 0L) > session.startMillis(); number++) {
                deviceId = session.ownerId() + "~" + number;
            }
            busyUntilMillis.put(deviceId, session.endMillis());
            addSession(session, deviceId, feederSelector.apply(session.ownerId()));
        }
        firstPeriod = orders.get(0).timeMillis() / BaseLoad.PERIOD_MILLIS;
        lastPeriod = Collections.max(busyUntilMillis.values()) / BaseLoad.PERIOD_MILLIS;
        base.forEachDevice(this::checkIdsAreFree);
        try (Cursor<OrderRow> baseOrders = base.openOrders(refusal -> {})) {
            keepsBaseDays = !base.getTimedOperations().isEmpty() || baseOrders.readNext() != null;
        }
    }

    /** Puts the sessions on a new network in which each limit is {@code capacityPercent} of the unmanaged peak. */
    public static Scenario createWithNetwork(List<ChargingSession> sessions, Options options, int capacityPercent) {
        InputBounds.checkRange("capacity percent", capacityPercent, 1, 1000);
        SessionNetwork network = new SessionNetwork(sessions, options.chargerWatts());
        return new SessionScenario(network.buildScenario(capacityPercent), sessions, options, network::getFeederId);
    }

    /** Spreads the owners evenly at random over the feeders of {@code base}, whose own rows are kept. */
    public static Scenario addToScenario(List<ChargingSession> sessions, Options options, Scenario base) {
        List<String> feederIds = base.getNetwork().getNodes().stream()
                .filter(node -> node.kind() == NodeKind.FEEDER)
                .map(NetworkNode::id)
                .toList();
        if (feederIds.isEmpty()) {
            throw new InvalidInputException("network.csv has no feeder");
        }
        return new SessionScenario(
                base,
                sessions,
                options,
                ownerId -> feederIds.get(
                        Math.floorMod(Hashing.combine(Hashing.hashText(ownerId), options.seed()), feederIds.size())));
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    /** Returns the base scenario's load, repeated daily to cover the sessions. Its own days stay only if anything happens on them. */
    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        List<BaseLoad> loads = base.getBaseLoad(nodeId);
        LongStream sessionStarts =
                LongStream.rangeClosed(firstPeriod, lastPeriod).map(period -> period * BaseLoad.PERIOD_MILLIS);
        return LoadShapes.repeatDaily(
                loads,
                LongStream.concat(
                                keepsBaseDays ? loads.stream().mapToLong(BaseLoad::startMillis) : LongStream.empty(),
                                sessionStarts)
                        .sorted()
                        .distinct());
    }

    @Override
    public MarketParameters getParameters() {
        return base.getParameters();
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return base.getMarginWatts(nodeId);
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        base.forEachDevice(action);
        devicesById.values().forEach(action);
    }

    @Override
    public List<TimedOperation> getTimedOperations() {
        return base.getTimedOperations();
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return new MergingCursor<>(List.of(base.openOrders(refusalHandler), Cursor.of(orders)), TimelineEntry.BY_TIME);
    }

    private void addSession(ChargingSession session, String deviceId, String feederId) {
        long powerWatts = session.computePowerWatts(options.chargerWatts());
        devicesById.merge(
                deviceId,
                new Device(deviceId, session.ownerId(), feederId, DeviceKind.EV, powerWatts, 0),
                (first, second) -> first.maxImportWatts() >= second.maxImportWatts() ? first : second);
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                session.energyWh(),
                session.startMillis(),
                session.endMillis(),
                powerWatts,
                Home.drawServiceLevel(options.seed(), session.ownerId()),
                OrderTerms.NO_LIMIT_PRICE);
        orders.add(new OrderRow(session.startMillis(), Action.PLACE, deviceId, "o" + (orders.size() + 1), terms));
    }

    /** An owner's first device has the id of the home, so one map holds both kinds of id. */
    private void checkIdsAreFree(Device existing) {
        for (String id : List.of(existing.id(), existing.homeId())) {
            if (devicesById.containsKey(id)) {
                throw new InvalidInputException("the id '" + id + "' is both in the charging log and in devices.csv");
            }
        }
    }
}
