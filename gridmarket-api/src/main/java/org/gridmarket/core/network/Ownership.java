package org.gridmarket.core.network;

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

    /** Returns the sequence of the last event before the present ownership began, or 0. */
    public long getLastForeignSequence() {
        return transfers.isEmpty() ? 0 : transfers.get(transfers.size() - 1).lastEventSequence;
    }
}
