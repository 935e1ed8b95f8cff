package org.gridmarket.simulation.bench;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.DecodedEvent;

/**
 * Receives all clients' events through one subscription while the book is filled, which costs the nodes far less than one
 * subscription each. It withholds each shard's latest event, at whose position the clients' own subscriptions start.
 */
final class SetUpFeed {
    private final Map<Integer, ClientChecker> checkersByClientIndex;
    private final Map<Integer, DecodedEvent> latestEventsByShardId = new HashMap<>();
    private final EventSubscription subscription;
    private boolean stopped;

    SetUpFeed(GridClient operator, Map<Integer, ClientChecker> checkersByClientIndex) {
        this.checkersByClientIndex = checkersByClientIndex;
        subscription = operator.subscribeEvents(EventSelection.FROM_START, this::acceptEvent);
    }

    /** Ends the subscription, and returns the selection of exactly the events that no checker has received. */
    synchronized EventSelection stop() {
        stopped = true;
        subscription.close();
        return EventSelection.fromPositions(Maps.transformValues(latestEventsByShardId, DecodedEvent::getPosition));
    }

    private synchronized void acceptEvent(int shardId, DecodedEvent event) {
        DecodedEvent previous = stopped ? null : latestEventsByShardId.put(shardId, event);
        if (previous == null || previous.getDeviceId().startsWith(PartitionChannel.DEVICE_ID_PREFIX)) {
            return;
        }
        ClientChecker checker = checkersByClientIndex.get(DeviceOwners.parseClientIndex(previous.getDeviceId()));
        if (checker != null) {
            checker.acceptEvent(shardId, previous);
        }
    }
}
