package org.gridmarket.gateway.stream;

import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.access.Caller;

/** What a gateway needs from the process that hosts it. */
public interface GatewayHost {

    /** Returns a client with the token of the current gRPC call. */
    GridClient getClient();

    BatchSchedule getRounds();

    /** Counts a batch against the caller's rate limits, and returns whether it is within them. */
    boolean admitBatch(Caller caller, int commandCount);
}
