package org.gridmarket.core.reference;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;

/** A feeder's matching, releases and money. Each device has one order, and time stands still. */
final class ReferenceFeeder {
    final List<ReferenceSlot> slots = new ArrayList<>();

    private final List<Fill> fills = new ArrayList<>();
    private final Map<String, Long> paymentsByDeviceId = new HashMap<>();
    private final Map<String, Long> queuedWhByDeviceId = new HashMap<>();
    private final Map<String, ServiceLevel> levelsByDeviceId = new HashMap<>();
    private final long nowSecond;

    private static final class Fill {
        String deviceId;
        Side side;
        ReferenceSlot slot;
        long startSecond;
        long endSecond;
        long watts;
        long amount;

        /** The cost of each Wh. */
        List<Long> costs = new ArrayList<>();

        long toEnergyWh(long power) {
            return power * (endSecond - startSecond) / 3600;
        }

        long toWatts(long energyWh) {
            return (long) Math.ceil(energyWh * 3600.0 / (endSecond - startSecond));
        }

        long getEnergyWh() {
            return toEnergyWh(watts);
        }
    }

    ReferenceFeeder(long nowMillis, int slotCount) {
        nowSecond = nowMillis / 1000;
        // The gate is 120 s before a slot, and lead times move in steps of 300 s.
        IntStream.range(0, slotCount)
                .forEach(
                        slot -> slots.add(new ReferenceSlot(toSlotMillis(slot) / 1000, (nowSecond + 120) / 300 * 300)));
    }

    /** Places or amends the device's order; zero energy cancels it. Returns false if a release has to wait. */
    boolean applyOrder(String deviceId, TestOrder order) {
        boolean released = true;
        levelsByDeviceId.put(deviceId, order.level());
        Map<Fill, Fill> keptParts = planKeptParts(deviceId, order);
        List<Fill> latestFirst = listFills(deviceId);
        Collections.reverse(latestFirst);
        for (Fill fill : latestFirst) {
            released &= releaseFill(fill, keptParts.get(fill));
        }
        fills.removeIf(fill -> fill.watts == 0);
        ReferenceSlot previousSlot = null;
        long waitingWh = 0;
        for (Fill fill : listCheapestFirst(deviceId, order)) {
            if (order.energyWh() - sumCountedWh(deviceId, order) <= waitingWh) {
                break;
            }
            waitingWh = fill.slot == previousSlot ? waitingWh : computeWaitingWh(fill, order);
            previousSlot = fill.slot;
            raiseFill(fill, order, waitingWh);
        }
        queueOrder(deviceId, order);
        fills.removeIf(fill -> fill.watts == 0);
        return released;
    }

    /** Counts the order's unfilled energy as queued. All queued orders must have one side. */
    void queueOrder(String deviceId, TestOrder order) {
        queuedWhByDeviceId.put(deviceId, Math.max(0, order.energyWh() - sumCountedWh(deviceId, order)));
    }

    /** Returns the energy that waits for cheaper held-back headroom instead of {@code next}, while dearer slots could take the queue. */
    private long computeWaitingWh(Fill next, TestOrder order) {
        long otherQueuedWh = queuedWhByDeviceId.values().stream().reduce(0L, Long::sum)
                - queuedWhByDeviceId.getOrDefault(next.deviceId, 0L);
        long heldWh = 0;
        long totalHeldWh = 0;
        long dearWh = 0;
        long totalDearWh = 0;
        for (ReferenceSlot slot : slots) {
            long seconds = Math.min(slot.endSecond, order.endMillis() / 1000)
                    - Math.max(slot.startSecond, order.startMillis() / 1000);
            long unusedWatts = order.watts()
                    - listFills(next.deviceId).stream()
                            .filter(fill -> fill.slot == slot)
                            .mapToLong(fill -> fill.watts)
                            .reduce(0, Math::max);
            if (seconds <= 0 || unusedWatts <= 0 || slot.getMinOfferWatts() == 1) {
                continue;
            }
            long freeWatts = Math.max(0, slot.getLimitWatts(order.side()) - sumUsedWatts(slot, order.side()));
            long headroomWatts = computeHeadroomWatts(slot, order);
            long bookableWatts = headroomWatts < slot.getMinOfferWatts() ? 0 : Math.min(unusedWatts, headroomWatts);
            long laterWatts = Math.min(unusedWatts, freeWatts) - bookableWatts;
            long cost = slot.computeNextCost(order.side());
            if (cost < next.slot.computeNextCost(order.side())) {
                long nowWatts = order.watts() - unusedWatts + bookableWatts;
                heldWh += (nowWatts + laterWatts) * seconds / 3600 - nowWatts * seconds / 3600;
                totalHeldWh += laterWatts == 0
                        ? 0
                        : (nowWatts + freeWatts - bookableWatts) * seconds / 3600 - nowWatts * seconds / 3600;
            } else if (cost <= getMaxCost(order) && !slot.isRanked() && bookableWatts > 0) {
                dearWh += bookableWatts * seconds / 3600;
                totalDearWh += freeWatts * seconds / 3600;
            }
        }
        return Math.max(0, Math.min(Math.min(heldWh, dearWh), Math.min(totalHeldWh, totalDearWh) - otherQueuedWh));
    }

