# A backup failed if a feeder was added meanwhile

- **Found by** the fault check, and reproduced by an independent test.
- **Showed:** "markets are moving or a cell is forming", although nothing moved.
- **Cause:** any change of the market list failed the backup, because a parent's snapshot could know a child that no snapshot held.
- **Fix:** the backup lists only the markets that were open before their shard's export, and exports a shard again if it has since opened a feeder that the parent's
  snapshot may know. The census of a restored cluster adds any other feeder that a snapshot holds.
- **Test:** `ClusterBackupTest.restoresAfterFeedersWereAddedBetweenTheExports`, which failed without the fix.
- **Cost:** some shards take a second snapshot.
