# A node whose replica kept failing was never replaced

- **Found by** a developer's check of status, alerts and replacement against diverged, damaged and full nodes.
- **Showed:** a replica restarts in a loop, as on a full disk. Its node answers status requests, so the spare stays idle and the shard runs on two copies.
- **Cause:** only an unreachable node counted as dead.
- **Fix:** a replica reports for how long each of its restarts has failed again. Its node is replaced once that reaches the replacement delay. So is an absent node that answers but does not serve.
  The first five failures do not count, because a dispute or a skipped input restarts a replica on purpose.
- **Test:** `MaintenanceTest.spareReplacesARunningNodeWhoseReplicaKeepsFailing`, which timed out without the fix. No test has a node that does not serve.
  A real node with `ENOSPC` on every write was replaced after 36 s, in one run. Meanwhile `cluster status` exited with 1, and its `ready` was 0.
- **Cost:** a leader asks an absent member for its status twice a second.

The leader's own view does not suffice: a replica on a full disk answers heartbeats between two failures.

## Status hid a disputed leader

- **Cause:** `cluster status` and the metric `ready` ignored what a leader waits for. A leader that only the log contradicts could thus stop its shard while both were fine.
- **Fix:** both treat a leader like a follower. `ReplicaNotReady` then fires.
- **Test:** `ReplacementTest.statusNamesALeaderWhoseStateIsDisputed`, which failed without the fix. The metric has none.
