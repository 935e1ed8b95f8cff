package org.gridmarket.scenario;

import org.gridmarket.core.market.Operation;

/** A {@code PublishSupply} or {@code SetLimit} operation with the time at which it becomes known. */
public record TimedOperation(long timeMillis, Operation.OnMarket operation) implements TimelineEntry {}
