# A recovery that missed a drain stopped another cell

- **Found by** an independent test of the operator's tools.
- **Showed:** the first cell was recovered from a node that had missed a drain in the second cell. One shard of the intact cell had no known leader, and the recovered shards waited for it.
- **Cause:** the recovered control state assigned the second cell to its old nodes, while its Raft groups had the new ones.
- **Fix:** a node keeps the cached view that a recovery replaces. If that view is later than the survivor's, the node commits its members and the other cells' assignments again.
- **Test:** `LostCellTest.recoveryThatMissedADrainInAnotherCellKeepsThatDrain`. Without the fix, the cluster never became healthy.
- **Limit:** that view is in memory only, and is ignored once a node has been added, replaced or removed after the recovery.
