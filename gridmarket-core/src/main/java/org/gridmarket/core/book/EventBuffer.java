package org.gridmarket.core.book;

import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.time.ShardClock;
import org.jspecify.annotations.Nullable;

/** The reusable {@link DeviceEvent}. It collects an order's schedule changes until {@link #emit}. */
final class EventBuffer implements DeviceEvent {
    private static final List<FillKind> KINDS = List.of(FillKind.values());

    private static final int KIND = 0;
    private static final int START_SECOND = 1;
    private static final int END_SECOND = 2;
    private static final int WATTS = 3;
    private static final int ENERGY_WH = 4;
    private static final int AMOUNT = 5;
    private static final int RELEASE_MARGIN = 6;
    private static final int STRIDE = 7;

    private final ShardClock clock;
    private long[] changes = new long[64 * STRIDE];
    private int changeCount;

    private String deviceId = "";
    private String feederId = "";
    private String aggregatorId = "";
    private String orderId = "";
    private long sequence;
    private long previousPosition;
    private EventType type = EventType.REFUSED;
    private @Nullable Command command;
    private OrderStatus status = OrderStatus.REFUSED;
    private @Nullable RefusalReason refusalReason;
    private @Nullable EventCause cause;
    private long filledWh;
    private long queuedWh;
    private long pendingReleaseWh;
    private long maxLaterCharge;

    EventBuffer(ShardClock clock) {
        this.clock = clock;
    }

    void addChange(
            FillKind kind,
            long startSecond,
            long endSecond,
            int importWatts,
            int importWh,
            long amount,
            long releaseMargin) {
        int offset = changeCount++ * STRIDE;
        if (offset == changes.length) {
            changes = Arrays.copyOf(changes, offset * 2);
        }
        changes[offset + KIND] = kind.ordinal();
        changes[offset + START_SECOND] = startSecond;
        changes[offset + END_SECOND] = endSecond;
        changes[offset + WATTS] = importWatts;
        changes[offset + ENERGY_WH] = importWh;
        changes[offset + AMOUNT] = amount;
        changes[offset + RELEASE_MARGIN] = releaseMargin;
    }

    void setOrder(
            String newOrderId, OrderStatus newStatus, long newFilledWh, long newQueuedWh, long newPendingReleaseWh) {
        orderId = newOrderId;
        status = newStatus;
        refusalReason = null;
        filledWh = newFilledWh;
        queuedWh = newQueuedWh;
        pendingReleaseWh = newPendingReleaseWh;
        maxLaterCharge = 0;
    }

    /** Must follow {@link #setOrder}. */
    void setMaxLaterCharge(long amount) {
        maxLaterCharge = amount;
    }

    void setRefusal(String newOrderId, RefusalReason reason) {
        setOrder(newOrderId, OrderStatus.REFUSED, 0, 0, 0);
        refusalReason = reason;
    }

    /** Must precede each curtailed or expired event. */
    void setCause(EventCause newCause) {
        cause = newCause;
    }

    /** Emits the buffer as the next event of {@code device}. */
    void emit(Book book, int device, EventType newType, @Nullable Command newCommand) {
        DeviceTable devices = book.devices;
        devices.consumeEventSequence(device);
        type = newType;
        command = newCommand;
        feederId = book.feederId;
        deviceId = newCommand == null ? devices.getId(device) : newCommand.deviceId();
        aggregatorId = devices.getAggregatorId(device);
        sequence = devices.getLastEventSequence(device);
        previousPosition = devices.getLastPosition(device);
        devices.setLastPosition(device, book.scratch.output.onEvent(this));
        changeCount = 0;
    }

    @Override
    public String getDeviceId() {
        return deviceId;
    }

    @Override
    public String getFeederId() {
        return feederId;
    }

    @Override
    public String getAggregatorId() {
        return aggregatorId;
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public long getPreviousPosition() {
        return previousPosition;
    }

    @Override
    public EventType getType() {
        return type;
    }

    @Override
    public long getTimeMillis() {
        return clock.getMarketMillis();
    }

    @Override
    public @Nullable Command getCommand() {
        return command;
    }

    @Override
    public String getOrderId() {
        return orderId;
    }

    @Override
    public OrderStatus getStatus() {
        return status;
    }

    @Override
    public @Nullable RefusalReason getRefusalReason() {
        return refusalReason;
    }

    @Override
    public @Nullable EventCause getCause() {
        return type == EventType.CURTAILED || type == EventType.EXPIRED ? cause : null;
    }

    @Override
    public long getFilledWh() {
        return filledWh;
    }

    @Override
    public long getQueuedWh() {
        return queuedWh;
    }

    @Override
    public long getPendingReleaseWh() {
        return pendingReleaseWh;
    }

    @Override
    public long getMaxLaterCharge() {
        return maxLaterCharge;
    }

    @Override
    public long getQuoteVersion() {
        return clock.getQuoteVersion();
    }

    @Override
    public int getQuoteAgeMillis() {
        return (int) Math.min(clock.getQuoteAgeMillis(), Integer.MAX_VALUE);
    }

    @Override
    public int getChangeCount() {
        return changeCount;
    }

    @Override
    public FillKind getChangeKind(int index) {
        return KINDS.get((int) changes[index * STRIDE + KIND]);
    }

    @Override
    public long getChangeStartMillis(int index) {
        return changes[index * STRIDE + START_SECOND] * 1000;
    }

    @Override
    public long getChangeEndMillis(int index) {
        return changes[index * STRIDE + END_SECOND] * 1000;
    }

    @Override
    public int getChangePowerWatts(int index) {
        return (int) changes[index * STRIDE + WATTS];
    }

    @Override
    public int getChangeEnergyWh(int index) {
        return (int) changes[index * STRIDE + ENERGY_WH];
    }

    @Override
    public long getChangeReleaseMargin(int index) {
        return changes[index * STRIDE + RELEASE_MARGIN];
    }

    @Override
    public long getChangeAmount(int index) {
        return changes[index * STRIDE + AMOUNT];
    }
}
