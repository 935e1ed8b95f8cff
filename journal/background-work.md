# Background work on a busy core

## Problem

Steps of 14 s passed at 25,000 to 35,000 commands/s per core, but every run of 120 s at 30,000 [stalled for seconds](where-time-goes.md#three-pinned-nodes).

## Method

`bench --tls --devices 1000000 --clients 100 --warm-up-rate 60000 --warm-up-seconds 15 --duration-seconds 120` on three pinned one-core nodes. Each second's p99 was set beside each thread's CPU time from `/proc`,
the safepoint log and async-profiler. A temporary patch logged slow fsyncs, the leaders' slow entries, and each phase of a snapshot.

## The cause

The tails of a second or more had one pattern. A follower passed a [backlog](backlogs.md) of 0.5 s and got its leader's priority. Each then had 27% of the core, about what it needed, so neither caught up for 3 to 8 s.
The fair queue gives such a deficit to the largest clients, whose batches were refused and retried: a p50 of 68 ms went with a p99 of 5 s. Four things put a follower behind.

| Trigger | Evidence | Change |
|---|---|---|
| A standby's copy of a snapshot and history | The event loop and its workers took about 20 more points of a core for 4 to 5 s, at the highest priority. All three standbys start together | 24 MiB/s for each core while the standby may defer, and full speed once it must execute. The download uses direct I/O |
| The follower's own snapshot, every 20 s | Entries of 0.5 to 1.8 s, some on a partly idle core. A thread at nice 19 wrote the buffered markets to disk while it held the state's lock | The file is written outside the lock. An entry waits for the disk only beyond a tenth of the heap |
| The archive and history compression | They shared the follower's nice 19, and took 15 to 20% of the core for seconds | Followers have nice 10, which is seven times that weight and a third of a leader's. Standbys stay at 19 |
| The backlog's estimate | By reading: about 150 ms of copy-on-write enter a mean over 32 entries of 5 to 10 ms | Such entries no longer count in the mean |

## Measurements

At 66,000 commands/s and seed 9202, once each, on a host with a load average of 45 to 95. The first row had a profiler. **The changes were measured in two pairs, and not each alone.**

| Build | p50, ms | p99 | p99.9 | Maximum | Refusals | Worst p99 of a second while all standbys copied |
|---|---|---|---|---|---|---|
| Before | 47 | 510 | 1,565 | 2,212 | 987 | 2,097 in the first copies |
| Paced copies, and followers at nice 10 | 45 | 1,171 | 4,145 | 5,702 | 1,675 | 179, until a follower's snapshot began |
| Also the write outside the lock, and the estimate | 56 | 185 | 279 | 451 | 0 | 250 |

The first pair alone made the whole run no better. A copy of 13 s now overlapped a follower's snapshot, and that caused the stall.

On an otherwise idle 32-core AMD EPYC virtual machine with `--generator-cores 12`, `c36e1a9b` and `e3a1e8e4` ran alternately, once at each rate. The newer commit also has [reused arrays](node-memory.md#reusing-outgrown-arrays), and 40 minutes of unrelated changes.

| Commands/s per core, seed | Build | p50, ms | p99 | p99.9 | Maximum | Refusals | Node CPU, % |
|---|---|---|---|---|---|---|---|
| 20,000, 9222 | Old | 30 | 136 | 340 | 565 | 0 | 84 to 88 |
| | New | 27 | **62** | 88 | 127 | 0 | 79 to 82 |
| 27,000, 9223 | Old | 30 | 291 | 2,097 | 3,097 | 592 | 87 to 90 |
| | New | 32 | **85** | 124 | 184 | 0 | 91 to 93 |

No run had a violation, and energy served was equal to 0.02 point. In both old runs the worst seconds lay within a copy.

**The other four pairs gave no usable figure.** At 25,000 on that machine, the old build timed out while filling the book. The new one took 110 s for the fill and the standbys' catch-up, and was stopped before its end.
An earlier machine was slower, and its host withheld up to 89 core-seconds in a run. There both builds were overloaded at 30,000 and 45,000, with a p99 of 30 to 90 s, and so was the old one at 37,000.
The build with these changes decided fewer commands in those overloads: 60,000 against 78,000 a second, and 64,000 against 94,000. At 37,000 it ended with an exception before the warm-up, whose text was lost.
That difference did not repeat. On a busy host, in the order old, new, new, old, 135,000 commands/s for 30 s gave 127,000 and 117,000 decisions a second before these changes, and 113,000 and 126,000 with them.
Overloads of 120 s were not repeated.

## A standby that copied in a loop

A standby that had copied a snapshot while executing loaded it at once, even if its node had become busy. Checking the deferral again made it wait for 10 s of spare CPU instead. By then it was over 2 s behind, so it loaded the snapshot
and copied the next. At 10,000 commands/s on a busy host, nodes loaded up to eight states in 15 minutes, and each had a full collection within 12. A standby that nothing waits for now replays up to the 15 s that it may defer.

## Not built

| Option | Reason |
|---|---|
| A lagging follower gets its priority later than at 0.5 s | Its leader holds back inputs from 0.8 s, so a hot shard would delay a neighbour's clients |
| One priority for followers, at half a leader's | The same, with no bound on the neighbour's backlog |
| `SCHED_IDLE` for snapshots | Java cannot set it, and a thread that holds the state's lock would starve |
| Copies or snapshots less often | It lengthens the replay after a failure, and would mostly move the stall out of the 120 s |

## The price

**Filling the book is slower:** 18, 21, 24 and 24 s, against 14, 14, 15 and 23 on the same busy host. The likely cause is that the optimizing compiler, at nice 11, no longer outranks followers. No other value was tried.

If a peer fails during a paced copy, the standby abandons it, and replays about 4 s more than the 15. A follower's snapshot can now hold a tenth of the heap until its file is written.
A node whose `jvm.options` lack `JavaPriority2_To_OSPriority` runs its followers at nice 3, close to its leader.

## Three pairs at 25,000 per core

`65e27336` and `40669fcc` ran alternately on another idle machine, with seed 9311 and the clients' default timeout of 30 s. **Neither held the rate.** Nodes were 95 to 99% busy, where the earlier machine had 91 to 93% at 27,000.

| Build | p50, ms | p99, ms | Commands that timed out | Filling the book, s | CPU that the host withheld, s |
|---|---|---|---|---|---|
| Old | Stopped after 240 s | | | | 118 |
| New | 55 | 4,080 | 0 | 16 | 14 |
| Old | 297 | 34,341 | 503,114 | 15 | 109 |
| New | 55 | 30,015 | 509,615 | 28 | 18 |
| Old | 53 | 2,687 | 0 | 15 | 10 |
| New | 52 | 420 | 0 | 27 | 2 |

No run had a violation. A command took 38 to 41 µs of CPU in both builds, so the changes removed stalls and added no capacity. The new build's second run is not explained, and it fills the book more slowly.

**Wrong guess:** that one run at 27,000 showed a rate that holds. With under a tenth of the core in reserve, the host decides the result.
