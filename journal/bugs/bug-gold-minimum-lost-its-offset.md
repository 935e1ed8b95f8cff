# Silver booked the offset that a gold minimum needed

- **Found by:** The mixed simulation, seed 2,406,618.
- **Symptom:** A gold minimum power needed what its feeder's opposite fills freed, and a grant. Silver booked the first part, and gold got nothing.
- **Cause:** A parent without unsold headroom signalled no maximum allowance, because it separates no orders at a floor of 0 or more. A feeder with a negative floor in a gross row then read its own limit as reachable.
  Keeping the row for gold therefore idled headroom in seed 2,214,472, and had been switched off for negative floors.
- **Fix:** The parent compares the maximum with the child's net flow. The exception is gone. Comparing only with its floor missed a gross row one level down, and idled headroom in seed 11,801,587.
- **Test:** `MixedSimulationTest.goldMinimumGetsItsFeedersOffsetAndAGrant` was an expected failure. Seed 2,214,472 fails if only the exception is removed.
