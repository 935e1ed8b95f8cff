# A buy fills below an overloaded substation

**Open.** Found by an independent test of limits and curtailment.

- **Symptom:** base load exceeds the limit by 3 kW, a home sells 2 kW, and a buy on its feeder takes those 2 kW.
- **Cause:** an allowance bounds only net flow, and `TargetPlanner` sets no target below a child's floor.
- **Fix:** none yet. A parent needs a signal that stops sales in the row, and an acknowledgement from every child.
- **Test:** `FirmFlowTest.buyWaitsUntilReliefCoversAnAncestorsBaseLoad`, an expected failure.
