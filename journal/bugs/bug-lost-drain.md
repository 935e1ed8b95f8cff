# A recovery that missed a drain stopped another cell

- **Found by** an independent test of the operator's tools.
- **Showed:** the first cell was recovered from a node that had missed a drain in the second cell. One shard of the intact cell had no known leader, and the recovered shards waited for it.
- **Cause:** the recovered control state assigned the second cell to its old nodes, while its Raft groups had the new ones.
- **Fix:** a node keeps the cached view that a recovery replaces. If that view is later than the survivor's, the node commits its members and the other cells' assignments again.
- **Test:** `LostCellTest.recoveryThatMissedADrainInAnotherCellKeepsThatDrain`. Without the fix, the cluster never became healthy.
- **Limit:** that view is in memory only, and is ignored once a node has been added, replaced or removed after the recovery.

## In the recovered cell itself

- **Found by** a tester of operator procedures, as a lead.
- **Showed:** a node that had been drained and removed was a member again, and was assigned its replicas.
- **Cause:** the first fix left the recovered cell alone, because a node cannot tell which of its members is the survivor.
- **Fix:** the removed node retires in favour of its successor, is no spare meanwhile, and is removed with its last replica. That is safe even if it is
  the survivor: a group below three members now also grows while one of them retires.
- **Tests:** `LostCellTest.recoveryThatMissedARemovalInItsOwnCellRepeatsThatRemoval`, which failed without the fix, and `ReplacementTest`. No test has a retiring survivor, and [that case fails](bug-replaced-survivor.md) if its three successors return.
- **Limit:** the same as above. A drain without a removal is not repeated.
