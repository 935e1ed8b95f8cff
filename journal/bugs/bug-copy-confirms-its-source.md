# A copied snapshot confirmed its own fault

- **Found by** a second reader of [the arbitration](bug-arbitration-kept-a-diverged-history.md).
- **Showed:** the leader has a fault that no hash has shown yet, and the follower copies its snapshot. The two then outvote the standby, which has the only correct state.
- **Cause:** only a standby counted a loaded snapshot as a copy. A copy also became verified by its own hashes, whether or not anyone had compared them.
- **Fix:** a state has a set of sources: its node, and those of the snapshot that it loaded. Two states are two votes only if their sets are disjoint. A set shrinks to the own node once an independent state,
  or both peers, have confirmed a whole cycle of hashes. The snapshot stores the set, so a restart keeps it.
- **Tests:** `DivergedLeaderTest.copyOfTheLeadersSnapshotOutvotesNoFollower`, whose case for the follower failed when a load ignored the sources, and `DivergenceDetectorTest`.

One source for each state was rejected. If a verified follower then diverges, a standby that had copied it earlier would count as independent.

## Two replicas that differ waited for the third

- **Cause:** only the standby could decide, by a sequence of four states.
- **Fix:** that arbitration is deleted. After 3 s without a majority, each disputed replica restarts with its data and executes the log again, first from its latest snapshot and then from a verified state.
  Such a restart needs only one peer. A replica whose hashes change has diverged: it votes, passes on the leadership, and recovers once both peers confirm it.
- **Tests:** `DivergedLeaderTest.shardServesAgainAfterADivergenceWhileTheThirdReplicaIsDown`, which was an expected failure. It now waits for the replays, and covers a fault in the snapshot too.
- **Cost:** a snapshot has 16 hashes more. A dispute that a slow standby would have decided also restarts the follower.
- **Wrong guess:** that two confirming reports mean two running peers. The last report of a stopped node started a recovery, which then waited for that node.

On real processes, a planted `skipped-inputs` file made one node skip three entries of each shard while another node was down. The longest wait for an order and its cancel was 5.0 s, on a nearly empty shard.
The cluster was healthy 12 s after the third node's start, only the faulty node had a quarantine, and `audit` passed. That is one run.

Two replicas can share a fault. They recover in turn, because a damaged replica answers no probe, and each would wait for the other.

## The replay covered up to 1.75 days

- **Cause:** states were kept only at quarters of the retention, and the replay chose one by a guess of 4 s for each hash.
- **Fix:** two more states are kept, at intervals of two hash cycles and at least 10 minutes. The replay chooses by the tick counts in their headers. With 750 markets it covers 26 to 51 minutes of entries.
  It is longer if no independent replica has confirmed a hash for that long.
- **Test:** `OlderStateTest`. The duration of a replay at full size was not measured.
- **Cost:** seven states on disk instead of five, and a standby downloads one more in each interval. The first copy from another source has both of them too.

## Still open: both peers copy the fault

If both peers replace their states within one hash cycle of a fault, no correct state is left and all hashes agree. Only `audit` finds that, by its replay. `DivergedLeaderTest.faultIsRepairedAfterBothPeersHaveCopiedIt` is an expected failure.

| Option | Verdict |
|---|---|
| Offer only verified snapshots | Each catch-up would replay a hash cycle, which is 13 minutes with 750 markets |
| The standby executes while its peers share a source | Covers only a follower that copies the leader. When a restarted leader copies the follower, the standby is already a copy of that follower |
| Replay from a verified state whenever all three share a source | Closes it, for up to 51 minutes of entries after most restarts at the peak, with one replica absent meanwhile. A second state in the background does not fit the heap |

## Still open: the shard stops during a replay

Without a third vote, either state may be the wrong one, so a replica that served meanwhile could answer wrongly. `DivergenceDetectorTest.oneReplicaServesWhileTheOtherReplays` is an expected failure.
