package org.gridmarket.server.grpc;

import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.protocol.v1.OperationProto;

/** Bounds the time for which one request's operations hold up their shard. The unit is the visit of one scheduled limit. */
final class OperationBudget {
    /** About 0.2 s; see journal/bugs/bug-limits-stall-shard.md. */
    private static final long MAX_COST = 800_000;

    private static final long OPERATION_COST = 500;
    private static final long SLOT_COST = 3;

    /** The feeder's and its ancestors' rows in the next tick. A whole network's forecasts thus take several entries. */
    private static final long FORECAST_COST = 6000;

    /** A change of capacity or supply revisits every slot of its market. */
    private final long reviewCost;

    private long totalCost;

    OperationBudget(MarketParameters parameters) {
        reviewCost = OPERATION_COST + SLOT_COST * MemoryModel.countSlots(parameters);
    }

    /**
     * Adds the cost of {@code operation}, and returns whether the total fits. The first operation always does.
     *
     * @param limitCount the scheduled limits of its market
     */
    boolean tryAdd(OperationProto.Operation operation, int limitCount) {
        if (MemoryAdmission.changesLimits(operation)) {
            totalCost += reviewCost + limitCount;
        } else if (operation.hasSetBaseLoad()) {
            totalCost += reviewCost + FORECAST_COST;
        } else if (operation.hasSetMargin() || operation.hasPublishSupply()) {
            totalCost += reviewCost;
        }
        return totalCost <= MAX_COST;
    }
}
