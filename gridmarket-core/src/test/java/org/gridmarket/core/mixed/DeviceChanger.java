package org.gridmarket.core.mixed;

import java.util.List;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.simulation.RandomChoices;

/** Changes the ratings, minimum powers and owners of devices, in the grid and in the ledger. */
record DeviceChanger(RandomChoices random, TestGrid grid, GridLedger ledger, Findings findings) {
    void changeDevice() {
        Device device = random.chooseElement(List.copyOf(ledger.devicesById.values()));
        Operation.ChangeDevice change = new Operation.ChangeDevice(
                device.feederId(),
                device.id(),
                drawWatts(0, 1500, 3000, 7000, 20_000),
                drawWatts(0, 1500, 3000, 5000, 20_000),
                random.drawChance(30) ? drawWatts(0, 1380, 3000) : null,
                random.drawChance(25) ? random.chooseElement(List.of(Device.NO_AGGREGATOR, "first", "second")) : null);
        findings.trace(change::toString);
        Device changed = change.applyTo(device);
        ledger.devicesById.put(device.id(), changed);
        for (OrderLedger order : ledger.ordersById.values()) {
            if (order.device.equals(device)) {
                changeOrder(order, changed);
            }
        }
        grid.apply(change);
        findings.addCount("changes of a device");
    }

    /** Only a change that restricts the order permits its release, and curtailments in the slots in which it has a fill. */
    private void changeOrder(OrderLedger order, Device changed) {
        long oldRatingWatts = order.getRatingWatts();
        long oldMinWatts = order.getMinWatts();
        boolean hasNewOwner = !changed.aggregatorId().equals(order.device.aggregatorId());
        order.device = changed;
        order.cancelled |= order.getRatingWatts() == 0 || hasNewOwner;
        if (hasNewOwner || order.getRatingWatts() < oldRatingWatts || order.getMinWatts() > oldMinWatts) {
            order.changed = true;
            order.isRestricted = true;
            for (int slot = 0; slot < Slots.COUNT; slot++) {
                ledger.slots.get(slot).markDerated(order.summarizePower(slot, 0).getMax() > 0);
            }
        }
    }

    private Long drawWatts(int... choices) {
        return random.drawChance(60) ? Long.valueOf(random.chooseInt(choices)) : null;
    }
}
