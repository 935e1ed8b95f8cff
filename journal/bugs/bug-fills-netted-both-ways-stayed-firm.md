# Fills that an earlier release netted both ways stayed firm, even in an outage

- **Found by:** Fuzzing upgrades from 0.2.0, in 38 of 3,000 trees.
- **Symptom:** A buy and a sell on two feeders relied on each other below limits with no headroom. No derating could cut either, unless it was an outage and all markets shared a shard.
- **Cause:** A commit changes the feeders of one shard, and any cut of one side exceeded a limit. [Netting on one side](../one-sided-netting.md#slots-that-were-stored-with-pledges-on-both-sides) has the proof.
- **Fix:** If such a slot has an excess, and its headroom would need over 20 turns, `JointCurtailment` empties it in one input. It also takes all allowances in the subtree to 0, because the curtailed orders would otherwise
  fill again against pledges that have no flow. The leader of the parent's shard first moves the markets that hold any allowance in the slot to that shard. A slot with no excess stays as it is.
- **Tests:** `InterruptedTradesUpgradeTest` has the derating on one shard, which was an expected failure, and the outage on several. `JointCurtailmentMoverTest` has the choice of moves.
- **Cost:** All fills of the slot in that subtree go, although a part might fit. The markets stay on that shard until the next `rebalance`.
- **Memory:** the move was refused from 80% of the destination's limit, like any other. It may now go up to 112.5%, as an operator's limits do, although orders stop at 100%. `MemoryAdmissionTest` has the case.
- **Refusal:** an upgrade whose moves would not fit does not complete. Each leader reports the markets of slots without headroom for turns, and the size of each of its own, before it executes any input.
  The gate adds their subtrees to each node that would receive them. Nothing has changed by then, so the operator can raise the heap or start the earlier release.
  `PendingUpgradeTest.waitsWhileInterdependentMarketsDoNotFitTheirAncestorsNode` failed without the check, and `InterruptedTradesUpgradeTest.marketsThatMustMoveAreKnownBeforeTheFirstInput` shows the report on a stored state. No test runs the refusal on real nodes.
- **Limit:** the memory is not reserved. If orders take it between the upgrade and a derating of such a slot, or a recovery leaves such fills, the move is repeated every 30 s, and the change stays pending until there is room.
  Choosing the shard with the most room was not built: the ancestor would have to move too, and no shard may fit the subtree.
  `InterruptedTradesUpgradeTest.deratingCurtailsNettingOnBothSidesWhoseMarketsCannotMove` is an expected failure. It omits the move, and 10 kW stay firm under a limit of 1 kW.
