package org.gridmarket.simulation.bench;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;

/**
 * Generates one client's commands: 15% places, 75% amendments and 10% cancels, from devices drawn by traffic weight. The
 * commands depend only on the seed, never on answers. It is not thread-safe.
 *
 * <p>Cancels withdraw main orders and two thirds of the places restore them, so the book stays full. The other places
 * add small top-up orders, so that demand hardly grows. When devices run out of room for top-ups, such a place becomes a
 * cancel or a restoration.
 */
final class CommandMix {
    private static final double AMEND_SHARE = 0.75;
    private static final double CANCEL_SHARE = 0.10;

    /** The share of the devices whose main order is withdrawn at any time. */
    private static final double WITHDRAWN_SHARE = 0.01;

    private static final int MAX_TOP_UPS = 8;
    private static final int MAX_DRAW_ATTEMPTS = 4;
    private static final int DRAW_TABLE_ENTRIES_PER_DEVICE = 4;

    /** An amendment moves the energy to another of these levels, which are 10% of the nominal energy apart. */
    private static final int ENERGY_LEVEL_COUNT = 9;

    private static final int MAX_DEADLINE_SHIFT_MINUTES = 30;

    /** The window that a price herd gives a buy, before the deadline's random shift, ends before the price rise. */
    private static final long EARLY_DEADLINE_MILLIS =
            OperatorScript.PRICE_RISE_START_MILLIS - TimeUnit.MINUTES.toMillis(MAX_DEADLINE_SHIFT_MINUTES);

    private static final long MIN_LATE_DEADLINE_MILLIS =
            OperatorScript.PRICE_RISE_START_MILLIS + TimeUnit.HOURS.toMillis(4);

    /** An order's window: the device's own, or only the time before or after the price rise. */
    private enum Window {
        NOMINAL,
        EARLY,
        LATE
    }

    /** A command with the feeder that routes it. */
    record RoutedCommand(Command command, String feederId) {}

    private static final class DeviceState {
        final String id;
        final String feederId;
        final OrderTerms nominal;
        long lastSequence;

        /** The sequence of the command that placed the main order, or 0 while it is withdrawn. */
        long mainOrderSequence;

        Window window = Window.NOMINAL;
        int energyLevel;
        int topUpCount;

        DeviceState(DeviceProfile profile) {
            id = profile.device().id();
            feederId = profile.device().feederId();
            nominal = profile.terms();
        }
    }

    private final SplittableRandom random;
    private final DeviceState[] devices;

    /** Holds each device in proportion to its traffic weight. */
    private final DeviceState[] drawTable;

    private final Queue<DeviceState> withdrawn;
    private int nextHerdIndex;

    CommandMix(List<DeviceProfile> profiles, long seed) {
        random = new SplittableRandom(seed);
        devices = profiles.stream().map(DeviceState::new).toArray(DeviceState[]::new);
        for (DeviceState device : devices) {
            device.energyLevel = random.nextInt(ENERGY_LEVEL_COUNT);
        }
        drawTable = buildDrawTable(profiles, devices);
        Collections.shuffle(Arrays.asList(devices), new Random(seed));
        withdrawn = new ArrayDeque<>(Arrays.asList(devices));
    }

    /** Returns how many devices lack their main order. At first all do. */
    int countMissingOrders() {
        return withdrawn.size();
    }

    RoutedCommand placeMainOrder() {
        DeviceState device = withdrawn.remove();
        device.mainOrderSequence = device.lastSequence + 1;
        return createCommand(device, Action.PLACE, device.mainOrderSequence, varyMainOrder(device));
    }

    RoutedCommand drawCommand() {
        double choice = random.nextDouble();
        boolean restores = choice >= AMEND_SHARE + CANCEL_SHARE && withdrawn.size() > WITHDRAWN_SHARE * devices.length;
        if (restores || withdrawn.size() == devices.length) {
            return placeMainOrder();
        }
        DeviceState device = drawDeviceWithMainOrder();
        if (choice < AMEND_SHARE) {
            return createCommand(device, Action.AMEND, device.mainOrderSequence, varyMainOrder(device));
        }
        if (choice >= AMEND_SHARE + CANCEL_SHARE) {
            DeviceState owner = device.topUpCount < MAX_TOP_UPS ? device : devices[random.nextInt(devices.length)];
            if (owner.topUpCount < MAX_TOP_UPS) {
                owner.topUpCount++;
                return createCommand(
                        owner, Action.PLACE, owner.lastSequence + 1, drawTerms(owner, random.nextInt(100, 500)));
            }
        }
        RoutedCommand cancel = createCommand(device, Action.CANCEL, device.mainOrderSequence, null);
        device.mainOrderSequence = 0;
        withdrawn.add(device);
        return cancel;
    }

