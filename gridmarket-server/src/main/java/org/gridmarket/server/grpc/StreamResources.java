package org.gridmarket.server.grpc;

import java.util.concurrent.Executor;
import org.gridmarket.protocol.access.CallerCounter;

/**
 * What the trading streams of a node share.
 *
 * @param catchUpExecutor serves the streams that are far behind in the history, in turn, so that they delay no other stream
 * @param retainedBytes the memory held for a caller's subscriptions and for the responses that it has not read
 */
record StreamResources(
        Executor executor,
        Executor catchUpExecutor,
        EntryDispatcher dispatcher,
        CallerCounter streamCounts,
        CallerCounter retainedBytes) {}
