package org.gridmarket.simulation.fleet;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.view.Quote;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.device.DeviceModel;
import org.gridmarket.simulation.device.PriceOutlook;

/**
 * The device models of a live fleet. They plan in a fixed, shuffled round robin that takes {@link #PLAN_PERIOD_MILLIS}
 * of market time, so there is no timer per device. Events and quotes may arrive on any thread.
 */
final class DevicePopulation {
    private static final long PLAN_PERIOD_MILLIS = 300_000;
    private static final int MAX_PLANS_PER_CALL = 10_000;

    private record Member(DeviceModel model, String feederId) {}

    private final FleetConnection connection;
    private final long slotMillis;
    private final List<Member> members = new ArrayList<>();
    private final Map<String, DeviceModel> modelsByDeviceId = new Object2ObjectOpenHashMap<>();
    private final Map<String, PriceOutlook> pricesByFeederId = new ConcurrentHashMap<>();
    private int nextIndex;
    private double dueCount;
    private long scheduledUntilMillis;

    DevicePopulation(FleetConnection connection, Scenario scenario, LiveFleetOptions options) {
        this.connection = connection;
        slotMillis = scenario.getParameters().getSlotMillis();
        scheduledUntilMillis = connection.pollClock();
        scenario.forEachDevice(device -> {
            if (connection.ownsMarket(device.feederId())
                    && options.deviceFilter().test(device)) {
                DeviceModel model = DeviceModel.create(device, options.seed(), scheduledUntilMillis);
                members.add(new Member(
                        model, scenario.getNetwork().getNode(device.feederId()).id()));
                modelsByDeviceId.put(device.id(), model);
            }
        });
        Collections.shuffle(members, new Random(options.seed()));
    }

    void applyEvent(DeviceEvent event) {
        DeviceModel model = modelsByDeviceId.get(event.getDeviceId());
        if (model != null) {
            model.applyEvent(event);
        }
    }

    void applyQuote(Quote quote) {
        pricesByFeederId.put(quote.marketId(), new PriceOutlook(quote.slots(), slotMillis));
    }

    /** Puts every device in a herd until {@code endMillis}, and makes all of them due at once. */
    void startHerd(long endMillis) {
        members.forEach(member -> member.model().joinHerd(endMillis));
        dueCount = members.size();
    }

    /** Lets the devices that are due plan, and sends their commands. A fleet that lags skips rounds. */
    void sendDueCommands(long nowMillis) throws InterruptedException {
        if (nowMillis > scheduledUntilMillis) {
            double roundCount = (double) (nowMillis - scheduledUntilMillis) / PLAN_PERIOD_MILLIS;
            dueCount = Math.min(members.size(), dueCount + roundCount * members.size());
            scheduledUntilMillis = nowMillis;
        }
        for (int count = 0; count < MAX_PLANS_PER_CALL && dueCount >= 1; count++) {
            sendCommand(members.get(nextIndex), nowMillis);
            nextIndex = (nextIndex + 1) % members.size();
            dueCount--;
        }
    }

    private void sendCommand(Member member, long nowMillis) throws InterruptedException {
        PriceOutlook prices = pricesByFeederId.get(member.feederId());
        OrderRow command = prices == null ? null : member.model().planCommand(nowMillis, prices);
        if (command != null) {
            connection.sendCommand(command, member.feederId(), result -> handleResult(member.model(), command, result));
        }
    }

    /** A decision needs no handling here: it reaches the model as an event. */
    private static void handleResult(DeviceModel model, OrderRow command, CommandResult result) {
        if (result instanceof CommandResult.Failed failed) {
            ClientException.Kind kind = failed.exception().getKind();
            if (kind != ClientException.Kind.UNAVAILABLE && kind != ClientException.Kind.OVERLOADED) {
                throw failed.exception();
            }
            model.abandonCommand();
        } else if (!(result instanceof CommandResult.Decided)) {
            throw new InvalidInputException("device '" + command.deviceId() + "': the cluster answered " + result);
        }
    }
}
