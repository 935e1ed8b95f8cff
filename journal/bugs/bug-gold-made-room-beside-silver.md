# Gold made room for a cut while silver kept power

- **Found by:** The mixed simulation, seed 13,001,861 with `SELLS,PART_SLOTS,DERATINGS,MEASUREMENTS`.
- **Symptom:** Part-slot sells were curtailed so that a buy could go. Silver lost 3,121 W and kept 163 W, which gold then lost.
- **Cause:** The export target kept silver and gold, so its limit was their present flow. The cut of silver was sized for that limit and lowered it, and the pass had moved on to gold.
- **Fix:** A cut that makes room is sized for the target itself.
- **Test:** `MixedSimulationTest.silverMakesAllTheRoomBelowATargetThatKeepsIt` runs that seed, which failed without the fix.
