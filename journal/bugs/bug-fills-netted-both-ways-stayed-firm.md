# Fills that an earlier release netted both ways stayed firm, even in an outage

- **Found by:** Fuzzing upgrades from 0.2.0, in 38 of 3,000 trees.
- **Symptom:** A buy and a sell on two feeders relied on each other below limits with no headroom. No derating could cut either, unless it was an outage and all markets shared a shard.
- **Cause:** A commit changes the feeders of one shard, and any cut of one side exceeded a limit. [Netting on one side](../one-sided-netting.md#slots-that-were-stored-with-pledges-on-both-sides) has the proof.
- **Fix:** If such a slot has an excess, and its headroom would need over 20 turns, `JointCurtailment` empties it in one input. It also takes all allowances in the subtree to 0, because the curtailed orders would otherwise
  fill again against pledges that have no flow. The leader of the parent's shard first moves the markets that hold any allowance in the slot to that shard. A slot with no excess stays as it is.
- **Not built:** Refusing the upgrade. The earlier release runs the pause, so the new one could refuse only after the nodes have stopped, and a recovery can leave the same state.
- **Tests:** `InterruptedTradesUpgradeTest` has the derating on one shard, which was an expected failure, and the outage on several. `JointCurtailmentMoverTest` has the choice of moves.
- **Cost:** All fills of the slot in that subtree go, although a part might fit. The markets stay on that shard until the next `rebalance`.
- **Memory:** the move was refused from 80% of the destination's limit, like any other. It may now go up to 112.5%, as an operator's limits do, although orders stop at 100%. `MemoryAdmissionTest` has the case.
- **Open:** beyond that the move is still refused, and repeated every 30 s, since the node could run out of heap. The change stays pending until the operator moves other markets away or raises the heap.
  Choosing the shard with the most room was not built: the ancestor would have to move too, and no shard may fit the subtree.