    /** Keeps what fits the window and the power, then drops the most expensive energy until the rest fits the order's. */
    private Map<Fill, Fill> planKeptParts(String deviceId, TestOrder order) {
        Map<Fill, Fill> keptParts = new LinkedHashMap<>();
        for (Fill fill : listFills(deviceId)) {
            Fill kept = clipToWindow(fill, order);
            kept.watts = order.energyWh() == 0 ? 0 : Math.min(fill.watts, order.watts());
            kept.watts = isInWindow(fill, order) || kept.getEnergyWh() > 0 ? kept.watts : 0;
            long acceptableWh = countAcceptableWh(fill, order);
            kept.watts = acceptableWh < kept.getEnergyWh() ? kept.toWatts(acceptableWh) : kept.watts;
            keptParts.put(fill, kept);
        }
        long excessWh = keptParts.values().stream().mapToLong(Fill::getEnergyWh).sum() - order.energyWh();
        keptParts.keySet().forEach(fill -> Collections.sort(fill.costs));
        for (; excessWh > 0; excessWh--) {
            Fill dearest = null;
            long highestCost = Long.MIN_VALUE;
            for (Map.Entry<Fill, Fill> entry : keptParts.entrySet()) {
                int keptWh = (int) entry.getValue().getEnergyWh();
                if (keptWh > 0 && entry.getKey().costs.get(keptWh - 1) >= highestCost) {
                    highestCost = entry.getKey().costs.get(keptWh - 1);
                    dearest = entry.getValue();
                }
            }
            dearest.watts = dearest.toWatts(dearest.getEnergyWh() - 1);
        }
        return keptParts;
    }

    private static Fill clipToWindow(Fill fill, TestOrder order) {
        Fill clipped = new Fill();
        clipped.startSecond = Math.max(fill.startSecond, order.startMillis() / 1000);
        clipped.endSecond = Math.max(clipped.startSecond, Math.min(fill.endSecond, order.endMillis() / 1000));
        clipped.watts = fill.watts;
        return clipped;
    }

    /**
     * A release is a reverse trade of the dearest Wh. The device gets the worse of its value now and what was paid for it. Returns
     * whether the headroom allowed all of it.
     */
    private boolean releaseFill(Fill fill, Fill kept) {
        Side reverseSide = fill.side == Side.BUY ? Side.SELL : Side.BUY;
        long openWatts = fills.stream()
                .filter(other -> other.slot == fill.slot && other.side == reverseSide && other.watts > 0)
                .mapToLong(other -> fill.slot.computeOpenWatts(reverseSide, levelsByDeviceId.get(other.deviceId)))
                .reduce(fill.slot.getLimitWatts(reverseSide), Math::min);
        long headroomWatts =
                givesRelief(fill) ? Math.max(0, openWatts - sumUsedWatts(fill.slot, reverseSide)) : fill.watts;
        long oldWh = fill.getEnergyWh();
        if (kept.watts > 0 && headroomWatts >= fill.watts) {
            fill.startSecond = kept.startSecond;
            fill.endSecond = kept.endSecond;
        }
        fill.watts = Math.max(kept.watts, fill.watts - headroomWatts);
        long value = 0;
        long paid = 0;
        for (long energyWh = fill.getEnergyWh(); energyWh < oldWh; energyWh++) {
            value += fill.slot.tradeOneWh(reverseSide);
            paid += fill.costs.remove(fill.costs.size() - 1);
        }
        fill.amount -= paid;
        paymentsByDeviceId.merge(fill.deviceId, Math.max(value, -paid), Long::sum);
        return fill.watts == kept.watts
                && (kept.watts == 0 || (fill.startSecond == kept.startSecond && fill.endSecond == kept.endSecond));
    }

    /** Returns the order's fills, and empty fills for the gaps between them, in the slots that have an offer. */
    private List<Fill> listCheapestFirst(String deviceId, TestOrder order) {
        for (ReferenceSlot slot : slots) {
            long second = Math.max(Math.max(nowSecond, slot.startSecond), order.startMillis() / 1000);
            long endSecond = Math.min(slot.endSecond, order.endMillis() / 1000);
            for (Fill fill : listFills(deviceId)) {
                if (isInWindow(fill, order)) {
                    addEmptyFill(deviceId, order.side(), slot, second, Math.min(endSecond, fill.startSecond));
                    second = Math.max(second, fill.endSecond);
                } else if (fill.slot == slot) {
                    endSecond = Math.min(endSecond, slot.endSecond - 1);
                }
            }
            addEmptyFill(deviceId, order.side(), slot, second, endSecond);
        }
        return listFills(deviceId).stream()
                .filter(fill -> isInWindow(fill, order)
                        && !yieldsPartSlot(order, fill.slot)
                        && computeHeadroomWatts(fill.slot, order) >= fill.slot.getMinOfferWatts())
                .sorted(Comparator.comparingLong(fill -> fill.slot.computeNextCost(order.side())))
                .toList();
    }

