package org.gridmarket.simulation.virtual;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.FlowAudit;
import org.gridmarket.core.audit.MoneyAudit;
import org.gridmarket.core.audit.SupplyAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;

/** Feeds one simulated shard to the audits of events, flows, money and supply cost. */
final class ShardAudit {
    private final EventAudit events;
    private final FlowAudit flows;
    private final MoneyAudit money;
    private final SupplyAudit supply = new SupplyAudit();
    private final Violations violations;
    private final Set<String> pendingMarketIds = new LinkedHashSet<>();

    ShardAudit(Violations violations) {
        this.violations = violations;
        events = new EventAudit(violations);
        flows = new FlowAudit(violations);
        money = new MoneyAudit(violations);
    }

    void addOperation(Operation operation, long marketMillis) {
        flows.apply(operation);
        money.apply(operation);
        supply.apply(operation, marketMillis);
        if (operation instanceof Operation.SetLimit limit) {
            pendingMarketIds.add(limit.marketId());
        }
    }

    void addEvent(DeviceEvent event) {
        events.accept(event);
        flows.accept(event);
        money.accept(event);
        supply.accept(event);
    }

    void addPosting(Posting posting) {
        money.accept(posting);
        supply.accept(posting);
    }

    void addSettlement(SettlementRow row) {
        money.accept(row);
        supply.accept(row);
    }

    /** Checks the flows after a tick or a command. */
    void checkCommit() {
        flows.checkCommit();
    }

    void addTick(ShardQueries queries) {
        supply.acceptTick(queries);
        markEffectiveLimits(queries);
    }

    private void markEffectiveLimits(ShardQueries queries) {
        for (String marketId : List.copyOf(pendingMarketIds)) {
            if (!requireNonNull(queries.findMarket(marketId))
                    .overview()
                    .changeStatus()
                    .isPending()) {
                pendingMarketIds.remove(marketId);
                flows.markEffective(marketId, queries.getMarketMillis());
            }
        }
    }

    /** Ends the audit. Every slot must have settled. */
    void finish() {
        flows.finish();
        money.compare(List.of());
        supply.check(0, violations);
    }
}
