# A seller was curtailed and its buyer was not

- **Found by:** An independent test of limits and curtailment.
- **Symptom:** With 13 kW of base load under a 10 kW substation, derating the seller's feeder left a flow of 13 kW, and `audit` passed.
- **Cause:** `Boundary` clamped a negative capacity to zero when it granted headroom to a curtailment. The audit's `NodeCapacity` and the
  tests' `NodeModel` had the same clamp.
- **Fix:** Relief must cover a confirmed negative capacity until the row is *drained*: the subtree has no fill in it and can make none.
  A parent signals `OVERLOADED` with a new stop version, and each child echoes that version once it is drained. An echo of an earlier
  version counts for nothing, so a delayed summary cannot free the relief. A pending derating in the other direction lends the relief
  that the subtree needs on top of its 1 kW, or the buyers could never go first.
- **Test:** `FirmFlowTest.buyerIsCurtailedWithTheSellerThatCoversBaseLoad`, `NegativeCapacityTest` and `FlowAuditTest`. With the corrected
  `NodeModel` and without the fix, the first fails, as do 271 of the 300 standard seeds of `FaultSimulationTest`.
- **Cost:** Two columns in a summary and one in a signal. The seller's derating stays pending while a feeder that may buy is cut off.
  `ProgressChecker` now counts a negative capacity in the size of a turn, because a turn above it would break that limit.
