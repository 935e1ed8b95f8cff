package org.gridmarket.core.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.ShardQueries;

/** Follows one shard's measured reductions. No operation states them, and they also change with forecasts and slots. */
public final class ReductionLog {
    private Map<String, MeasuredReduction> reductionsByMarketId = new HashMap<>();

    /** Must follow each input. Returns the reductions that have changed, with zeros for those that have ended or left the shard. */
    public List<MeasuredReduction> pollChanges(ShardQueries queries) {
        List<MeasuredReduction> changes = new ArrayList<>();
        Map<String, MeasuredReduction> previous = reductionsByMarketId;
        reductionsByMarketId = new HashMap<>();
        for (MeasuredReduction reduction : queries.listReductions()) {
            reductionsByMarketId.put(reduction.marketId(), reduction);
            if (!reduction.equals(previous.remove(reduction.marketId()))) {
                changes.add(reduction);
            }
        }
        previous.keySet().forEach(marketId -> changes.add(new MeasuredReduction(marketId, 0, 0, 0, 0, true)));
        return changes;
    }
}
