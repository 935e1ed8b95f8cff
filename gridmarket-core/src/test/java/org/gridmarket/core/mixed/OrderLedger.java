package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.StringJoiner;
import org.gridmarket.core.fixture.PowerProfile;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;

/** One order, rebuilt from its events. Arrays are indexed by slot, and power is positive in the order's direction. */
final class OrderLedger {
    Device device;
    final String id;
    final NodeLedger feeder;
    final PowerProfile power = new PowerProfile();
    final long[] amounts = new long[Slots.COUNT];
    final boolean[] hasFilled = new boolean[Slots.COUNT];

    /** The highest power that it has ever held. */
    final long[] peakWatts = new long[Slots.COUNT];

    /** Whether any of its windows has covered the slot's end. */
    final boolean[] hasWindow = new boolean[Slots.COUNT];

    /** Whether a change has covered less than the rest of the slot, since the order last held nothing there. */
    private final boolean[] hasPartSlotChange = new boolean[Slots.COUNT];

    /** The releases of fills that may have freed no opposite headroom. */
    final Set<RecordedEvent.Change> partSlotReleases = new HashSet<>();

    /** Likewise, their curtailments. */
    final Set<RecordedEvent.Change> partSlotCurtailments = new HashSet<>();

    /** The curtailments of power that was already below the minimum, which goes whatever its level. */
    final Set<RecordedEvent.Change> remainderCurtailments = new HashSet<>();

    OrderTerms terms;
    long filledWh;
    long pendingReleaseWh;

    /** What later charges have left of the latest decision's {@link RecordedEvent#maxLaterCharge}. */
    long maxLaterCharge;

    boolean cancelled;
    boolean expired;

    /** Whether it was amended or cancelled, or has released anything. */
    boolean changed;

    /** Whether an operator has removed its device, or changed it in a way that the order may not fit. */
    boolean isRestricted;

    OrderLedger(Device device, String id, NodeLedger feeder) {
        this.device = device;
        this.id = id;
        this.feeder = feeder;
    }

    void applyEvent(RecordedEvent event, long feederMillis) {
        if (event.command() != null && event.command().terms() != null) {
            terms = event.command().terms();
            for (int slot = 0; slot < Slots.COUNT; slot++) {
                hasWindow[slot] |= countWindowSeconds(slot, toSlotMillis(slot + 1) - 1000) > 0;
            }
        }
        cancelled |= event.type() == EventType.CANCELLED;
        expired |= event.type() == EventType.EXPIRED;
        changed |= cancelled || event.type() == EventType.AMENDED;
        pendingReleaseWh = event.pendingReleaseWh();
        maxLaterCharge = event.command() == null ? maxLaterCharge : event.maxLaterCharge();
        int sign = getDirection().getSign();
        for (RecordedEvent.Change change : event.changes()) {
            int slot = Slots.toSlot(change.startMillis());
            if (change.isRebate()) {
                amounts[slot] += change.amount();
                continue;
            }
            if (change.kind() == FillKind.CURTAILMENT && hasPartSlotChange[slot]) {
                partSlotCurtailments.add(change);
            }
            if (change.kind() == FillKind.CURTAILMENT
                    && summarizePeriod(change.startMillis(), change.endMillis()).getMin() < getMinWatts()) {
                remainderCurtailments.add(change);
            }
            maxLaterCharge -= change.watts() == 0 ? change.amount() : 0;
            power.add(change.startMillis(), change.endMillis(), sign * change.watts());
            filledWh += sign * change.energyWh();
            amounts[slot] += change.amount();
            if (change.kind() == FillKind.RELEASE && hasPartSlotChange[slot]) {
                partSlotReleases.add(change);
            }
            hasPartSlotChange[slot] |= change.startMillis() > Math.max(toSlotMillis(slot), feederMillis)
                    || change.endMillis() < toSlotMillis(slot + 1);
            hasPartSlotChange[slot] &= summarizePower(slot, 0).getMax() > 0;
            peakWatts[slot] = Math.max(peakWatts[slot], summarizePower(slot, 0).getMax());
            hasFilled[slot] |= change.kind() == FillKind.FILL;
            changed |= change.kind() == FillKind.RELEASE;
            for (NodeLedger node : feeder.path) {
                node.netImport.add(change.startMillis(), change.endMillis(), change.watts());
            }
        }
    }

    Direction getDirection() {
        return terms.side().getDirection();
    }

    long getRatingWatts() {
        return getDirection() == Direction.IMPORT ? device.maxImportWatts() : device.maxExportWatts();
    }

    long getMinWatts() {
        return terms.hasMinPower()
                ? terms.minPowerWatts()
                : Math.min(device.minPowerWatts(), Math.min(terms.maxPowerWatts(), getRatingWatts()));
    }

    /** Returns the power that certainly frees opposite headroom in {@code slot}. */
    long computeWholeSlotWatts(int slot, long nowMillis) {
        return hasPartSlotChange[slot] ? 0 : summarizePower(slot, nowMillis).getMin();
    }

    /** Returns the lowest and highest power in what remains of {@code slot} from {@code nowMillis}. */
    LongSummaryStatistics summarizePower(int slot, long nowMillis) {
        return summarizePeriod(Math.max(toSlotMillis(slot), nowMillis), toSlotMillis(slot + 1));
    }

    LongSummaryStatistics summarizePeriod(long startMillis, long endMillis) {
        LongSummaryStatistics statistics = new LongSummaryStatistics();
        if (startMillis < endMillis) {
            power.forEachStep(startMillis, endMillis, (millis, watts) -> statistics.accept(watts));
        } else {
            statistics.accept(0);
        }
        return statistics;
    }

    /** Returns the seconds of {@code slot} from {@code nowMillis} that lie in the window. */
    long countWindowSeconds(int slot, long nowMillis) {
        long startMillis = Math.max(Math.max(toSlotMillis(slot), nowMillis), terms.earliestStartMillis());
        return Math.max(0, Math.min(toSlotMillis(slot + 1), terms.deadlineMillis()) - startMillis) / 1000;
    }

    static String formatTerms(OrderTerms terms) {
        return "%s %s %d Wh in %s at %d W%s%s"
                .formatted(
                        terms.serviceLevel(),
                        terms.side(),
                        terms.energyWh(),
                        Slots.formatPeriod(terms.earliestStartMillis(), terms.deadlineMillis()),
                        terms.maxPowerWatts(),
                        terms.hasMinPower() ? " min " + terms.minPowerWatts() : "",
                        terms.hasLimitPrice() ? " limit " + terms.limitPrice() : "");
    }

    @Override
    public String toString() {
        StringJoiner steps = new StringJoiner(" ");
        long[] previousWatts = {0};
        power.forEachStep(0, Long.MAX_VALUE, (millis, watts) -> {
            if (watts != previousWatts[0]) {
                steps.add(Slots.formatTime(millis) + ":" + watts);
            }
            previousWatts[0] = watts;
        });
        return "%s/%s (%s%s, min %d W, filled %d Wh, power %s)"
                .formatted(
                        device.id(),
                        id,
                        cancelled ? "cancelled " : "",
                        formatTerms(terms),
                        getMinWatts(),
                        filledWh,
                        steps);
    }
}
