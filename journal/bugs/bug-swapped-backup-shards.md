# A backup with swapped shard directories was restored

- **Found by** a tester, as a lead.
- **Showed:** after `shards/1` and `shards/2` of a backup were exchanged, the restore succeeded, with a routing table that named the wrong shard for their markets.
- **Cause:** each directory is consistent in itself, and a snapshot does not name its shard.
- **Fix:** before it writes anything, the restore compares each snapshot's markets with the backup's placement, and names the directory and a market. That also covers the backups of earlier releases.
- **Rejected:** a file of manifest digests. It would also refuse one shard's directory from an older backup, which recovery reconciles (`RestoredHeadroomTest`).
- **Test:** `ClusterBackupTest.restoreRefusesSwappedShardDirectories`, which failed without the fix.
