# `audit` failed after a forced recovery that missed two moves of one market

An independent test of the operator's tools moved a market inside a cell and then out of it, and recovered that cell from a replica that had missed both moves.
The cluster was right, but `audit` reported the market on two shards, in 2 of 2 runs.

Both shards of the cell log a repair: one holds an outdated copy, and the other lost the arrival too. `MoveAudit` accepted the second repair only between the
first and the arrival, and either repair let the arrival be merged. Nothing orders the two repairs.

An arrival now waits until no shard owns its markets. The repair of a shard without the market changes no owner, wherever it is merged. An outdated
copy that is never dropped still shows as a market on two shards.

`MoveAuditTest.acceptsTheRepairOfASkippedShardAtAnyPosition` fails without the fix in two of its three orders.
