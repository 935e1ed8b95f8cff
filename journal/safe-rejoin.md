# Safe rejoin from an old, empty or damaged disk

## Problem

Raft assumes that a replica never forgets a vote or an entry. Suppose that a and b acknowledge an entry while c is cut off.
Then b restarts from an old disk and a becomes unreachable. b and c elect c, which overwrites the entry. Ratis, SOFAJRaft and
MicroRaft all lost acknowledged writes in such tests.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| A storage id as part of the replica's identity, as in Kafka | Detects an empty disk, but a restored backup has the same id |
| A separate recovery command, as in TigerBeetle | Someone must know that the disk changed |
| Skip the check after a clean shutdown | A backup of a cleanly stopped replica has the marker too |
| **Probe the peers on every start** | Chosen. A restart while another replica is down waits for it, or for an operator |

[The Javadoc](../gridmarket-replication/src/main/java/org/gridmarket/replication/rejoin/package-info.java) has the rules. They need no change to the library: the replica stores the
highest reported term with a vote for itself before Raft starts, and vote requests are filtered at the RPC boundary.

## Cases that the simple rule misses

- **A leader still counts an acknowledgment from before the restart.** If it reported only its durable log, it could omit an
  entry that b had acknowledged and then commit that entry with one real copy. A report therefore waits until the entries in
  memory are durable.
- **The best reported log can disappear**, if that disk is emptied next. The other two would wait forever. A replica without
  a leader probes again and lowers its target, which is equivalent to a restart.
- **A spare cannot wait for the dead member that it replaces.** It needs a majority of members that have rejoined, one of
  which would know if the spare had ever been added.
- **A damaged replica must not report itself as empty.** Two of them would accept each other's reports and discard the only
  copies. It answers no probe until both peers have reported and its data is quarantined.
- **Forced recovery abandons committed entries**, which Raft never truncates once they are applied or in a snapshot. It moves
  the term to the next multiple of 2³², and a replica whose log is from an earlier range quarantines it.
- **A torn batch can have valid records after a damaged one**, because pages reach the disk in any order. Treating that as
  corruption would need an operator after a power loss on two nodes. Each record names the last index that was durable when
  it was written, so only a record of a later batch proves corruption.

## What is committed in a stopped group

The first idea was the longest prefix on a majority of the directories. It is wrong in the example above: after b's rollback
an acknowledged entry is on a alone. A stored commit index would cost another write and lag behind the acknowledgments.

The reader takes the most complete log instead. The gate makes that sound: after a full restart no less complete log can win,
so this is the log that the group will commit.

## Evidence

Each rule was removed in turn:

| Removed | Test that failed |
|---|---|
| Waiting for every member's report | `RejoinTest.replicaThatLostEntriesWaitsForTheOnlyOtherCopy`: with the old disk, a leader was elected without the entries |
| Restricting votes while catching up | `RejoinTest.fullRestartAndReplayUseTheOnlyCompleteLog`: the same |
| No vote in a reported term | `RejoinVotingTest.grantsNoVoteInReportedTerm` |

Wrong guess: that the empty-disk variant of the first test would elect a leader too. It failed only on its status assertion.
An empty replica has no membership here, and the library refuses a pre-vote from a node outside it. It does grant real votes
and follow stale leaders, which `RejoinVotingTest` covers with exact messages.

`RandomFaultTest` injects restarts, empty disks, old disks, partitions, full restarts and transfers under continuous writes,
in one JVM. It passed 570 faults over seeds 2 to 21, six of them on JDK 25 (`-Dreplication.seed`, `-Dreplication.faultCount`).
Two things failed on the way:

- Seeds 2 and 3 reported missing values after a read barrier. In the run that was examined, the list ended exactly at a
  history file's boundary: the test had copied it during a further snapshot restore. The test now locks out a restore while it
  copies, with the same assertion, and both seeds pass.
- Runs of 125 faults exceeded the test's 180 s timeout while still progressing ever more slowly. The test starts a history
  file every eight values, and each snapshot links all of them.

In the failover benchmark one run saw no commit for 14 s, at a load average near 100. Its logs were not kept. The script then
killed a node a fixed 10 s after restarting the previous one, so the probable cause is the gate's deliberate wait. The script
now waits for the rejoin, and 36 kills at a higher load all recovered.

A file size limit on a running leader (`prlimit --fsize`) stopped its replicas. The others took over, and it rejoined and led
again after the limit was lifted. No test makes fsync itself fail; it takes the same path as a failed write.
