package org.gridmarket.simulation.bench;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.simulation.fleet.Partition;

/**
 * Coordinates the load machines through the cluster, so that they need no connection between them. Each has a device with a
 * rating of 0 W. A message is the id in a cancel of an unknown order, which the others read from that device's events. All
 * machines must call the same methods in the same order.
 */
final class PartitionChannel {
    static final String DEVICE_ID_PREFIX = "bench-partition-";

    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long TIMEOUT_MINUTES = 30;
    private static final String END_MESSAGE = "end";

    private final GridClient operator;
    private final Partition partition;
    private final String feederId;
    private final long[] readCounts;

    PartitionChannel(GridClient operator, Partition partition, String feederId) {
        this.operator = operator;
        this.partition = partition;
        this.feederId = feederId;
        readCounts = new long[partition.count()];
        List<Device> devices = IntStream.rangeClosed(1, partition.count())
                .mapToObj(PartitionChannel::formatDeviceId)
                .map(id -> new Device(id, id, feederId, DeviceKind.HOT_WATER, 0, 0))
                .toList();
        Futures.await(operator.getOperations().apply(new Operation.EnrolDevices(feederId, devices)));
    }

    /** Waits until every load machine has called this, and returns the market time at which the last did. */
    long awaitBarrier() throws InterruptedException {
        sendMessages(List.of());
        long lastMillis = 0;
        for (int number = 1; number <= partition.count(); number++) {
            lastMillis = Math.max(lastMillis, readMessage(number).getTimeMillis());
        }
        return lastMillis;
    }

    /** Returns the {@code positionsByShardId} of the first load machine on every machine. */
    Map<Integer, Long> broadcastPositions(Map<Integer, Long> positionsByShardId) throws InterruptedException {
        if (partition.number() == 1) {
            sendMessages(positionsByShardId.entrySet().stream()
                    .map(entry -> entry.getKey() + "=" + entry.getValue())
                    .toList());
        }
        Map<Integer, Long> received = new HashMap<>();
        for (String message = readMessage(1).getOrderId();
                !message.equals(END_MESSAGE);
                message = readMessage(1).getOrderId()) {
            String[] fields = message.split("=", 2);
            received.put(Integer.parseInt(fields[0]), Long.parseLong(fields[1]));
        }
        return received;
    }

    /** Sends {@code messages}, followed by {@link #END_MESSAGE}. */
    private void sendMessages(List<String> messages) {
        for (String message : Iterables.concat(messages, List.of(END_MESSAGE))) {
            CommandRequest request = CommandRequest.cancel(formatDeviceId(partition.number()), message);
            if (Futures.await(operator.submitNext(request, feederId)) instanceof CommandResult.Failed failed) {
                throw failed.exception();
            }
        }
    }

    private DecodedEvent readMessage(int partitionNumber) throws InterruptedException {
        long afterSequence = readCounts[partitionNumber - 1]++;
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(TIMEOUT_MINUTES);
        while (System.nanoTime() - deadlineNanos < 0) {
            List<DecodedEvent> events = Futures.await(
                            operator.getQueries().listDeviceEvents(formatDeviceId(partitionNumber), afterSequence, 1))
                    .events();
            if (!events.isEmpty()) {
                return events.get(0);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        throw new InvalidInputException("partition " + partitionNumber + " has not responded for " + TIMEOUT_MINUTES
                + " minutes; every partition needs a running load machine");
    }

    private static String formatDeviceId(int partitionNumber) {
        return DEVICE_ID_PREFIX + partitionNumber;
    }
}
