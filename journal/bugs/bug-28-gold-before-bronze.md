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

A substation carries 7 kW of gold, and a cut-off feeder has 7 kW of bronze that a sell offsets. The limit falls to 3 kW. Only a feeder's own log
can change its fills, so until the partition ends, the flow fits only if gold loses 4 kW. No rule keeps both the rank and the limit.

| Option | Verdict |
|---|---|
| Curtail gold | Chosen. It is refunded and queued again |
| Wait for the feeder | The flow stays 4 kW above the new limit for as long as the partition lasts |
| Let the cut-off feeder curtail at a timeout | It cannot know of the derating, so every partition would curtail. The parent could not count on it either, because a timeout frees no headroom |
| Curtail gold, and exchange it for the bronze when the feeder returns | Possible, but only for the part of the slot that remains. It takes a firm fill when no limit requires that, and after the change was reported effective. Not built |

`FirmFlowTest.goldIsNotCurtailedInPlaceOfBronzeOnACutOffFeeder` is an expected failure.
