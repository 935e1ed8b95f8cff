package org.gridmarket.faultcheck.workload;

import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.faultcheck.history.Slots;
import org.jspecify.annotations.Nullable;

/** Draws one device's commands. Its first command and its latest decided one are kept for repeats. */
final class DeviceScript {
    private static final long MINUTE_MILLIS = 60_000;
    private static final int MAX_PENDING_COMMANDS = 4;
    private static final long HERD_LEAD_MILLIS = 480 * MINUTE_MILLIS;
    private static final long SELLER_HERD_LEAD_MILLIS = 540 * MINUTE_MILLIS;
    private static final int HERD_ENERGY_WH = 3000;

    private final Device device;
    private final Set<ExtraWorkload> extraWorkloads;
    private long lastSequence;
    private @Nullable Command lastOrder;
    private int pendingCount;
    private @Nullable Command firstDecided;
    private @Nullable Command lastDecided;

    DeviceScript(Device device, Set<ExtraWorkload> extraWorkloads) {
        this.device = device;
        this.extraWorkloads = extraWorkloads;
    }

    String getFeederId() {
        return device.feederId();
    }

    synchronized boolean canSend() {
        return pendingCount < MAX_PENDING_COMMANDS;
    }

    /** Draws a place, an amendment or a cancel. A place names {@code quoteVersion}, which may be no quote. */
    synchronized Command drawCommand(long marketMillis, long quoteVersion, Random random) {
        pendingCount++;
        lastSequence++;
        Command previous = lastOrder;
        OrderTerms previousTerms = previous == null ? null : previous.terms();
        Command command;
        if (previous == null || previousTerms == null || previousTerms.deadlineMillis() < marketMillis) {
            Side side = device.maxExportWatts() > 0 && random.nextBoolean() ? Side.SELL : Side.BUY;
            // An order on a named quote must fill whole, which a large one rarely can.
            OrderTerms terms = drawTerms(side, marketMillis, quoteVersion == Command.NO_QUOTE ? 20_000 : 500, random);
            command = new Command(device.id(), lastSequence, Action.PLACE, "o" + lastSequence, terms, quoteVersion);
        } else {
            OrderTerms terms =
                    random.nextInt(7) == 0 ? null : drawTerms(previousTerms.side(), marketMillis, 20_000, random);
            command = new Command(
                    device.id(),
                    lastSequence,
                    terms == null ? Action.CANCEL : Action.AMEND,
                    previous.orderId(),
                    terms,
                    Command.NO_QUOTE);
        }
        lastOrder = command;
        return command;
    }

    private OrderTerms drawTerms(Side side, long marketMillis, int maxEnergyWh, Random random) {
        OrderTerms terms;
        int herdEnergyWh = Math.min(maxEnergyWh, HERD_ENERGY_WH);
        if (side == Side.SELL && drawSelection(ExtraWorkload.RELIEF, random)) {
            long leadMillis = random.nextBoolean() ? HERD_LEAD_MILLIS : random.nextInt(3) * Slots.LENGTH_MILLIS;
            int limitPrice = CheckScenario.MAX_SUPPLY_PRICE + random.nextInt(1, 20_000);
            terms = createSlotTerms(side, marketMillis + leadMillis, herdEnergyWh, limitPrice);
        } else if (side == Side.SELL && drawSelection(ExtraWorkload.SELLS, random)) {
            terms = createSlotTerms(
                    side, marketMillis + SELLER_HERD_LEAD_MILLIS, herdEnergyWh, OrderTerms.NO_LIMIT_PRICE);
        } else {
            terms = drawStandardTerms(side, marketMillis, maxEnergyWh, random);
        }
        return drawSelection(ExtraWorkload.FIXED_POWER, random) ? toFixedPower(terms) : terms;
    }

    /** Returns true for half of the calls if {@code workload} is enabled. Otherwise it draws no random number. */
    private boolean drawSelection(ExtraWorkload workload, Random random) {
        return extraWorkloads.contains(workload) && random.nextBoolean();
    }

    private static OrderTerms toFixedPower(OrderTerms terms) {
        return new OrderTerms(
                terms.side(),
                terms.energyWh(),
                terms.earliestStartMillis(),
                terms.deadlineMillis(),
                terms.maxPowerWatts(),
                terms.serviceLevel(),
                terms.limitPrice(),
                terms.maxPowerWatts());
    }

    private static OrderTerms drawStandardTerms(Side side, long marketMillis, int maxEnergyWh, Random random) {
        if (side == Side.BUY && random.nextInt(3) == 0) {
            return createHerdTerms(marketMillis, Math.min(maxEnergyWh, HERD_ENERGY_WH));
        }
        long startMillis = marketMillis + (random.nextBoolean() ? 0 : random.nextInt(120) * MINUTE_MILLIS);
        return new OrderTerms(
                side,
                random.nextInt(100, maxEnergyWh),
                startMillis,
                startMillis + random.nextInt(20, 180) * MINUTE_MILLIS,
                random.nextInt(2000, CheckScenario.DEVICE_WATTS),
                ServiceLevel.values()[random.nextInt(ServiceLevel.values().length)],
                random.nextInt(5) == 0 ? random.nextInt(20_000) : OrderTerms.NO_LIMIT_PRICE);
    }

    /**
     * Buys one distant slot, which had no demand before. A cut-off feeder then sells allowance that its parent believes to
     * be idle, so headroom that is granted twice becomes an overload.
     */
    private static OrderTerms createHerdTerms(long marketMillis, int energyWh) {
        return createSlotTerms(Side.BUY, marketMillis + HERD_LEAD_MILLIS, energyWh, OrderTerms.NO_LIMIT_PRICE);
    }

    /** Returns gold terms whose window is the slot of {@code instantMillis}. */
    private static OrderTerms createSlotTerms(Side side, long instantMillis, int energyWh, int limitPrice) {
        long startMillis = Slots.getStartMillis(instantMillis);
        return new OrderTerms(
                side,
                energyWh,
                startMillis,
                startMillis + Slots.LENGTH_MILLIS,
                CheckScenario.DEVICE_WATTS,
                ServiceLevel.GOLD,
                limitPrice);
    }

    synchronized void handleResult(Command command, CommandResult result) {
        pendingCount--;
        if (result instanceof CommandResult.Decided decided) {
            firstDecided = Objects.requireNonNullElse(firstDecided, command);
            lastDecided = command;
            if (decided.event().getType() == EventType.REFUSED && command.sequence() == lastSequence) {
                lastOrder = null;
            }
        }
    }

    synchronized @Nullable Command drawDecidedCommand(Random random) {
        return random.nextInt(20) == 0 ? firstDecided : lastDecided;
    }
}
