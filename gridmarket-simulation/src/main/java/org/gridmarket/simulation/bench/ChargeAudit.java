package org.gridmarket.simulation.bench;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;

/** Checks a cluster's settlement against the amounts in the received events. */
public final class ChargeAudit {
    private final long slotMillis;
    private final Violations violations;

    /** The net charge by slot start. Only the thread of a feeder's shard writes its map. */
    private final Map<String, Long2LongOpenHashMap> netChargesByNodeId = new ConcurrentHashMap<>();

    public ChargeAudit(long slotMillis, Violations violations) {
        this.slotMillis = slotMillis;
        this.violations = violations;
    }

    public void accept(DeviceEvent event) {
        Long2LongOpenHashMap netCharges = getNetCharges(event.getFeederId());
        for (int index = 0; index < event.getChangeCount(); index++) {
            netCharges.addTo(event.getChangeStartMillis(index) / slotMillis * slotMillis, event.getChangeAmount(index));
        }
    }

    /** Adds a net charge that another audit has received. */
    public void addCharge(String nodeId, long slotStartMillis, long amount) {
        getNetCharges(nodeId).addTo(slotStartMillis, amount);
    }

    /** Returns the net charges by node and slot start, less any settlement that was subtracted. */
    public Map<String, Map<Long, Long>> getUnsettledCharges() {
        return Collections.unmodifiableMap(netChargesByNodeId);
    }

    /**
     * Ends the audit. {@code rows} must cover exactly the events received, apart from those of {@code otherFeederIds}.
     *
     * @return the number of accounts and slots that were compared
     */
    public long compare(List<SettlementRow> rows, Set<String> otherFeederIds) {
        int slotCount = subtractSettlement(rows);
        netChargesByNodeId.keySet().removeAll(otherFeederIds);
        netChargesByNodeId.forEach((nodeId, differences) ->
                checkAllZero(differences, "at node '" + nodeId + "', fills exceed settlement"));
        return slotCount
                + netChargesByNodeId.values().stream().mapToLong(Map::size).sum();
    }

    /** Subtracts {@code rows} from the net charges, checks that each slot balances, and returns the number of slots. */
    public int subtractSettlement(List<SettlementRow> rows) {
        Long2LongOpenHashMap imbalances = new Long2LongOpenHashMap();
        for (SettlementRow row : rows) {
            Money money = row.money();
            long netCharge = money.charged().subtract(money.paidToDevices()).longValueExact();
            getNetCharges(row.nodeId()).addTo(row.slotStartMillis(), -netCharge);
            imbalances.addTo(row.slotStartMillis(), money.computeImbalance().longValueExact());
        }
        checkAllZero(imbalances, "the settlement is out of balance");
        return imbalances.size();
    }

    private void checkAllZero(Map<Long, Long> differencesBySlot, String description) {
        differencesBySlot.forEach((startMillis, difference) -> {
            if (difference != 0) {
                violations.add(
                        Check.MONEY,
                        "in slot " + Instant.ofEpochMilli(startMillis) + ", " + description + " by " + difference
                                + " units");
            }
        });
    }

    private Long2LongOpenHashMap getNetCharges(String nodeId) {
        return netChargesByNodeId.computeIfAbsent(nodeId, id -> new Long2LongOpenHashMap());
    }
}
