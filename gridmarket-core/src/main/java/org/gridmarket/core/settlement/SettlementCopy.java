package org.gridmarket.core.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A copy of the accounts of several ledgers. Rows cost far more than that copy, so any one thread can build them later, while the
 * ledgers change.
 */
public final class SettlementCopy {
    private static final long NO_SLOT = Long.MAX_VALUE;

    private final List<Ledger.SlotCursor> cursors = new ArrayList<>();
    private final NavigableMap<Long, Map<String, Money>> moneyBySlotAndNodeId = new TreeMap<>();
    private int slotCount;

    public void addSlots(Ledger.SlotCursor cursor) {
        cursors.add(cursor);
        slotCount += cursor.countSlots();
    }

    public void addRow(SettlementRow row) {
        moneyBySlotAndNodeId
                .computeIfAbsent(row.slotStartMillis(), start -> new TreeMap<>())
                .merge(row.nodeId(), row.money(), Money::plus);
    }

    /** Returns the slots with postings, summed over the ledgers. Each yields a row of its feeder. */
    public int getSlotCount() {
        return slotCount;
    }

    /** Removes the summed rows and passes them to {@code consumer}, by slot and node. It builds one slot at a time. */
    public void drainRows(Consumer<SettlementRow> consumer) {
        for (long slotMillis = findFirstSlot(); slotMillis != NO_SLOT; slotMillis = findFirstSlot()) {
            drainSlot(slotMillis, consumer);
        }
    }

    private long findFirstSlot() {
        return cursors.stream()
                .filter(Ledger.SlotCursor::hasSlot)
                .mapToLong(Ledger.SlotCursor::getStartMillis)
                .reduce(moneyBySlotAndNodeId.isEmpty() ? NO_SLOT : moneyBySlotAndNodeId.firstKey(), Math::min);
    }

    private void drainSlot(long startMillis, Consumer<SettlementRow> consumer) {
        for (Ledger.SlotCursor cursor : cursors) {
            if (cursor.hasSlot() && cursor.getStartMillis() == startMillis) {
                cursor.readSlot(this::addRow);
            }
        }
        Map<String, Money> moneyByNodeId = moneyBySlotAndNodeId.remove(startMillis);
        if (moneyByNodeId != null) {
            moneyByNodeId.forEach((nodeId, money) -> consumer.accept(new SettlementRow(startMillis, nodeId, money)));
        }
    }
}
