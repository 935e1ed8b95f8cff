package org.gridmarket.replication.rejoin;

import org.gridmarket.replication.storage.LogPosition;

/**
 * An upper bound on what a replica may have promised before it started.
 *
 * @param term it must reject older terms, and grant no vote in this one
 * @param position it must hold a log this complete before it campaigns, votes freely or answers reads
 */
public record RejoinTarget(long term, LogPosition position) {}
