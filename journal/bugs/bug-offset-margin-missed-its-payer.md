# The margin of a dependent fill missed the removed device

- **Found by:** An independent tester, in 8 of 8 trees on real nodes. An owner removed its seller, and four homes gained £0.50 with no net flow. Random removals in the engine lowered the release margin in 19 of 600 trees.
- **Cause:** The [margin](bug-forced-release-moved-money.md) passed up to the binding market. If both feeders had a lower common parent, that parent had given the freed headroom to the seller before the margin came back from another shard.
  A feeder also dropped the margin of a fill that had made room for its own dependent cut.
- **Fix:** The first market with a child that awaits the headroom divides the margin. A feeder without a liable fill sends it on with the margin of its own cut.
- **Tests:** `ForcedReleaseTest.ownerPaysIfTheBindingMarketIsAboveTheCommonParent` and `ownerPaysForAFillThatReliesOnADependentFill` failed without the fix.
- **Cost:** If two removals or a derating await headroom in one row at once, the nearest can get the other's margin.
- **Open:** If the first cut leaves a fill below its minimum power, and the rest must wait for headroom, the device is released first and the operator pays for that rest. That is 4 of 1,500 random trees, and it has an expected failure.
  So has a part-slot fill that a parent cuts to make room for a dependent cut on the same feeder. Four more of 2,700 trees lost 0.3p to 12p, for causes that are not traced.
  Holding the release until every remainder has gone would keep a removed device's fill firm behind a partition, so it was not built.
