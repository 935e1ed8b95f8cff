package org.gridmarket.faultcheck.history;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.view.DeviceDetail;

/** Checks that a snapshot of the live orders reflects exactly the delivered events before its cursor. */
final class OrderSnapshotCheck implements Consumer<Observation> {
    private final Findings findings;
    private final Map<String, DeviceRecord> devices = new HashMap<>();

    /** The events since the snapshot was requested, of which it reflects only some. */
    private final List<Observation.EventDelivered> concurrentEvents = new ArrayList<>();

    private boolean isRequested;

    private static final class DeviceRecord {
        final Map<String, Long> filledWhByOrderId = new HashMap<>();
        long lastEventSequence;
        long nextSequence = 1;
    }

    OrderSnapshotCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            if (isRequested) {
                concurrentEvents.add(delivered);
            } else {
                addEvent(delivered.event());
            }
        } else if (observation instanceof Observation.OrdersRequested) {
            isRequested = true;
        } else if (observation instanceof Observation.OrdersReceived received) {
            Map<Boolean, List<Observation.EventDelivered>> eventsByInclusion = concurrentEvents.stream()
                    .collect(Collectors.partitioningBy(
                            delivered -> delivered.event().getPosition()
                                    < received.positionsByShardId().getOrDefault(delivered.shardId(), 0L)));
            eventsByInclusion.getOrDefault(true, List.of()).forEach(delivered -> addEvent(delivered.event()));
            checkDevices(received.devices());
            eventsByInclusion.getOrDefault(false, List.of()).forEach(delivered -> addEvent(delivered.event()));
            concurrentEvents.clear();
            isRequested = false;
        }
    }

    private void addEvent(DeviceEvent event) {
        DeviceRecord device = devices.computeIfAbsent(event.getDeviceId(), id -> new DeviceRecord());
        device.lastEventSequence = event.getSequence();
        Command command = event.getCommand();
        if (command != null) {
            device.nextSequence = command.sequence() + 1;
        }
        if (event.getType() != EventType.REFUSED) {
            device.filledWhByOrderId.put(event.getOrderId(), event.getFilledWh());
        }
    }

    private void checkDevices(List<DeviceDetail> details) {
        Set<String> listedIds = new HashSet<>();
        for (DeviceDetail detail : details) {
            DeviceRecord device = devices.getOrDefault(detail.device().id(), new DeviceRecord());
            findings.checkThat(
                    Promise.ORDER_SNAPSHOT,
                    listedIds.add(detail.device().id())
                            && detail.lastEventSequence() == device.lastEventSequence
                            && detail.nextSequence() == device.nextSequence
                            && detail.orders().stream()
                                    .allMatch(order -> Objects.equals(
                                            device.filledWhByOrderId.get(order.orderId()), order.filledWh())),
                    () -> detail + " is repeated, or differs from the " + device.lastEventSequence
                            + " events before the cursor");
        }
        Set<String> missingIds = Sets.difference(devices.keySet(), listedIds);
        findings.checkThat(
                Promise.ORDER_SNAPSHOT, missingIds.isEmpty(), () -> "the snapshot lacks the devices " + missingIds);
    }
}
