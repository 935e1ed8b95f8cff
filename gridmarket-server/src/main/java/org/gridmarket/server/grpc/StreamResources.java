package org.gridmarket.server.grpc;

import java.util.concurrent.Executor;
import org.gridmarket.protocol.access.CallerCounter;

/**
 * What the trading streams of a node share.
 *
 * @param retainedBytes the memory held for a caller's subscriptions and for the responses that it has not read
 */
record StreamResources(
        Executor executor, EntryDispatcher dispatcher, CallerCounter streamCounts, CallerCounter retainedBytes) {}
