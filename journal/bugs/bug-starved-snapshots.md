# A backup and a restarted node waited for starved snapshots

- **Found by** an independent test of overloads, on a saturated cell.
- **Symptom.** `cluster backup` failed after 343 s. A restarted node waited the whole 60 s for a peer's snapshot, and was ready after up to 91 s.
- **Causes.** Snapshots ran at nice 19, and got 2 s of CPU time in 135 s. A backup's was never urgent, and an urgent request had no effect on a running one. A backup's call had the client's deadline
  of 30 s, and each retry took a new read barrier, for which the snapshot of the earlier attempt was too old.
- **Fix.** Routine snapshots run at [nice 10](../thread-priorities.md), and requested ones at 5. A request also raises the remaining step of a running snapshot. A node answers an export within 2 s, if need be
  with the log index that it is waiting for. The backup repeats its request with that index for up to ten minutes, so it accepts the snapshot that it started.
- **Result.** On a shared machine, two backups took 18 and 16 s. The restarted node had its snapshots within 27 s, and was ready after 77 s, in one run.
- **Tests.** `SnapshotPriorityTest`, `SnapshotExportsTest` and `ClusterBackupTest.repeatsAPendingExportWithItsIndex`.
- **Cost.** Two additive fields in the maintenance protocol. A snapshot that no replica may take, as during a dispute, now fails a backup after ten minutes instead of five.
