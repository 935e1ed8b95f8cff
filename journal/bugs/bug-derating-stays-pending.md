# An excess was not curtailed in 11 of 100,000 simulation seeds

- **Found by** `FaultSimulationTest`, with seeds 1 to 25,000 of each workload.
- **Symptom.** After the faults had healed, a market kept an excess beyond the timeout of `CHANGES_BECOME_EFFECTIVE`.
- **Tests.** Each test below fails without its fix. Seeds are those of commit `21b8625b`, because every change of the rules shifts them.
- **Cost.** A parent clears a row in every tick while its children's floors exceed the curtailment limit. The third fix curtails every
  fill of one direction in the slot.

| Cause | Fix | Test |
|---|---|---|
| A parent planned a cut below zero while a child's link was stale, and so cut nothing. A link can become fresh without a changed row, and only a market with an excess of its own planned again (7 seeds) | `Clearing` keeps such a row scheduled | `FirmFlowTest.cutBelowZeroReachesAFeederThatWasCutOff` |
| The same in reverse, found by reading: an ancestor counted on the cut of a feeder that was cut off from its substation | Under a mandatory target, `LOWEST_FLOOR` leaves out cut-off children | `FirmFlowTest.ancestorsDeratingDoesNotWaitForBronzeBesideASellerOnACutOffFeeder` |
| With limits of zero, the opposite capacity equals the relief that a negative capacity needs. No turn was possible, and the row was not drained (2 seeds) | A deadlock there signals `CURTAIL_ALL` | `NegativeCapacityTest.rowIsDrainedWhereTheOppositeLimitCarriesExactlyTheRelief` |
| A deadlocked parent requested allowance up to zero, although its confirmed negative capacity let it pass none on. Its sibling needed that allowance (1 seed) | `SummaryWriter.capFloor` uses the capacity of a turn | `NegativeCapacityTest.headroomThatANegativeCapacityCannotUseGoesToASibling` |
| Found by a random test of deratings in both directions. A feeder curtailed a buy and a sell together, and `Crosser` refilled them in the same tick, without end | Nothing crosses in a slot under a cut below zero | `FirmFlowTest.deratingInBothDirectionsDoesNotRefillCrossedBronze` |
| In one seed of a later build, a parent lifted a cut each time just before the child got the grant for it | The order lasts as long as the opposite cut that waits for it | `NegativeCapacityTest.orderThatAnOverloadWaitsForLastsUntilItsCutIsDone`, the only one of 38,150 random small scenarios that stalls just without the fix |

## Errors of the checker

- In `TIGHT` 11023 the markets were curtailing in the largest safe turns, of 22 W. An ancestor's two limits set that size, and
  `ProgressChecker` computed it only from the path of each direction.
- `STANDARD` 8945 took safe turns of 13 W. The checker expected none, because it counts every pending forecast as confirmed.
- `dependsOnRelief` waived progress in any slot with netted fills below a negative capacity, even without an excess. Now the waiver
  needs an excess in the slot. Without any waiver, `MINIMUM_POWER` 15530 and `TIGHT` 18252 failed after the first four fixes. In both, every turn would break a confirmed limit.
- `SafeTurns` has since [replaced](../review-of-changed-checks.md) the three exemptions above.
- An order with any pending release was exempt from the minimum power, and cancelled orders were not checked. Now only an amendment
  exempts a fill, and only until a curtailment cuts it.