    private boolean yieldsPartSlot(TestOrder order, ReferenceSlot slot) {
        boolean startsLate = order.startMillis() / 1000 > Math.max(nowSecond, slot.startSecond);
        boolean endsEarly = order.endMillis() / 1000 < slot.endSecond && !slot.isRanked();
        return (startsLate || endsEarly) && slot.isFull(order.side());
    }

    private void addEmptyFill(String deviceId, Side side, ReferenceSlot slot, long startSecond, long endSecond) {
        if (startSecond < endSecond) {
            Fill fill = new Fill();
            fill.deviceId = deviceId;
            fill.side = side;
            fill.slot = slot;
            fill.startSecond = startSecond;
            fill.endSecond = endSecond;
            fills.add(fill);
        }
    }

    private void raiseFill(Fill fill, TestOrder order, long waitingWh) {
        long pendingWatts = listFills(fill.deviceId).stream()
                .filter(other -> other.slot == fill.slot && !isInWindow(other, order))
                .mapToLong(other -> other.watts)
                .sum();
        long heldWatts = listFills(fill.deviceId).stream()
                .filter(other -> other.slot == fill.slot && givesRelief(other) == givesRelief(fill))
                .mapToLong(other -> other.watts)
                .reduce(0, Math::max);
        long maxWatts = Math.min(order.watts() - pendingWatts, heldWatts + computeHeadroomWatts(fill.slot, order));
        long maxWh = Math.min(
                fill.toEnergyWh(maxWatts),
                fill.getEnergyWh() + order.energyWh() - waitingWh - sumCountedWh(fill.deviceId, order));
        long maxCost = getMaxCost(order);
        while (fill.getEnergyWh() < maxWh && fill.slot.computeNextCost(order.side()) <= maxCost) {
            long cost = fill.slot.tradeOneWh(order.side());
            long energyWh = fill.getEnergyWh() + 1;
            fill.watts = energyWh == fill.toEnergyWh(maxWatts) ? maxWatts : fill.toWatts(energyWh);
            fill.amount += cost;
            fill.costs.add(cost);
            paymentsByDeviceId.merge(fill.deviceId, cost, Long::sum);
        }
    }

    private long computeHeadroomWatts(ReferenceSlot slot, TestOrder order) {
        return slot.computeOpenWatts(order.side(), order.level()) - sumUsedWatts(slot, order.side());
    }

    private long sumUsedWatts(ReferenceSlot slot, Side side) {
        Map<String, Long> partSlotWatts = fills.stream()
                .filter(fill -> fill.slot == slot && fill.side == side && !givesRelief(fill))
                .collect(Collectors.toMap(fill -> fill.deviceId, fill -> fill.watts, Math::max));
        return partSlotWatts.values().stream().reduce(0L, Long::sum)
                + fills.stream()
                        .filter(fill -> fill.slot == slot && givesRelief(fill))
                        .mapToLong(fill -> fill.side == side ? fill.watts : -fill.watts)
                        .sum();
    }

    private boolean givesRelief(Fill fill) {
        return fill.startSecond == Math.max(nowSecond, fill.slot.startSecond) && fill.endSecond == fill.slot.endSecond;
    }

    private static long countAcceptableWh(Fill fill, TestOrder order) {
        return fill.costs.stream().filter(cost -> getMaxCost(order) >= cost).count();
    }

    private static long getMaxCost(TestOrder order) {
        return order.limitPrice() == OrderTerms.NO_LIMIT_PRICE
                ? Long.MAX_VALUE
                : order.side() == Side.BUY ? order.limitPrice() : -order.limitPrice();
    }

    private static boolean isInWindow(Fill fill, TestOrder order) {
        return fill.startSecond * 1000 >= order.startMillis() && fill.endSecond * 1000 <= order.endMillis();
    }

    private List<Fill> listFills(String deviceId) {
        return fills.stream()
                .filter(fill -> fill.deviceId.equals(deviceId))
                .sorted(Comparator.comparingLong(fill -> fill.startSecond))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private long sumCountedWh(String deviceId, TestOrder order) {
        return listFills(deviceId).stream()
                .mapToLong(fill -> clipToWindow(fill, order).getEnergyWh())
                .sum();
    }

    long sumFilledWh(String deviceId) {
        return listFills(deviceId).stream().mapToLong(Fill::getEnergyWh).sum();
    }

    long getPayment(String deviceId) {
        return paymentsByDeviceId.getOrDefault(deviceId, 0L);
    }

    List<DeviceDetail.Fill> describeSchedule(String deviceId) {
        return listFills(deviceId).stream()
                .map(fill -> new DeviceDetail.Fill(
                        fill.startSecond * 1000,
                        fill.endSecond * 1000,
                        (int) (fill.side == Side.BUY ? fill.watts : -fill.watts),
                        fill.amount))
                .toList();
    }
}
