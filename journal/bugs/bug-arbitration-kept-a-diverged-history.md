# A standby could not decide a dispute in which the leader had stored other events

- **Found by** a second reader of the [replay from a kept state](bug-12-diverged-leader.md).
- **Shows:** a diverged leader's snapshot holds a wrong event, and the standby's state is an unverified copy. No replica is ever outvoted, and the shard stays stopped.
- **Cause:** the standby recomputed the markets, but kept the history files of that snapshot. Its next record did not fit their end. With equal lengths, it would have kept the wrong events behind a correct hash.
- **Fix:** if the recomputed running hash differs from the snapshot's, the standby only votes. It stores no event, serves nothing and takes no snapshot. Once both peers confirm its hash, or if it is elected, it recovers from the leader.
  Rewriting the history in place was rejected, because snapshots share its files, and trust their names and lengths.
- **Also fixed:** a hash that the apply thread recorded between `compare` and `advanceArbitration` advanced the arbitration without starting a recovery, and the standby then withheld its hashes for good.
- **Tests:** `DivergedLeaderTest.standbyKeepsNoEventOfADivergedLeadersSnapshot` and `DivergenceDetectorTest.aHashThatFollowsTheComparisonStartsNoArbitrationBeforeTheNext`. Both fail without the fix. No test has equal lengths, or elects that standby.

## A copy of the leader's snapshot outvoted the correct follower

- **Found by** that test, which failed in about one run in five. A standby that had restarted received the diverged leader's snapshot before any dispute.
- **Cause:** an unverified copy counted against a follower, on the assumption that it was that follower's. The wrong state then won.
- **Fix:** a snapshot names the node whose state it holds, and a copy reports that. It adds no vote to that node's. A copy of the leader goes straight to the replay if the follower contradicts it.
- **Tests:** `DivergedLeaderTest.copyOfTheLeadersSnapshotOutvotesNoFollower` and `DivergenceDetectorTest`.
- **Cost:** two optional fields. A diverged follower now also costs that replay while the standby has an unverified copy of the leader.
- [A later fix](bug-copy-confirms-its-source.md) covers followers too, and replaces the arbitration.
