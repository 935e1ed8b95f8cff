# A derating curtailed gold and spared bronze

- **Found by:** An independent test of limits and curtailment.
- **Symptom:** A bronze buy that a sell on its own feeder offset stayed firm, while gold on another feeder was cut.
- **Cause:** `TargetPlanner.computeCurtailedFloor` never cut a floor below zero.
- **Fix:** A summary reports the lowest floor that the subtree's opposite capacities allow, and a mandatory target may go down to it. The
  flag `BELOW_ZERO` tells such an order from a target that only repeats a negative floor. Relief that a waiting curtailment will remove
  does not count: without that, two cases of `CurtailmentDeadlockTest` never finish. A market that recovers or is cut off is not cut
  below zero, because it can get no grant: `RecoveryTest.recoveringFeederIsNotCutBelowZero` and
  `FirmFlowTest.deratingDoesNotWaitForBronzeBesideASellerOnACutOffFeeder` fail without those exceptions.
- **Test:** `FirmFlowTest.bronzeBesideASellerIsCurtailedBeforeGold`, which fails without the fix, and
  `bronzeSellIsCurtailedFirstAsFarAsItsFeedersImportLimitAllows`.
- **Cost:** One column in a summary. Such a cut may need a grant in the opposite direction first.

## A feeder that is cut off (open)

While the feeder with the offset bronze fill is cut off, nothing can curtail that fill. The parent must either curtail gold elsewhere or
leave the limit exceeded, so no rule keeps both the rank and the limit. It keeps the limit. Restoring the rank after the feeder returns
would curtail a firm fill although the flow fits, and is not done. `FirmFlowTest.goldIsNotCurtailedInPlaceOfBronzeOnACutOffFeeder` is an expected failure.
