# A derating curtails gold and spares bronze

**Open.** Found by an independent test of limits and curtailment.

- **Symptom:** a bronze buy that a sell on its own feeder offsets stays firm, while gold on another feeder is cut.
- **Cause:** `TargetPlanner.computeCurtailedFloor` never cuts a floor below zero.
- **Fix:** none yet. A summary needs the lowest floor that the subtree's opposite capacities allow.
- **Test:** `FirmFlowTest.bronzeBesideASellerIsCurtailedBeforeGold`, an expected failure.
