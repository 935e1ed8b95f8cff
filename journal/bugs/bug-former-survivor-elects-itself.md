# A former survivor elected itself while it caught up, and overwrote the cell's log

- **Found by** an independent test of the replication fixes.
- **Showed:** a node that had once been force-recovered returned with an empty disk, and the leader was killed while it caught up. It led alone from
  index 215 of over 615, and 120 acknowledged commands were lost, in 2 of 2 runs. `cluster status` was healthy afterwards.
- **Cause:** a prefix of the log names that node as the only member. The rejoin gate stopped only vote requests, and a group of one sends none.
  Without a leader, or after a failure of its run, the replica also took its own report as that of every member, and opened the gate.
  A follower's snapshot from that period had the same effect, because the library elects an only member at its start.
- **Fix:** the election timer does not expire until the gate opens, and a replica that has not caught up needs its peers' reports.
  A follower offers no snapshot whose only member is the node that asks, and takes a newer one.
- **Cost:** one more snapshot in that case, and a field in `SnapshotInquiry`.
- **Tests:** `FormerSurvivorTest`, whose three cases failed without the fix.
