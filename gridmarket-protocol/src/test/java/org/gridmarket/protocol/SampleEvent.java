package org.gridmarket.protocol;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;

/** An event with arbitrary contents. Each scalar differs from the others, so a swap of two fields shows. */
record SampleEvent(
        long timeMillis,
        @Nullable Command command,
        long filledWh,
        long queuedWh,
        long pendingReleaseWh,
        @Nullable RefusalReason reason,
        List<Change> changes)
        implements DeviceEvent {
    static final long EVENING_MILLIS = Instant.parse("2027-01-12T18:00:00Z").toEpochMilli();
    static final long SLOT_MILLIS = 1_800_000;

    record Change(
            FillKind kind,
            long startMillis,
            long endMillis,
            int powerWatts,
            int energyWh,
            long amount,
            long releaseMargin) {}

    static Command drawCommand(SplittableRandom random) {
        Action action = Action.values()[random.nextInt(3)];
        long startMillis = random.nextBoolean() ? 0 : drawInstant(random);
        OrderTerms terms = new OrderTerms(
                Side.values()[random.nextInt(2)],
                random.nextInt(1, InputBounds.MAX_ORDER_WH),
                startMillis,
                startMillis + 1 + drawInstant(random),
                random.nextInt(1, InputBounds.MAX_DEVICE_WATTS),
                ServiceLevel.values()[random.nextInt(3)],
                random.nextBoolean()
                        ? OrderTerms.NO_LIMIT_PRICE
                        : random.nextInt(-1, 2) * random.nextInt(InputBounds.MAX_PRICE));
        return new Command(
                "é".repeat(random.nextInt(1, 65)),
                random.nextLong(1, Long.MAX_VALUE),
                action,
                "o".repeat(random.nextInt(1, 129)),
                action == Action.CANCEL ? null : terms,
                random.nextBoolean() ? Command.NO_QUOTE : random.nextLong(Long.MAX_VALUE));
    }

    static SampleEvent draw(SplittableRandom random) {
        List<Change> changes = Stream.generate(() -> drawChange(random))
                .limit(random.nextInt(3) == 0 ? 700 : random.nextInt(5))
                .toList();
        return new SampleEvent(
                drawInstant(random),
                random.nextBoolean() ? drawCommand(random) : null,
                random.nextInt(),
                random.nextInt(),
                random.nextInt(),
                random.nextBoolean() ? RefusalReason.UNKNOWN_ORDER : null,
                changes);
    }

    static List<Object> listFields(DeviceEvent event) {
        List<Change> changes = IntStream.range(0, event.getChangeCount())
                .mapToObj(index -> new Change(
                        event.getChangeKind(index),
                        event.getChangeStartMillis(index),
                        event.getChangeEndMillis(index),
                        event.getChangePowerWatts(index),
                        event.getChangeEnergyWh(index),
                        event.getChangeAmount(index),
                        event.getChangeReleaseMargin(index)))
                .toList();
        return Arrays.asList(
                event.getDeviceId(),
                event.getFeederId(),
                event.getOrderId(),
                event.getSequence(),
                event.getType(),
                event.getTimeMillis(),
                event.getCommand(),
                event.getStatus(),
                event.getRefusalReason(),
                event.getFilledWh(),
                event.getQueuedWh(),
                event.getPendingReleaseWh(),
                event.getMaxLaterCharge(),
                event.getQuoteVersion(),
                event.getQuoteAgeMillis(),
                changes);
    }

    private static Change drawChange(SplittableRandom random) {
        long startMillis = drawInstant(random);
        return new Change(
                FillKind.values()[random.nextInt(3)],
                startMillis,
                startMillis + (random.nextBoolean() ? SLOT_MILLIS : random.nextLong(SLOT_MILLIS)),
                random.nextBoolean() ? 7000 : random.nextInt(),
                List.of(0, 3500, random.nextInt()).get(random.nextInt(3)),
                random.nextLong(),
                random.nextBoolean() ? 0 : random.nextLong());
    }

    private static long drawInstant(SplittableRandom random) {
        long unitMillis = List.of(SLOT_MILLIS, 60_000L, 1000L, 1L).get(random.nextInt(4));
        return random.nextLong(EVENING_MILLIS / unitMillis) * unitMillis;
    }

    @Override
    public String getDeviceId() {
        return command == null ? "d1" : command.deviceId();
    }

    @Override
    public String getFeederId() {
        return "f1234";
    }

    @Override
    public long getSequence() {
        return 17;
    }

    @Override
    public long getPreviousPosition() {
        return NO_POSITION;
    }

    @Override
    public EventType getType() {
        return command == null ? EventType.FILLED : EventType.ACCEPTED;
    }

    @Override
    public long getTimeMillis() {
        return timeMillis;
    }

    @Override
    public @Nullable Command getCommand() {
        return command;
    }

    @Override
    public String getOrderId() {
        return command == null ? "o1" : command.orderId();
    }

    @Override
    public OrderStatus getStatus() {
        return OrderStatus.PARTIAL;
    }

    @Override
    public @Nullable RefusalReason getRefusalReason() {
        return reason;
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
        return 3 * Math.abs(pendingReleaseWh);
    }

    @Override
    public long getQuoteVersion() {
        return 100_000;
    }

    @Override
    public int getQuoteAgeMillis() {
        return 200;
    }

    @Override
    public int getChangeCount() {
        return changes.size();
    }

    @Override
    public FillKind getChangeKind(int index) {
        return changes.get(index).kind();
    }

    @Override
    public long getChangeStartMillis(int index) {
        return changes.get(index).startMillis();
    }

    @Override
    public long getChangeEndMillis(int index) {
        return changes.get(index).endMillis();
    }

    @Override
    public int getChangePowerWatts(int index) {
        return changes.get(index).powerWatts();
    }

    @Override
    public int getChangeEnergyWh(int index) {
        return changes.get(index).energyWh();
    }

    @Override
    public long getChangeReleaseMargin(int index) {
        return changes.get(index).releaseMargin();
    }

    @Override
    public long getChangeAmount(int index) {
        return changes.get(index).amount();
    }
}
