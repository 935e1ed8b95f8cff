package org.gridmarket.faultcheck.workload;

import java.util.Objects;
import java.util.Random;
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
    private static final int HERD_ENERGY_WH = 3000;

    private final Device device;
    private long lastSequence;
    private @Nullable Command lastOrder;
    private int pendingCount;
    private @Nullable Command firstDecided;
    private @Nullable Command lastDecided;

    DeviceScript(Device device) {
        this.device = device;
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

    private static OrderTerms drawTerms(Side side, long marketMillis, int maxEnergyWh, Random random) {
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
        long startMillis = Slots.getStartMillis(marketMillis) + HERD_LEAD_MILLIS;
        return new OrderTerms(
                Side.BUY,
                energyWh,
                startMillis,
                startMillis + Slots.LENGTH_MILLIS,
                CheckScenario.DEVICE_WATTS,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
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
