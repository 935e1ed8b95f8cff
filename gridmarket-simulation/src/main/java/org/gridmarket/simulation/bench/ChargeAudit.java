package org.gridmarket.simulation.bench;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;

/** Checks the cluster's settlement against the amounts in the received events. */
final class ChargeAudit {
    private static final int MAX_SLOTS = 64;

    private final long slotMillis;
    private final Violations violations;

    /** Only the thread of a feeder's shard writes its array. */
    private final Map<String, long[]> netChargesByNodeId = new ConcurrentHashMap<>();

    ChargeAudit(long slotMillis, Violations violations) {
        this.slotMillis = slotMillis;
        this.violations = violations;
    }

    void accept(DeviceEvent event) {
        long[] netCharges = getNetCharges(event.getFeederId());
        for (int index = 0; index < event.getChangeCount(); index++) {
            addCharge(netCharges, event.getChangeStartMillis(index), event.getChangeAmount(index));
        }
    }

    /** Ends the audit. {@code rows} must cover exactly the events received, apart from those of {@code otherFeederIds}. */
    void compare(List<SettlementRow> rows, Set<String> otherFeederIds) {
        Map<Long, Long> imbalanceBySlot = new TreeMap<>();
        for (SettlementRow row : rows) {
            Money money = row.money();
            long netCharge = money.charged().subtract(money.paidToDevices()).longValueExact();
            addCharge(getNetCharges(row.nodeId()), row.slotStartMillis(), -netCharge);
            imbalanceBySlot.merge(
                    row.slotStartMillis(), money.computeImbalance().longValueExact(), Long::sum);
        }
        netChargesByNodeId.keySet().removeAll(otherFeederIds);
        netChargesByNodeId.forEach((nodeId, differences) -> Arrays.stream(differences)
                .filter(difference -> difference != 0)
                .forEach(difference -> violations.add(
                        Check.MONEY,
                        "in a slot of node '" + nodeId + "', fills exceed settlement by " + difference + " units")));
        imbalanceBySlot.values().removeIf(imbalance -> imbalance == 0);
        imbalanceBySlot.forEach((startMillis, imbalance) -> violations.add(
                Check.MONEY,
                "the settlement of slot " + Instant.ofEpochMilli(startMillis) + " is out of balance by " + imbalance
                        + " units"));
    }

    private long[] getNetCharges(String nodeId) {
        return netChargesByNodeId.computeIfAbsent(nodeId, id -> new long[MAX_SLOTS]);
    }

    private void addCharge(long[] netCharges, long millis, long amount) {
        netCharges[Math.floorMod(millis / slotMillis, MAX_SLOTS)] += amount;
    }
}
