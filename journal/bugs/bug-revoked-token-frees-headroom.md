# A revoked token freed headroom in a cut-off cell

- **Found by** a review of the project's records.
- **Symptom.** Nodes that were cut off together from the control shard accepted a revoked token's lower forecast, its supply, a lower measurement and a device's higher rating, without a time bound.
- **Cause.** `LiftGuard` asked the control shard only for limits, margins, ratings and switches.
- **Fix.** It also asks for forecasts, supply and a device's higher rating. A measurement may show an overload, so it is not refused: if no confirmation comes within 1 s, the leader marks it in the log, and it then only raises a reduction.
- **Not chosen.** Refusing a request with one low measurement would also drop its high ones. Comparing with the last measurement at the leader misses a fall that comes from a rise of the expected flow.
- **Test.** `TokenReachTest.cellThatMissedARevocationTradesAndDeratesButLiftsNothing` has these calls. The forecast got 200 before, and the low measurement lowers the reduction if the mark is ignored.
- **A regression,** found by an independent test of this fix: without the control shard, the queue of confirmations filled, and 57% of 50 measurements a second got 429.
  Concurrent calls now share a read, so the queue holds one. The same test sends 100 measurements at once, and failed before.
- **Cost.** Each upload and each request with measurements waits for a read of the control shard. Without that shard, forecasts and supply get 503, and a measurement takes 1 s longer.
