# Throughput fell under a herd

[Backlogs](../backlogs.md) has since replaced what this entry says of lagging followers, and their expected failures.

- **Found by:** The herding scenario. On three cores, latency was normal after 12 s, and a quote was 1,135 ms old.

| Cause | Fix | Test, and its result without the fix |
|---|---|---|
| After each retry-after, a direct stream sent its whole window of 512 batches again | The window falls to between 4 and 16 batches, and grows by one per round trip until the backlog is sent | `CommandQueueTest`: 1,710 refused batches for a backlog of 190 |
| While a follower lagged, the leader applied commands at the lowest thread priority, and ticks waited behind them | The leader keeps its priority, and pauses commands in proportion to the lag | `SequencerTest.leavesMostOfTheCoreToALaggingFollowerWithoutDelayingTicks`: commands take the whole core. It does not model thread priorities |
| Every command searched three maps of depth waits, which a herd fills. That was 13 to 15% of a node's CPU | A bit set says which orders have an entry | None, because no result changes |

The three were measured only together. A herd of 180,000 commands/s had got 6.4 million refusals, and its decisions had fallen from 97,000 to 22,000 a second.
Afterwards one of 320,000/s got 39,000, and its slowest second had 79,000 decisions. [The scenario's page](../former-figures.md#three-failure-scenarios) has the judged runs.

**Cost:** While a follower lags, any client's commands can wait 500 ms more. Once a client has had a retry-after, more of its backlog waits in its own memory.

## Latency after the herd

The executing follower ends a herd about 500 entries behind, and the standby further. For the next 20 s or more they apply the herd, at low priority, and fill the core.
Their garbage stops the leader too. In the collectors' logs, young pauses rose from about 20 ms to between 45 and 60 ms, and once to 89 ms, and came every 2.2 s on each node.
A second's p99 was about 55 ms plus its longest pause. The full core also chose rounds of 40 ms, although the present load did not need that CPU.

| Attempt, one run each from 13,000 commands/s | Result |
|---|---|
| `MaxTenuringThreshold=0` | The pauses stayed at 45 to 54 ms |
| A young generation of 160 MiB | Pauses of 30 to 47 ms in every second, a worse p99, and 711 MiB of heap |
| No rounds of 40 ms for CPU use | p99 mostly between 50 and 90 ms. Not kept, because a sustained peak was tuned with those rounds |

**Fix:** Rounds stay at 20 ms while a tenth of the core goes to standbys or to catching up. A saturated node has no such CPU, so its rounds are as before.
`SequencerTest.latencyIsNormalWhileFollowersApplyAHerd` fails without it.
**Cost:** Up to twice as many entries at a medium load. The effect with 100 clients was not measured.

| The whole scenario, from 10 s after the herd | Commands/s | Median p50, ms | Median p99, ms | Slow seconds of 20 |
|---|---|---|---|---|
| Before | 16,939 | 40 | 102 | 11 |
| After | 17,465 | 28 | 96 | 9 |
| After | 12,018 | 26 | 74 | 2 |

## Open

That fix is partial, and only the last of those runs met the latency limit. The longest pauses still pass 100 ms, which is an expected failure in `SequencerTest`.
The load generator had one core in these runs and filled it, so some of the delay may be its own.

In all three, the herd that finds the capacity left 516 to 652 MiB after a young collection. That figure includes promoted garbage: a node held 181 MB of live objects
15 s after a smaller herd. The serial collector frees none of it until the old generation's 1.5 GiB are full.

Two more herds of 320,000 commands/s showed what it is. A full collection in one took a node from 411 to 241 MiB. In the other, a node was dumped at about 340 MiB, and
reached 616 MiB later. The dump's old generation held:

| Objects | MiB |
|---|---|
| Live, including 13 MiB of log entries | 146 |
| Dead log entries. The Raft library keeps a lagging follower's until they are applied | 64 |
| Two dead buffers of the snapshot encoder | 53 |
| Dead `int` arrays of 4 to 128 KiB, probably outgrown tables | 23 |
| Other dead objects | 27 |

One attempt made the library drop a follower's committed entries once they were on disk, which needs reflection and a false applied index. The three nodes reached 324, 339 and 472 MiB
in its one run, but still promoted about 8 MiB in each collection, with pauses of up to 115 ms. That did not justify a risk to replication, so it was not kept.
`FollowerMemoryTest` is an expected failure for those entries. Only the scenario shows the rest.

With three nodes on one core, the scenario still fails. Ticks and three JVMs' compilers saturate that core with no command at all, and p99 is over 100 ms before the herd.
`SequencerTest` has an expected failure for each of two causes:

- A command waits for the whole of a running tick.
- Ticks do not pause, and commands keep a fifth of the time, so a follower's lag still grows. A smaller share would starve clients instead.

Under ten times that core's capacity, a quote was 1,325 ms old, and the heap after a young collection was 734 MiB. How much of that was live was not measured.
