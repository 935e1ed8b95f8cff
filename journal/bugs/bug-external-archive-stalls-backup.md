# A damaged file of the external archive stalled every backup

- **Found by** a tester of operator procedures, who flipped a bit in the file to which a leader linked.
- **Showed:** `cluster backup` printed nothing for over 70 s.
- **Cause:** a linked file is no evidence about its replica, so the leader rightly did not recover. The backup then asked that leader again for five minutes.
- **Fix:** the backup takes that shard from another replica. If none can read its files, it fails at once and names them.
- **Test:** `ClusterBackupTest.backupAvoidsAReplicaWithADamagedExternalFileAndFailsIfAllHaveOne`, which fails without the fix.
- **Cost:** a backup no longer waits for an archive that is unreachable from all three nodes.
