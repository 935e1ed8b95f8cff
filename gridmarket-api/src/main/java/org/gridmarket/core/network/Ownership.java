package org.gridmarket.core.network;

import java.util.ArrayList;
import java.util.List;

/**
 * The aggregators that have owned a device. All changes of one event belong to one of them, because a transfer first ends the
 * device's orders.
 *
 * @param transfers the earlier owners, oldest first
 * @param aggregatorId the present owner. Like any owner, it may be {@link Device#NO_AGGREGATOR}
 */
public record Ownership(List<Transfer> transfers, String aggregatorId) {
    /** The end of an aggregator's ownership, with the sequence of the last event that belongs to it. */
    public record Transfer(String fromAggregatorId, long lastEventSequence, long timeMillis) {}

    /** One ownership, which has the events in {@code (afterSequence, lastSequence]}. */
    public record Period(String aggregatorId, long afterSequence, long lastSequence) {}

    public Ownership {
        transfers = List.copyOf(transfers);
    }

    public String findAggregatorId(long timeMillis) {
        for (Transfer transfer : transfers) {
            if (timeMillis < transfer.timeMillis) {
                return transfer.fromAggregatorId;
            }
        }
        return aggregatorId;
    }

    /** Returns each ownership in order, the present one included. */
    public List<Period> listPeriods(long lastEventSequence) {
        List<Period> periods = new ArrayList<>();
        long afterSequence = 0;
        for (Transfer transfer : transfers) {
            periods.add(new Period(transfer.fromAggregatorId, afterSequence, transfer.lastEventSequence));
            afterSequence = transfer.lastEventSequence;
        }
        periods.add(new Period(aggregatorId, afterSequence, lastEventSequence));
        return periods;
    }
}
