# Replacing a slow leader

[Later rules](leader-changes.md) have replaced the ones that this entry describes.

## Problem

A machine that took up to 8 s per entry [kept its shard for 20 s](real-machines.md#a-slow-leader-keeps-its-shard). Raft looks only at
heartbeats, and those continued. [The Javadoc](../gridmarket-replication/src/main/java/org/gridmarket/replication/raft/package-info.java) has the resulting rules.

## Options

The rejected ones were ruled out by argument.

| Question | Choice | Rejected |
|---|---|---|
| What is slow? | Slower than a follower, on the same entries | A fixed limit on latency, which would move every shard at a slot boundary or in a herd |
| Which measure? | Lag in time, and the share of time spent applying | Lag in entries: a leader has at most 16 in flight, and sizes them to its own speed |
| Who decides? | The leader, which sends no extra message while it is healthy | The followers. Each append would have to carry the leader's progress, and both would campaign at once |
| When do clients learn? | When the node stores a later term | At `onLeaderStop`, which waits behind those 16 entries |
| When may it lead again? | After a backoff that lasts while it lags as a follower | The balancer's test of 16 entries, which are 4 s on an idle shard |

## Slow disks

The existing `slow_disk` delays only fsync, which a leader does not need in order to commit. The new `slow_writes` also blocks the apply thread, in its history write.

| Seed | Build | Faults | Worst wait under `slow_writes` | Result |
|---|---|---|---|---|
| 1103 | First version | 6 of `slow_writes` | 0.86 s | Passed |
| 1108 | First version | All 31 kinds, with the options of seed 1013 | 0.82 s | Passed. Only the three slow disks caused transfers |
| 1113 | One backoff per node, and a direct request to campaign | 24 slow disks | 2.26 s | **Failed** |
| 1113 | That request 100 ms later | The same | 2.33 s | **Failed** |
| 1113 | Final | The same | 1.20 s | Passed |
| 1115 | Final | 31 of all kinds, with `--moves --tls` | 0.91 s | Passed |

The first guess at the failure, that the successor campaigned before it had the last entry, was wrong: elections took under 100 ms. The faults had
put every node in backoff, and such a follower had to be ahead for five times as long. The factor is now two.

## A lag that grows slowly

A leader that completes 71% of the entries reaches 400 ms of lag only after 1.4 s, and the follower's batches hide up to 250 ms more.

| Option | Verdict |
|---|---|
| A limit of 200 ms | Rejected: one slow fsync or collection would move the shard |
| 200 ms, if the leader has also been steadily slower for 600 ms | Chosen. The model detects it after 1.0 s. Single stalls and constant lags of up to 380 ms move nothing |

A leader at over 80% is left to the lag rule. Its detection takes longer than a second, but no command has then waited that long.

## A starved core

`bench` ran 15,000 commands/s on three pinned cores. For 20 s, 20 busy loops shared one node's core, each started with `setsid`. Without
that, 30 loops had almost no effect (seed 1107), probably because Linux scheduled them as one group.

| Build | Seed | Longest wait, s | Oldest quote, s |
|---|---|---|---|
| Transfers off, with a huge `maxLeaderLagMillis` | 1109 | 19.1 | 11.3 |
| First version | 1109 | 3.7 | 3.4 |
| A late check counts as suspect, and the decision needs no second report | 1110 | 4.7 | 4.4 |
| The same | 1111 | 2.5 | 2.1 |
| Also a direct request to campaign | 1112 | 3.2 | 3.0 |
| Final | 1116 | 4.4 | 3.7 |

These single runs show no gain from the later steps. They address two defects: in seed 1109 the balancer returned the control shard to the slow node, and in
seed 1110 the library's transfer timed out twice.

**The target of about 1 s is missed here.** Detection took 2.3 to 2.7 s in every run, because the detector is starved too. Followers that decide
would not have that delay, and [came next](failure-detection.md).

The six herds of seeds 1105, 1106 and 1114, all beyond capacity, caused no transfer.

## Transfers on saturated machines

On twelve one-core virtual machines at `c8a2aa22`, the rules moved a shard 14 times in six minutes, with no fault, from the book's fill onwards. Shards returned after 25 s to two minutes,
and some left again. In the herd, the nodes that led two shards finished after up to 61 s, against a median of 35 s.

In 10 of the 14 the follower was 2 to 6 entries ahead. In the two logs that were read, the node had entries of 0.6 to 2.4 s shortly before. That suggests a stall of 400 ms under the lag rule, but the log did not name
the rule. It does now, with the stored and the applied index of both replicas.

The backoff lengthened each mistake. It restarted whenever one of the node's followers was 1 s behind, which is normal for a follower on a busy node's spare CPU. On six machines,
one shard could not return for three minutes, although its own replica had caught up.

## A transfer must help

The rules show that a leader is slow, and not that its successor would be faster: every successor in a cell already leads a shard. The rejected options were ruled out by argument.

| Option | Verdict |
|---|---|
| A longer window when the successor is saturated | Rejected. The same 400 ms bound the failover from a slow disk, also on busy cores |
| Compare the CPU time of the two processes | Rejected. A node on a slow disk can be busy with its compiler or its relay |
| Compare what the leader's apply thread gets with what the successor's node has left | Chosen, in `TransferBenefit`. The rules and their windows are unchanged |

A blocked or starved leader runs for under an eighth of the rule's window, and is replaced as before. A running one needs a successor with that much idle time, or with over twice its share of a core.
Garbage collections count as running. The rules that compare the cost of equal entries count idle time 2.5 times, so that a slow processor is still replaced at the peak.
The eighth is an estimate: a saturated node's apply threads get about half of its core, and steal time and the second leader each halve that.

The backoff now restarts only if the node stores any group's entries late, or applies late those of the group that it gave up.

The first version measured the last 400 ms for every rule. After a stall, a leader that had just run out of work then counted as blocked, under the saturation rule's 1.2 s.

Three pinned nodes had 600,000 devices, 14,000 commands/s and a fivefold price herd. A process on each core was busy in random bursts, 60% of the time. One run each, with seed 7106:

| Build | Transfers | Longest wait, s |
|---|---|---|
| Without the test | 1, during the book's fill, to a node with no idle time. The shard returned after 39 s | 7.3 |
| With it | 0 | 8.1 |

That imitation is too mild to show a gain in a herd. Twelve one-core virtual machines then ran the peak once with each build: **25 transfers before, and 22 with the test.**
The overall p99 fell from 1,475 to 401 ms, but that includes other changes. So the guess that successors were as saturated was mostly wrong. In 18 of the 22 the successor's core was 19 to 58% idle, and in 17 the leader had run for under a fifth of the time.
Five shards account for 20 of them. Their leaders spent most of the time inside the state machine without running, and whether on steal time, packets or the disk was not measured.

**Shards therefore still flap there,** because the balancer returns each to the same slow machine when its backoff ends. The doubling spaces that out. Not returning a shard until the preferred node has
more idle time than its present one would end it, and was not built.

A shard that returns to a JVM which has just started can still leave again. The new leader runs its code for the first time, and its predecessor has idle time, so the transfer is justified by these rules.
