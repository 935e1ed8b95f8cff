package org.gridmarket.simulation.device;

import java.util.SplittableRandom;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.scenario.OrderRow;
import org.jspecify.annotations.Nullable;

/**
 * A device with at most one open order and one undecided command. A subclass supplies the physics and the {@link
 * Demand}; this class keeps the order equal to that demand. Power follows the firm schedule whether or not the market
 * can be reached. The public methods are thread-safe.
 */
public abstract sealed class DeviceModel permits ElectricVehicle, HeatPump, HomeBattery, HotWaterTank {
    static final long HOUR_MILLIS = 3_600_000;
    static final long DAY_MILLIS = 24 * HOUR_MILLIS;

    /** Smaller demands, and smaller changes of an order, are not worth a command. */
    private static final int MIN_ENERGY_WH = 200;

    private static final int MIN_LIMIT_PRICE_CHANGE = 500;
    private static final long MIN_WINDOW_MILLIS = 300_000;

    final int maxImportWatts;
    final int maxExportWatts;
    private final String id;
    private final long seed;
    private final FirmSchedule schedule = new FirmSchedule();
    private long stateMillis;
    private long herdEndMillis;
    private String orderId = "";
    private @Nullable OrderTerms openTerms;
    private double importSincePlacementWh;
    private boolean awaitsDecision;

    DeviceModel(Device device, long fleetSeed, long startMillis) {
        id = device.id();
        seed = Hashing.combine(Hashing.hashText(id), fleetSeed);
        maxImportWatts = (int) device.maxImportWatts();
        maxExportWatts = (int) device.maxExportWatts();
        stateMillis = startMillis;
    }

    /** Returns a model whose size, habits and initial state depend only on the arguments. */
    public static DeviceModel create(Device device, long fleetSeed, long startMillis) {
        return switch (device.kind()) {
            case EV -> new ElectricVehicle(device, fleetSeed, startMillis);
            case HEAT_PUMP -> new HeatPump(device, fleetSeed, startMillis);
            case BATTERY -> new HomeBattery(device, fleetSeed, startMillis);
            case HOT_WATER -> new HotWaterTank(device, fleetSeed, startMillis);
        };
    }

    /** Advances the physical state over an interval of constant scheduled import. */
    abstract void integrate(long fromMillis, long toMillis, int importWatts);

    /** Returns the demand that follows from the state at {@code nowMillis}. */
    abstract Demand computeDemand(long nowMillis, PriceOutlook prices);

    /** Returns the charge in Wh of a vehicle or a battery, or the temperature in Celsius of a home or a tank. */
    abstract double getStoredLevel();

    /** Returns the next command, if one is needed. After it, the model sends none until its decision arrives. */
    public final synchronized @Nullable OrderRow planCommand(long nowMillis, PriceOutlook prices) {
        advanceTo(nowMillis);
        if (awaitsDecision) {
            return null;
        }
        OrderRow command = reconcileOrder(stateMillis, computeDemand(stateMillis, prices));
        awaitsDecision = command != null;
        return command;
    }

    /** Reports that the last command failed, so that no decision will arrive. */
    public final synchronized void abandonCommand() {
        awaitsDecision = false;
    }

    /** Makes the device store all it can by {@code endMillis}, at any price, as after a storm warning. */
    public final synchronized void joinHerd(long endMillis) {
        herdEndMillis = endMillis;
    }

    final boolean isInHerd(long nowMillis) {
        return nowMillis + MIN_WINDOW_MILLIS < herdEndMillis;
    }

    final long getHerdEndMillis() {
        return herdEndMillis;
    }

    /** Receives the device's next event. A change affects the physical state only from the time it is known. */
    public final synchronized void applyEvent(DeviceEvent event) {
        advanceTo(event.getTimeMillis());
        for (int index = 0; index < event.getChangeCount(); index++) {
            schedule.addChange(
                    event.getChangeStartMillis(index),
                    event.getChangeEndMillis(index),
                    event.getChangePowerWatts(index));
        }
        Command command = event.getCommand();
        if (command == null) {
            return;
        }
        awaitsDecision = false;
        if (event.getType() == EventType.ACCEPTED) {
            orderId = command.orderId();
            importSincePlacementWh = 0;
        }
        if (command.orderId().equals(orderId)) {
            if (event.getType() != EventType.REFUSED) {
                openTerms = command.terms();
            } else if (event.getRefusalReason() == RefusalReason.UNKNOWN_ORDER) {
                openTerms = null;
            }
        }
    }

