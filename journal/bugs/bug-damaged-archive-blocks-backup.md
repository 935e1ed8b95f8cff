# Damage in a leader's archived log failed every backup

- **Found by** a tester of operator procedures, who flipped one bit in an archived log file of a shard's leader.
- **Showed:** each `cluster backup` failed with "checksum mismatch after the download" and named no node, until that node restarted. No data was lost.
- **Cause:** only the receiver verified an exported file, so the leader never learned of the damage. A transfer to a peer already verified it at the source.
- **Fix:** both read through `StoredSnapshot.readChunk`, which verifies a file before its first chunk. The leader recovers from its peers, and the same backup starts again on the next leader.
- **Test:** `ClusterBackupTest.leaderWithADamagedArchiveRecoversAndTheBackupSucceeds`, which failed without the fix.
- **Cost:** a backup and a restore read each source file twice.
