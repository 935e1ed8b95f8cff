# A diverged leader kept its state

- **Found by** a review of the standby's design, and reproduced by changing a leader's state outside its log.
- **Showed:** after the standby had loaded a snapshot, the replicas only logged an error, and the leader went on answering.
- **Cause:** a copied state cannot outvote the leader, and it was never verified while the peers disagreed. Nothing stopped a replica without a majority.
- **Fix:** such a standby recovers from the leader's snapshot and log, and then votes. A replica that a peer or a logged hash contradicts, and that no verified
  peer confirms, is disputed: it proposes nothing, answers no call, and neither saves nor offers a snapshot. That also covers a diverged replica that wins an election.
- **Tests:** `DivergedLeaderTest` and `DivergenceDetectorTest`. Both cases of the first failed without the fix.
- **Cost:** a shard stops from the first differing hash until the third replica votes. If that one is down, the shard waits for it or for its replacement.
- **Limit:** a leader answers until a hash shows the fault. If its snapshot already holds the fault, the arbitration confirms the state from which clients were answered.
