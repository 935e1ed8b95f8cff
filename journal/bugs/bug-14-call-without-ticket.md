# A call without a ticket reversed a later change (partly open)

- **Found in** the project's records, and reproduced with a stopped node.
- **Symptom.** A gRPC call without a ticket waited in a stopped node, and then overwrote a later change. HTTP calls could do so too.
- **Cause.** Such a gRPC call had no age. For HTTP, the backlog of a stall was assumed to be read within 200 ms, and a request that waited
  for its TLS handshake counted as new.
- **Fix.** A probe passes through the selector and the workers, or the gRPC event loops, and a stall lasts until a probe that began after it
  is done. A connection's first HTTP request dates from any stall since the connection arrived. A stall counts from 300 ms, not 600 ms,
  which exceeded the half second from which calls are ordered.
- **Test.** `StoppedNodeTest.changesThatWaitedInAStoppedNodeReverseNoLaterOnes`, which fails without the fix.
- **A further case,** from an independent test of that fix: an HTTP request that waited behind its connection's previous response was read after
  the probe, and reversed a margin in a few of 100 calls. It now dates from a stall during that response (`ArrivalEstimatorTest`).
- **Cost.** Ten probes a second for each server.
- **Open.** A caller's own retry without a ticket has the same bytes as a new call that restores the old value, so no node can tell them
  apart. Remembering recent request bodies would refuse an operator's second cycle of derating and restoring, and a refused
  derating is worse. Refusing every call without a ticket, or every such call that lifts a restriction, would break the released API. The Java client
  retries only with its ticket, and the CLI only a request that was not sent. `ChangeOrderTest.retryWithoutATicketDoesNotReverseALaterChange`
  is the expected failure. A gRPC call without a ticket that waits for a new connection is likewise dated on arrival.
