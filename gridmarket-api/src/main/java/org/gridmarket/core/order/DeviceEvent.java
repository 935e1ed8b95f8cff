package org.gridmarket.core.order;

import org.gridmarket.core.network.Device;
import org.jspecify.annotations.Nullable;

/**
 * One event of a device, with its schedule changes. The market reuses the instance, so a receiver copies what it needs
 * before it returns.
 *
 * <p>A change lies inside one slot, on whole seconds. Its power and energy are the signed change in the device's
 * import, and its amount is positive when the device pays.
 */
public interface DeviceEvent {
    /** The {@link #getPreviousPosition} of a device's first event. */
    long NO_POSITION = -1;

    String getDeviceId();

    String getFeederId();

    /** Returns the device's owner at the time of the event. */
    default String getAggregatorId() {
        return Device.NO_AGGREGATOR;
    }

    /** Returns the device's gapless event number; the first is 1. */
    long getSequence();

    /** Returns the history position that the receiver assigned to this device's previous event. */
    long getPreviousPosition();

    EventType getType();

    long getTimeMillis();

    /** Returns the command that this event decides, or null if the market caused the event. */
    @Nullable
    Command getCommand();

    String getOrderId();

    OrderStatus getStatus();

    @Nullable
    RefusalReason getRefusalReason();

    /** Returns the cause of a curtailment or an expiry. It is null for other events, and for those of releases before 0.3.0. */
    default @Nullable EventCause getCause() {
        return null;
    }

    /** Returns the order's firm energy after the event, delivered or not. */
    long getFilledWh();

    /** Returns the order's energy that waits in the queue. */
    long getQueuedWh();

    /** Returns the cancelled or amended energy that stays firm because others rely on it. It queues for release, and is at least 1 while any power does. */
    long getPendingReleaseWh();

    /** Returns, in a decision, the most that later events can charge the order for relief to which it had committed before the change. */
    default long getMaxLaterCharge() {
        return 0;
    }

    long getQuoteVersion();

    int getQuoteAgeMillis();

    int getChangeCount();

    FillKind getChangeKind(int index);

    long getChangeStartMillis(int index);

    long getChangeEndMillis(int index);

    int getChangePowerWatts(int index);

    int getChangeEnergyWh(int index);

    long getChangeAmount(int index);

    /** Returns the part of the amount that the feeder keeps because the change reverses a fill of the same home. */
    default long getChangeReleaseMargin(int index) {
        return 0;
    }
}
