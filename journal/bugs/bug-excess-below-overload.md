# An ancestor waited for a cut that a subtree could not make

- **Found by** `FaultSimulationTest`, with seed 16,249 of `TIGHT` on commit `ac426a1b`.
- **Symptom.** After all faults had healed, a root kept an excess of 2,445 W, although another feeder had 3,641 W that it could curtail.
- **Cause.** A substation's base load overloaded its export by 2,445 W, and its buys covered exactly that. The root ordered them cut, which
  is safe only once the subtree has no sell. One sell of 12 W remained, [offset on another shard](bug-releases-between-feeders.md) with no
  headroom either way. Siblings made room only for a deadlocked child that requested a grant. This one could use no grant, and requested none.
- **Fix.** After 5 s with a deadlocked child, `TargetPlanner` no longer counts on the flow that the child's negative capacities require. Every
  parent applies that, in both directions. The timeout lets a subtree that can drain do so first, which keeps the ranks.
- **Tests.** `NegativeCapacityTest.deratingCurtailsASiblingOfASubtreeThatCannotDrain` fails without the fix, at two levels and in both directions.
  `deratingKeepsGoldBesideASubtreeThatCanDrain` is its control. The seed passes with only this change.
- **What failed.** An independent test found that one timer for all rows let a deadlock curtail gold in another slot at once. Each row now has its own
  (`deadlockInOneSlotDoesNotCurtailGoldInAnother`).
- **Cost.** A parent stores one expiry for each waiting row. Such a derating takes 5 s longer, and can curtail a higher rank than the fills that stay firm.

## The allowance of the subtree's turns

- **Found by** the same seed, after a change of the supply rules had shifted it.
- **Symptom.** A feeder kept an excess of 4 W, because its cut needed a grant of 4 W.
- **Cause.** A sibling subtree drained in turns of 4 W, and held that allowance throughout. After the timeout, the root still counted on its return, and so cut nobody.
- **Fix.** The siblings make room for that allowance too.
- **Test.** `NegativeCapacityTest.deratingDoesNotWaitForTheAllowanceOfASiblingsTurns`, whose delay of 12 ticks fails without the fix.
- **Cost.** The siblings lose one turn's power more.
