package org.gridmarket.core.view;

import java.util.List;
import org.gridmarket.core.network.ScheduledLimit;

/** The periods for which a market stores a value that an operator can set. */
public record StoredPeriods(
        String marketId,
        List<Long> baseLoadStartsMillis,
        List<Long> supplyStartsMillis,
        List<ScheduledLimit> limits,
        boolean hasMargin) {}
