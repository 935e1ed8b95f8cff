# A seller is curtailed and its buyer is not

**Open.** Found by an independent test of limits and curtailment.

- **Symptom:** with 13 kW of base load under a 10 kW substation, derating the seller's feeder leaves a flow of 13 kW, and `audit` passes.
- **Cause:** `Boundary.getSafeLimit` and `getCurtailmentLimit` clamp a negative capacity to zero, as do the audit's `NodeCapacity` and the tests' `NodeModel`.
- **Fix:** none yet. The safe limit may rise to zero only once the subtree has no fill in that direction and can make none.
- **Test:** `FirmFlowTest.buyerIsCurtailedWithTheSellerThatCoversBaseLoad`, an expected failure.
