# A replica that diverged by a tick was never detected

- **Found by** an independent test of [bug 12's fix](bug-12-diverged-leader.md), which made one follower skip 22 ticks and an order.
- **Showed:** no replica reported a difference. After a failover, the acknowledged order was missing.
- **Cause:** every fourth executed tick is a checkpoint, and only hashes of the same entry were compared. The replicas had no checkpoint in common.
- **Fix:** a peer's checkpoint between two of the replica's own, or a logged one that it lacks, is a contradiction.
- **Tests:** `DivergedLeaderTest.leaderWithAnotherTickCountRecovers`, which failed without the fix, and three cases of `DivergenceDetectorTest`.
- **The same in `audit`,** found by reading: it ignored a logged hash of an entry that was no checkpoint of the replay. That is now a violation
  (`DivergedLeaderTest.auditFindsALoggedHashOfAnEntryThatIsNoCheckpoint`, which failed without the fix).
