package org.gridmarket.faultcheck.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.DecodedEvent;

/** Compares the cluster's settlement with the amounts in the delivered events. */
final class MoneyCheck implements Consumer<Observation> {
    private record Account(String nodeId, long slotStartMillis) {}

    private final Findings findings;
    private final Map<Account, Long> netCharges = new HashMap<>();

    /** The events since the settlement was requested, of which it covers only some. */
    private final List<Observation.EventDelivered> concurrentEvents = new ArrayList<>();

    private boolean isSettlementRequested;

    MoneyCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            if (isSettlementRequested) {
                concurrentEvents.add(delivered);
            } else {
                addCharges(delivered.event());
            }
        } else if (observation instanceof Observation.SettlementRequested) {
            isSettlementRequested = true;
        } else if (observation instanceof Observation.SettlementReceived received) {
            checkSettlement(received.settlement());
        }
    }

    private void addCharges(DecodedEvent event) {
        for (int index = 0; index < event.getChangeCount(); index++) {
            Account account = new Account(event.getFeederId(), Slots.getStartMillis(event.getChangeStartMillis(index)));
            netCharges.merge(account, event.getChangeAmount(index), Long::sum);
        }
    }

    private void checkSettlement(Settlement settlement) {
        for (Observation.EventDelivered delivered : concurrentEvents) {
            if (delivered.event().getPosition()
                    < settlement.positionsByShardId().getOrDefault(delivered.shardId(), 0L)) {
                addCharges(delivered.event());
            }
        }
        Map<Long, Long> imbalancesBySlot = new HashMap<>();
        for (SettlementRow row : settlement.rows()) {
            Money money = row.money();
            long netCharge = money.charged().subtract(money.paidToDevices()).longValueExact();
            netCharges.merge(new Account(row.nodeId(), row.slotStartMillis()), -netCharge, Long::sum);
            imbalancesBySlot.merge(
                    row.slotStartMillis(), money.computeImbalance().longValueExact(), Long::sum);
        }
        netCharges.forEach((account, difference) -> findings.checkThat(
                Promise.MONEY,
                difference == 0,
                () -> "the events of " + account + " exceed its settlement by " + difference));
        imbalancesBySlot.forEach((startMillis, imbalance) -> findings.checkThat(
                Promise.MONEY,
                imbalance == 0,
                () -> "the slot at " + Instant.ofEpochMilli(startMillis) + " has an imbalance of " + imbalance));
    }
}
