# A derating below base load kept buys firm

- **Found by:** An independent test of limits and curtailment.
- **Symptom:** With 8 kW of base load, a 7 kW sell and a 7 kW buy, a 5 kW limit became effective with no curtailment.
- **Cause:** `Capacity.computeExcessWatts`, `Boundary.getCurtailmentLimit` and `Curtailer` clamped a negative capacity to zero.
- **Fix:** Fills are cut until the flow fits or the row is drained, and the change is pending until then. A parent that cannot make the flow
  fit signals `CURTAIL_ALL`. A feeder whose two limits exclude each other curtails opposite fills together. State from an earlier
  release is checked at its first tick.
- **Test:** `FirmFlowTest.deratingBelowBaseLoadCurtailsBuys`, which fails without the fix, `NegativeCapacityTest`, and
  `ReleasedStateTest.curtailsAndRefundsAnOverloadThatRulesVersionTwoStored`.
- **Cost:** A derating below base load is effective only when every feeder below it has answered. An upgrade curtails such stored fills.
