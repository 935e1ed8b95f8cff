# A leader on a full core kept its shard beside an idle follower

- **Found by** runs on twelve and 48 one-core machines; see [where the time goes](../where-time-goes.md).
- **Cause:** a shortage of CPU moved a shard only to a node with twice the share of a core. A leader with over half a core thus stayed, however late its entries were.
- **Fix** (`7881a974`): a leader with overdue entries and under 0.1 idle cores also moves to a follower with over 0.2.
- **Test:** `SlowLeaderDetectorTest.movesSaturatedLeaderOnlyToAFollowerWithIdleTime`. Its first two cases meet no other rule.

A second reader found no fault in safety: the successor must still have applied as much as the leader, for 400 ms. Two weaknesses remain, both from reading:

- A node counts as idle for its first 3 s, and wherever the cores' times are unknown. Under a container's quota it reports the host's idle cores.
- The backoff is extended only by a slow disk or by under half a core. A node that gave up its shard by this rule gets it back after a minute, and can lose it again.
  The backoff then grows to 4 and 16 minutes. That may be part of the two changes of leader a minute on 48 machines.
