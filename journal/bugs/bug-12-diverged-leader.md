# A diverged leader kept its state

- **Found by** a review of the standby's design, and reproduced by changing a leader's state outside its log.
- **Showed:** after the standby had loaded a snapshot, the replicas only logged an error, and the leader went on answering.
- **Cause:** a copied state cannot outvote the leader, and it was never verified while the peers disagreed. Nothing stopped a replica without a majority.
- **Fix:** such a standby recovers from the leader's snapshot and log, and then votes. A replica that a peer or a logged hash contradicts, and that no verified
  peer confirms, is disputed: it proposes nothing, answers no call, and neither saves nor offers a snapshot. That also covers a diverged replica that wins an election.
- **Tests:** `DivergedLeaderTest` and `DivergenceDetectorTest`. Both cases of the first failed without the fix.
- **Cost:** a shard stops from the first differing hash until the third replica votes. If that one is down, the shard waits for it or for its replacement.
- **Limit:** a leader answers until a hash shows the fault, which for any fault that changes an answer is the next second's. Preventing that would make every command wait for a follower's execution, which runs up to 1 s behind.

## A snapshot that holds the fault

The arbitration then confirmed the leader, and the correct follower set its data aside. A busy leader writes a snapshot long before each market has been hashed once, so that was the usual end of a fault without output.

The standby's run from the leader's snapshot can now only contradict the leader. If it agrees, either snapshot may be wrong, and the standby withholds its hashes. It recomputes that snapshot from the latest kept state that is
older by four rounds of market hashes, and from the archive, and votes with the result.

| Option | Verdict |
|---|---|
| Prefer the follower, or the older snapshot | Moves the bug to the other replica |
| Publish a snapshot only after a round of market hashes | A round takes a second for each market, so restarts would replay up to an hour |
| Hash all markets at each snapshot | Both executing replicas would encode the state once more for each snapshot |
| Stop for an operator | Nothing tells the operator which state is right |
| **Replay from a kept state** | Chosen. It stores nothing new, and costs nothing until this case occurs |

- **Tests:** `DivergedLeaderTest.divergedLeaderRecoversAlthoughItsSnapshotHoldsTheFault`, which was an expected failure and replays from entry 1, and `DivergenceDetectorTest`. `OlderStateTest` has the choice of a kept state.
- **Cost:** the shard is stopped during the replay, of up to a quarter of the retention, or 1.75 days of entries. That was not timed, and can take hours. More frequent kept states would shorten it, for a copy of the state each.
  The standby also copies the leader's data twice.

One way for a fault to enter is closed: [every state is now verified](bug-unverified-kept-snapshot.md) before it is loaded.

[A later fix](bug-copy-confirms-its-source.md) replaces the arbitration, and shortens this replay.

## Why a diverged leader can answer

Take two runs with the same log. In one the leader's state is right, and in the other a fault has changed it into another valid state. Until a second execution reaches the entry in question, nothing that the leader
has received differs from a run in which its state is right. It therefore either answers wrongly in the second run, or waits for a second execution in every run.

| Second execution | What every command would pay |
|---|---|
| A follower's | One more round trip, since a follower learns of a commit from the leader, and its backlog: up to 250 ms of batching and 1 s of CPU time. Without the batching and the backlog, a follower competes with its node's leader for each entry |
| A follower's, before the commit | It would execute entries that can be overwritten, and the engine has no undo short of loading a snapshot |
| A second copy in the leader's process | Twice the heap and the engine's time. It misses a fault of that machine or JVM |
| A hash in every entry | Nothing, but it only shortens the period to the follower's backlog. Answers leave as before |

So no fix is free of latency. What holds instead:

- None of the assumed faults causes a divergence. Crashes, pauses, partitions and wrong clocks change no entry, and every file has a checksum that is verified before its state is loaded. It takes faulty memory or a defect of determinism.
- A wrong decision or event enters the running hash. The leader stops after the next checkpoint, the follower's backlog and one report: about 2 s, plus that backlog.
- A fault without output, which a query can show, enters the hash within one second for each market.
- The log keeps every acknowledged command, and a repeat then gets the correct decision.

`DivergedLeaderTest.divergedLeaderGivesNoAnswerThatItsLogContradicts` is an expected failure. It passes without its fault.

### Second reader's verdict: not a proof that no fix exists

- The two runs are indistinguishable, so the lower bound holds: a right answer needs a second execution before it leaves.
- That bound is a cost. The table's first row closes the bug: the leader holds each output until a follower has confirmed its running hash. It needs no node beyond the majority that a commit needs. The bug therefore stays listed, as a trade against latency.
- "Every file has a checksum" was false for [`skipped-inputs`](bug-damaged-skipped-inputs.md), so one damaged disk could cause a divergence. That is fixed, and the reader found no other such file.
- The correct decision of a repeat can differ from the acknowledged one, and delivered events can change. That breaks two promises, although only after a fault outside their assumptions.
