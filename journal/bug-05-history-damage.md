# A damaged history record reached every replica

- **Found by** an independent test of the storage.
- **Showed:** one bit flipped in a running follower's history. After its two peers had restarted in turn and copied its snapshot, the event was unreadable and the shard stopped.
- **Cause:** a snapshot computed a file's checksum from the disk, and verified only the bytes that the previous snapshot covered. Newer damage got a valid checksum.
- **Fix:** after the file's checksum is computed, `SnapshotWriter` verifies the checksum of each new record, and of each block of a new compressed or statement file. On a mismatch the snapshot fails and the replica recovers from its peers.
- **Test:** `ShardRecoveryTest.recoversFromItsPeersInsteadOfSavingADamagedHistoryRecord`, which failed without the fix. It damages only a raw segment.
- **Cost:** a snapshot reads its new history once more. That was not timed. No format changes.
- **Not covered:** damage that an earlier release has already put in a snapshot, and damage to a state or log archive file between its write and its checksum.