    /**
     * Amends the next device's main order in response to the price rise: a buy moves before it, and a sell into it. The
     * devices take turns. An order whose turn comes again moves to the other side, so that its fills never fit its new window.
     */
    RoutedCommand moveNextWindow() {
        if (withdrawn.size() == devices.length) {
            return placeMainOrder();
        }
        DeviceState device;
        do {
            device = devices[nextHerdIndex];
            nextHerdIndex = (nextHerdIndex + 1) % devices.length;
        } while (device.mainOrderSequence == 0);
        boolean movesEarly =
                device.window == Window.NOMINAL ? device.nominal.side() == Side.BUY : device.window == Window.LATE;
        device.window = movesEarly ? Window.EARLY : Window.LATE;
        return createCommand(device, Action.AMEND, device.mainOrderSequence, varyMainOrder(device));
    }

    private DeviceState drawDeviceWithMainOrder() {
        for (int attempt = 0; ; attempt++) {
            DeviceState[] candidates = attempt < MAX_DRAW_ATTEMPTS ? drawTable : devices;
            DeviceState device = candidates[random.nextInt(candidates.length)];
            if (device.mainOrderSequence != 0) {
                return device;
            }
        }
    }

    private OrderTerms varyMainOrder(DeviceState device) {
        device.energyLevel = (device.energyLevel + random.nextInt(1, ENERGY_LEVEL_COUNT)) % ENERGY_LEVEL_COUNT;
        int tenths = 10 + device.energyLevel - ENERGY_LEVEL_COUNT / 2;
        return drawTerms(device, device.nominal.energyWh() * tenths / 10);
    }

    private OrderTerms drawTerms(DeviceState device, long energyWh) {
        OrderTerms nominal = device.nominal;
        long shiftMillis =
                TimeUnit.MINUTES.toMillis(random.nextInt(-MAX_DEADLINE_SHIFT_MINUTES, MAX_DEADLINE_SHIFT_MINUTES + 1));
        long deadlineMillis = switch (device.window) {
            case NOMINAL -> nominal.deadlineMillis();
            case EARLY -> EARLY_DEADLINE_MILLIS;
            case LATE -> Math.max(nominal.deadlineMillis(), MIN_LATE_DEADLINE_MILLIS);
        };
        return new OrderTerms(
                nominal.side(),
                energyWh,
                device.window == Window.LATE ? OperatorScript.PRICE_RISE_START_MILLIS : nominal.earliestStartMillis(),
                deadlineMillis + shiftMillis,
                nominal.maxPowerWatts(),
                nominal.serviceLevel(),
                nominal.limitPrice());
    }

    private static RoutedCommand createCommand(
            DeviceState device, Action action, long orderSequence, @Nullable OrderTerms terms) {
        return new RoutedCommand(
                new Command(device.id, ++device.lastSequence, action, "o" + orderSequence, terms, Command.NO_QUOTE),
                device.feederId);
    }

    private static DeviceState[] buildDrawTable(List<DeviceProfile> profiles, DeviceState[] devices) {
        double totalWeight =
                profiles.stream().mapToDouble(DeviceProfile::trafficWeight).sum();
        double entriesPerWeight = DRAW_TABLE_ENTRIES_PER_DEVICE * devices.length / totalWeight;
        List<DeviceState> table = new ArrayList<>();
        double cumulativeWeight = 0;
        for (int index = 0; index < devices.length; index++) {
            cumulativeWeight += profiles.get(index).trafficWeight();
            while (table.size() < cumulativeWeight * entriesPerWeight) {
                table.add(devices[index]);
            }
        }
        return table.toArray(DeviceState[]::new);
    }
}
