# Thread priorities

This replaces what [background work](background-work.md), [backlogs](backlogs.md) and [the standby](standby-replica.md) say of priorities. `ThreadPriority` states the policy.

## Problem

A node had five nice values: 0 for the network and for every request, 5 for leaders, 10 for followers, 11 for the optimizing compiler, and 19 for standbys, snapshots and compression.
That went wrong in both directions.

- **Long work outranked the leader.** Four history readers left it 7% of the core.
- **Awaited work starved.** Nice 19 gets 1.4% of a core beside one busy thread. Backups and restarted nodes timed out on snapshots. On 48 machines all 84 entries over 3 s were on followers
  and standbys, the longest took 18.7 s, and an entry kept its priority through an election.

## Method

Three pinned one-core TLS nodes, a million devices, and 100 Java clients on two more cores. Each run filled the book, held 10,000 commands/s, then 45,000 for 45 s, and then killed and restarted all three
nodes at 10,000. "Normal" is the last second with a p99 over 250 ms or over 5,000 pending commands. Six such cells ran side by side on an otherwise idle 32-core AMD EPYC virtual machine, three times, on rotated cores.
The old build is `5cfdae64`. Latencies are those of the median second at 45,000/s.

| Variant | p50, ms | p99, ms | Seconds with a p99 over 100 ms, of 45 | Normal after the restart, s | Entries over 500 ms |
|---|---|---|---|---|---|
| Old | 33, 33, 33 | 74, 73, 73 | 7, 7, 5 | 84, 73, 73 | 155, 126, 152 |
| A: all entries, requests and snapshots at nice 5 | 50, 42, 52 | 110, 102, 114 | 30, 26, 31 | 72, 66, 63 | 59, 53, 47 |
| B: A, and followers wait for leaders between entries | 38, 37, 37 | 88, 86, 96 | 16, 19, 19 | 63, 63, 60 | 36, 43, 31 |
| **C: B, with snapshots at nice 10** | **35, 34, 33** | **80, 70, 75** | **8, 7, 2** | **60, 62, 63** | **38, 33, 37** |
| B, with the optimizing compiler lowered to 5 instead of 11 | 47, 36, 36 | 94, 81, 84 | 20, 12, 13 | 60, 66, 62 | 39, 37, 42 |
| B, with both compilers at 5 from the start | 41, 33, 38 | 97, 83, 91 | 18, 12, 18 | 70, 63, 76 | 40, 52, 53 |

At 10,000/s the median second's p99 was 44 to 62 ms in all 18 runs, with no order among the variants.

## Decision

Variant C, in which a snapshot that someone has asked for runs at nice 5. It has the old latency, and a quarter of the slow entries.

- **One priority for all entries is not enough** (A). A busy follower applies 250 ms of entries in one run, during which its node's leader took twice as long.
- **Waiting replaces the follower's priority** (`LeaderPrecedence`). It needs no nice value, holds no lock, and ends within 20 ms of an election. It also gives a snapshot thread the core when
  the leader waits for its lock, so a leader's snapshot needs no separate encoding step. The follower stops waiting at a backlog of 0.5 s, as it used to get the leader's priority there.
- **Nothing runs at nice 19.** Nice 10 costs the leader nothing measurable, and has seven times the weight.
- **The optimizing compiler is lowered to 5, and no longer to 11.** That changed nothing above, and ends [a collapse](bugs/bug-starved-compiler.md).

## A cell's restart on slower cores

`tools/measure_recovery.py cell` ran at the peak on a shared machine, once for each row. Its p99 was between 75 and 211 ms before the kill, so the tool's limit of 100 ms was never held. **Both runs miss 90 s.**

| The compiler's nice value | Every shard has a leader after, s | The longest wait, s | Ready after, s | Latency as before the kill after, s |
|---|---|---|---|---|
| 11 | 65 | 75 | 99 | Not recorded |
| 5 | 62 | 83 | 104 | 99 |

In the first run the three shards had leaders about 25, 37 and 58 s after the nodes served. What remains is CPU time, and no longer its order: about 15 s to start, 35 s for the optimizing compiler, and a replay on code that is not
compiled yet. A follower's log holds up to ten times a snapshot's cost. A lower ratio would shorten the replay and cost capacity, and was not tried.

With three nodes on one core, 100,000 devices and 6,000 commands/s, the cell was already in its 32nd term before the kill. It made its first decisions after about 115 s, and still held elections after 160 s.
[That case](bugs/bug-60-cell-restart.md) stays open.

## Wrong guesses

- That equal priorities would cost latency only at saturation. They cost half as much again at 45,000/s, with a fifth of the cores idle.
- That the compiler at nice 11 slows a cell's restart. It is lowered only after a minute, and it took 32 to 41% of each core until then, in one run of each build on a shared machine.

## The standby's deferral

A standby resumed at the first sample below 60%, so a load near that limit made it start and stop. **A hold of one minute made that worse.** On 48 machines at the peak, standbys then replayed their minute in bursts of 4 to 16 s,
which filled the core and began long rounds, and so the next deferral. Cores were full in 14% of the seconds, against 7% before. A standby now resumes only after 10 s in which the node's load is under 30%, or its other replicas' under 5%.
A node whose other replicas execute in under 2.5% of its cores resumes at once. The price is a longer replay if a peer fails meanwhile, within the same bound of 15 s. Its effect on latency was not measured alone.
