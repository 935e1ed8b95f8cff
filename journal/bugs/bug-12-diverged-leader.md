# A diverged leader kept its state

- **Found by** a review of the standby's design, and reproduced by changing a leader's state outside its log.
- **Showed:** after the standby had loaded a snapshot, the replicas only logged an error, and the leader went on answering.
- **Cause:** a copied state cannot outvote the leader, and it was never verified while the peers disagreed. Nothing stopped a replica without a majority.
- **Fix:** such a standby recovers from the leader's snapshot and log, and then votes. A replica that a peer or a logged hash contradicts, and that no verified
  peer confirms, is disputed: it proposes nothing, answers no call, and neither saves nor offers a snapshot. That also covers a diverged replica that wins an election.
- **Tests:** `DivergedLeaderTest` and `DivergenceDetectorTest`. Both cases of the first failed without the fix.
- **Cost:** a shard stops from the first differing hash until the third replica votes. If that one is down, the shard waits for it or for its replacement.
- **Limit:** a leader answers until a hash shows the fault. If its snapshot already holds the fault, the arbitration confirms the state from which clients were answered.

## The limit, examined again

It is still open, and `DivergedLeaderTest.divergedLeaderRecoversAlthoughItsSnapshotHoldsTheFault` shows it as an expected failure. None of these options was built.

| Option | Obstacle |
|---|---|
| A follower confirms each entry's output before the leader answers | Followers apply in batches and up to 1 s behind, so every command would wait for that |
| The standby arbitrates from the previous kept snapshot | That replays up to 1.75 days of entries while the shard is stopped |
| Keep each snapshot until every market has been hashed after the next one | It needs another class of retained states, and an arbitration that replays archived entries. This is the option to try |
| Stop for an operator if the leader's snapshot is too recent | The shard stays down, although clients have already acted on the leader's state |

One way for a fault to enter is closed: [every state is now verified](bug-unverified-kept-snapshot.md) before it is loaded.
