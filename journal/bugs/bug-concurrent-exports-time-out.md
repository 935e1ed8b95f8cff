# No aggregator got its orders when all asked at once

- **Found by** an independent test of overloads.
- **Showed:** At the peak, 0 of 100 aggregators had their live orders after 160 s. With 5 million orders, the operator's export always got 429.
- **Causes:** Each token's scan built a record for every device of the shard. All scans shared one thread, so all ended after the 30 s of an HTTP request. A scan went on after that timeout, beside its own repeat.
  An export had to fit 256 MiB.
- **Fix:** An index of each feeder's devices by owner and id, turns, cancellation and a file for what exceeds the memory; see [the snapshot's design](../order-snapshot.md#many-exports-at-once).
- **Tests:** `OrderScanCostTest`, `HttpServerTest.queriesOfAHandlerStopAfterItsTimeoutOrADisconnection`, `HttpServerTest.handlerWithItsOwnTimeoutIsNotTimedOut` and
  `ShardServicesTest.skipsAQueryWhoseCallEndedWhileItWasQueued` fail without their parts. `ExportQuotaTest` and `ScanQueueTest` cover the file and the turns.
- **Cost:** 4 bytes for each device once a token has exported. A peer that half-closes its connection counts as gone after 1 s.
