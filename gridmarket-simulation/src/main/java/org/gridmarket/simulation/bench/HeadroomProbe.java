package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/**
 * Times the transfer of unused headroom between siblings. A new device orders its feeder's whole limit in the last open
 * slot, where nothing else trades. Whatever fills after the decision is allowance that the feeder did not hold.
 */
final class HeadroomProbe {
    private static final int MAX_ORDER_COUNT = 100;
    private static final long ORDER_INTERVAL_MILLIS = 130;

    /** An order is cancelled when this many intervals have passed. */
    private static final int LIFETIME_INTERVALS = 60;

    private static final int MEASURED_GAIN_PERCENT = 90;

    private record Trial(long sendNanos, NavigableMap<Long, Long> nanosByFilledWh) {}

    private final GridClient client;
    private final Period latencies = new Period();
    private final Map<String, Trial> trialsByDeviceId = new ConcurrentHashMap<>();

    HeadroomProbe(GridClient client) {
        this.client = client;
    }

    /** Returns the times from sending an order until it has 90% of its later fills, for the orders that have any. */
    Period measureLatencies(List<NetworkNode> feeders) throws InterruptedException {
        List<NetworkNode> shuffledFeeders = new ArrayList<>(feeders);
        Collections.shuffle(shuffledFeeders);
        List<Device> devices = shuffledFeeders.stream()
                .limit(MAX_ORDER_COUNT)
                .map(HeadroomProbe::createDevice)
                .toList();
        Futures.await(client.getOperations()
                .applyAll(devices.stream()
                        .map(device -> new Operation.EnrolDevices(device.feederId(), List.of(device)))
                        .toList()));
        EventSubscription events = client.subscribeEvents(
                EventSelection.fromPositions(Probes.getEndPositions(client)), (shardId, event) -> acceptEvent(event));
        try (events) {
            for (int index = 0; index < devices.size() + LIFETIME_INTERVALS; index++) {
                if (index < devices.size()) {
                    placeOrder(devices.get(index));
                }
                if (index >= LIFETIME_INTERVALS) {
                    Device device = devices.get(index - LIFETIME_INTERVALS);
                    submitCommand(CommandRequest.cancel(device.id(), device.id()), device);
                }
                Thread.sleep(ORDER_INTERVAL_MILLIS);
            }
        }
        trialsByDeviceId.values().stream()
                .filter(trial -> trial.nanosByFilledWh().size() > 1)
                .forEach(this::recordLatency);
        return latencies;
    }

    private static Device createDevice(NetworkNode feeder) {
        String id = "probe-" + UUID.randomUUID();
        return new Device(
                id,
                id,
                feeder.id(),
                DeviceKind.BATTERY,
                Math.min(feeder.importLimitWatts(), InputBounds.MAX_DEVICE_WATTS),
                0);
    }

    private void placeOrder(Device device) {
        long startMillis = Probes.getLastSlot(client, device.feederId()).startMillis();
        long slotMillis = Futures.await(client.getQueries().getParameters()).getSlotMillis();
        long energyWh = Units.computeEnergyWh(device.maxImportWatts(), slotMillis / 1000);
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                energyWh,
                startMillis,
                startMillis + slotMillis,
                device.maxImportWatts(),
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        trialsByDeviceId.put(device.id(), new Trial(System.nanoTime(), new ConcurrentSkipListMap<>()));
        submitCommand(CommandRequest.place(device.id(), device.id(), terms), device);
    }

    private void submitCommand(CommandRequest request, Device device) {
        if (!(Futures.await(client.submitNext(request, device.feederId())) instanceof CommandResult.Decided)) {
            latencies.failures++;
        }
    }

    private void acceptEvent(DeviceEvent event) {
        Trial trial = trialsByDeviceId.get(event.getDeviceId());
        if (trial != null && (event.getType() == EventType.ACCEPTED || event.getType() == EventType.FILLED)) {
            trial.nanosByFilledWh().putIfAbsent(event.getFilledWh(), System.nanoTime());
        }
    }

    private void recordLatency(Trial trial) {
        NavigableMap<Long, Long> nanosByFilledWh = trial.nanosByFilledWh();
        long gainWh = nanosByFilledWh.lastKey() - nanosByFilledWh.firstKey();
        long thresholdWh = nanosByFilledWh.firstKey() + gainWh * MEASURED_GAIN_PERCENT / 100;
        latencies.recordLatency(nanosByFilledWh.higherEntry(thresholdWh).getValue() - trial.sendNanos());
    }
}
