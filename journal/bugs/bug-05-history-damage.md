# A damaged history record reached every replica

- **Found by** an independent test of the storage.
- **Showed:** one bit flipped in a running follower's history. After its two peers had restarted in turn and copied its snapshot, the event was unreadable and the shard stopped.
- **Cause:** a snapshot computed a file's checksum from the disk, and verified only the bytes that the previous snapshot covered. Newer damage got a valid checksum.
- **Fix:** after the file's checksum is computed, `SnapshotWriter` verifies the checksum of each new record, and of each block of a new compressed or statement file. On a mismatch the snapshot fails and the replica recovers from its peers.
- **Test:** `ShardRecoveryTest.recoversFromItsPeersInsteadOfSavingADamagedHistoryRecord`, which failed without the fix. It damages only a raw segment.
- **Cost:** a snapshot reads its new history once more. That was not timed. No format changes.
- **Not covered:** damage that an earlier release has already put in a snapshot, and damage to a state or log archive file between its write and its checksum.

## The script that first showed it

`history_damage_spreads.py` requires each restarted peer to copy a snapshot at its first restart. With the fix it exits with 2 (precondition missed): the follower
finds the flipped bit while it writes that snapshot, offers none, and recovers from its peers.

On 0.3.0 it can also exit with 2 because a batch stays undecided. The script has stopped the standby, and the follower finds the bit in a snapshot during the load, so the shard
has one sound replica and rightly waits. A copy that ends the load at that point passed in one run: the event was readable, the shard decided, and only the follower had damage.

Another copy repeats the load and the two restarts until both peers have copied a snapshot, and doubles the load in each round. It keeps the original checks, and also
fails if a node other than the follower reports damage to its own files. Each result is one run.

| Release | Event readable | Shard decides | Nodes with damage | Exit code |
|---|---|---|---|---|
| `55f484b` | No, 503 | No | The follower and the leader | 1 |
| `96609177` | Yes | Yes | The follower | 0 |