    private void advanceTo(long nowMillis) {
        while (stateMillis < nowMillis) {
            int importWatts = schedule.advanceTo(stateMillis);
            long toMillis = Math.min(nowMillis, schedule.getNextStepMillis());
            integrate(stateMillis, toMillis, importWatts);
            importSincePlacementWh += importWatts * toHours(toMillis - stateMillis);
            stateMillis = toMillis;
        }
    }

    private @Nullable OrderRow reconcileOrder(long nowMillis, Demand demand) {
        OrderTerms open = findOpenTerms(nowMillis);
        int ratingWatts = demand.side() == Side.BUY ? maxImportWatts : maxExportWatts;
        boolean hasDemand = demand.remainingWh() >= MIN_ENERGY_WH
                && ratingWatts > 0
                && demand.deadlineMillis() > nowMillis + MIN_WINDOW_MILLIS;
        if (open == null) {
            String newOrderId = Long.toString(nowMillis, Character.MAX_RADIX);
            return hasDemand
                    ? new OrderRow(
                            nowMillis, Action.PLACE, id, newOrderId, buildTerms(demand, 0, nowMillis, ratingWatts))
                    : null;
        }
        if (open.deadlineMillis() <= nowMillis + MIN_WINDOW_MILLIS) {
            return null;
        }
        double deliveredWh = Math.abs(importSincePlacementWh);
        if (!hasDemand || demand.side() != open.side()) {
            // An order that is all but delivered is left to finish, unless it is in the way of the other side.
            boolean mustCancel = hasDemand || open.energyWh() - deliveredWh >= 2 * MIN_ENERGY_WH;
            return mustCancel ? new OrderRow(nowMillis, Action.CANCEL, id, orderId, null) : null;
        }
        OrderTerms terms = buildTerms(demand, deliveredWh, open.earliestStartMillis(), ratingWatts);
        return differsEnough(open, terms) ? new OrderRow(nowMillis, Action.AMEND, id, orderId, terms) : null;
    }

    private OrderTerms buildTerms(Demand demand, double deliveredWh, long startMillis, int ratingWatts) {
        long energyWh = Math.min(InputBounds.MAX_ORDER_WH, Math.round(deliveredWh + demand.remainingWh()));
        double draw = drawUniform(Variate.SERVICE_LEVEL, 0, 0, 1);
        ServiceLevel level = draw < 0.2 ? ServiceLevel.GOLD : draw < 0.7 ? ServiceLevel.SILVER : ServiceLevel.BRONZE;
        return new OrderTerms(
                demand.side(),
                energyWh,
                Math.min(startMillis, stateMillis),
                demand.deadlineMillis(),
                ratingWatts,
                level,
                demand.limitPrice());
    }

    private static boolean differsEnough(OrderTerms open, OrderTerms terms) {
        return terms.deadlineMillis() != open.deadlineMillis()
                || Math.abs(terms.energyWh() - open.energyWh()) >= Math.max(MIN_ENERGY_WH, open.energyWh() / 10)
                || Math.abs((long) terms.limitPrice() - open.limitPrice()) >= MIN_LIMIT_PRICE_CHANGE;
    }

    final boolean hasOpenOrder(long nowMillis, Side side) {
        OrderTerms open = findOpenTerms(nowMillis);
        return open != null && open.side() == side;
    }

    private @Nullable OrderTerms findOpenTerms(long nowMillis) {
        return openTerms != null && openTerms.deadlineMillis() > nowMillis ? openTerms : null;
    }

    /** Returns the open order's deadline, or else the half hour that ends a new window of about {@code windowMillis}. */
    final long getWindowEndMillis(long nowMillis, long windowMillis) {
        OrderTerms open = findOpenTerms(nowMillis);
        return open != null ? open.deadlineMillis() : nowMillis + windowMillis - nowMillis % (HOUR_MILLIS / 2);
    }

    /** Returns this device's value of {@code variate} on {@code day}. It is recomputed, so it takes no memory. */
    final double drawUniform(Variate variate, long day, double minimum, double maximum) {
        return new SplittableRandom(Hashing.combine(Hashing.combine(seed, variate.ordinal()), day))
                .nextDouble(minimum, maximum);
    }

    /** Returns the time of a daily habit: a fixed UTC hour in the range, moved by up to half an hour each day. */
    final long drawHabitMillis(Variate variate, long day, double earliestHour, double latestHour) {
        double hour = drawUniform(variate, 0, earliestHour, latestHour) + drawUniform(variate, day, -0.5, 0.5);
        return day * DAY_MILLIS + Math.round(hour * 60) * 60_000;
    }

    static double toHours(long millis) {
        return (double) millis / HOUR_MILLIS;
    }

    static int toLimitPrice(double price) {
        return (int) Math.max(-InputBounds.MAX_PRICE, Math.min(InputBounds.MAX_PRICE, price));
    }
}
