package org.gridmarket.core.policy;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * What the cancelled orders of each device and side had received and waited for, until their windows end. An order that is placed
 * inside such a window continues them, so that a cancel and a new order count as one amendment.
 */
final class CancelledOrders {
    /** The totals of one device and side. */
    static final class Totals {
        long filledWh;
        long deniedWh;
        long startSecond = Long.MAX_VALUE;
        /** The latest deadline of the cancelled orders and of those that continue them. */
        long deadlineSecond;
        /** The highest share of the window that had elapsed at a revision. */
        int elapsedPercent;

        /** Notes a revision of {@code order} at {@code nowSecond}. */
        void addWindow(OrderTable orders, int order, long nowSecond) {
            if (startSecond < deadlineSecond) {
                elapsedPercent = (int) Math.max(
                        elapsedPercent,
                        Math.min(100, (nowSecond - startSecond) * 100 / (deadlineSecond - startSecond)));
            }
            elapsedPercent = Math.max(elapsedPercent, orders.getElapsedPercent(order));
            startSecond = Math.min(startSecond, orders.getEarliestStart(order));
            deadlineSecond = Math.max(deadlineSecond, orders.getDeadline(order));
        }
    }

    private final Horizon horizon;
    private final OrderTable orders;
    private final Long2ObjectMap<Totals> totalsByKey = new Long2ObjectOpenHashMap<>(0);

    CancelledOrders(Horizon horizon, OrderTable orders) {
        this.horizon = horizon;
        this.orders = orders;
    }

    /** Adds a cancelled order that leaves the book. */
    void addOrder(int order) {
        Totals totals = findTotals(order);
        if (totals == null) {
            if (orders.getFilledWh(order) == 0 && orders.getDeniedWh(order) == 0) {
                return;
            }
            totals = new Totals();
            totalsByKey.put(toKey(order), totals);
        }
        totals.filledWh += orders.getFilledWh(order);
        totals.deniedWh += orders.getDeniedWh(order);
        totals.addWindow(orders, order, horizon.getTradingSecond());
    }

    /** Returns the totals that {@code order} continues, or null. */
    @Nullable
    Totals findTotals(int order) {
        Totals totals = totalsByKey.isEmpty() ? null : totalsByKey.get(toKey(order));
        return totals != null
                        && Math.max(orders.getEarliestStart(order), horizon.getTradingSecond()) < totals.deadlineSecond
                ? totals
                : null;
    }

    private long toKey(int order) {
        return (long) orders.getDevice(order) * Direction.BOTH.size()
                + orders.getDirection(order).getIndex();
    }

    void forEachDevice(IntConsumer action) {
        totalsByKey.keySet().forEach((long key) -> action.accept((int) (key / Direction.BOTH.size())));
    }

    void removeEnded() {
        totalsByKey.values().removeIf(totals -> totals.deadlineSecond <= horizon.getEndSecond(0));
    }

    void readOrWriteFields(Codec codec) {
        NavigableMap<Long, Totals> sorted = new TreeMap<>(totalsByKey);
        codec.readOrWriteMap(sorted, new Totals(), totals -> {
            Totals copy = new Totals();
            copy.filledWh = codec.readOrWriteField(totals.filledWh);
            copy.deniedWh = codec.readOrWriteField(totals.deniedWh);
            copy.startSecond = codec.readOrWriteField(totals.startSecond);
            copy.deadlineSecond = codec.readOrWriteField(totals.deadlineSecond);
            copy.elapsedPercent = codec.readOrWriteField(totals.elapsedPercent);
            return copy;
        });
        totalsByKey.putAll(sorted);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, totalsByKey);
    }
}
