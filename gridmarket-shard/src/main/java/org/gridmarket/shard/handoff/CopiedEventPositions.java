package org.gridmarket.shard.handoff;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.v1.log.HandoffState;

/** The end of each device's chain of copied events, while the device's feeder is still on the source. */
final class CopiedEventPositions {
    private final Map<String, HandoffState.Chain> chainsByDeviceId = new LinkedHashMap<>();

    CopiedEventPositions(List<HandoffState.Chain> chains) {
        chains.forEach(chain -> chainsByDeviceId.put(chain.getDeviceId(), chain));
    }

    /**
     * Appends {@code event} unless it is a duplicate, which a source has if the feeder has been there before. If {@code
     * hasExpiredEvents}, a gap starts a new chain.
     */
    void appendEvent(byte[] event, boolean hasExpiredEvents, HandoffOutput output) {
        HandoffState.Chain chain = getChain(EventFields.readDeviceId(event, 0, event.length));
        long sequence = EventFields.readSequence(event, 0, event.length);
        boolean isNext = sequence == chain.getLastSequence() + 1;
        if (isNext || (hasExpiredEvents && sequence > chain.getLastSequence())) {
            long position = output.onCopiedEvent(isNext ? chain.getLastPosition() : DeviceEvent.NO_POSITION, event);
            chainsByDeviceId.put(
                    chain.getDeviceId(),
                    chain.toBuilder()
                            .setLastSequence(sequence)
                            .setLastPosition(position)
                            .build());
        }
    }

    /**
     * Returns the position of event {@code lastSequence}, which ends its chain. If that was not copied, it returns {@link
     * DeviceEvent#NO_POSITION} if {@code hasExpiredEvents}, and otherwise throws {@link InvalidInputException}.
     */
    long getLastPosition(String deviceId, long lastSequence, boolean hasExpiredEvents) {
        HandoffState.Chain chain = getChain(deviceId);
        if (hasExpiredEvents && chain.getLastSequence() < lastSequence) {
            return DeviceEvent.NO_POSITION;
        }
        if (chain.getLastSequence() != lastSequence) {
            throw new InvalidInputException("device '" + deviceId + "' has " + lastSequence + " events, but "
                    + chain.getLastSequence() + " were copied");
        }
        return chain.getLastPosition();
    }

    Collection<HandoffState.Chain> listChains() {
        return chainsByDeviceId.values();
    }

    private HandoffState.Chain getChain(String deviceId) {
        HandoffState.Chain chain = chainsByDeviceId.get(deviceId);
        return chain != null
                ? chain
                : HandoffState.Chain.newBuilder()
                        .setDeviceId(deviceId)
                        .setLastPosition(DeviceEvent.NO_POSITION)
                        .build();
    }
}
