# Throughput fell under a herd

- **Found by:** The herding scenario. On three cores, latency was normal after 12 s, and a quote was 1,135 ms old.

| Cause | Fix | Test, and its result without the fix |
|---|---|---|
| After each retry-after, a direct stream sent its whole window of 512 batches again | The window falls to between 4 and 16 batches, and grows by one per round trip until the backlog is sent | `CommandQueueTest`: 1,710 refused batches for a backlog of 190 |
| While a follower lagged, the leader applied commands at the lowest thread priority, and ticks waited behind them | The leader keeps its priority, and pauses commands in proportion to the lag | `SequencerTest.leavesMostOfTheCoreToALaggingFollowerWithoutDelayingTicks`: commands take the whole core. It does not model thread priorities |
| Every command searched three maps of depth waits, which a herd fills. That was 13 to 15% of a node's CPU | A bit set says which orders have an entry | None, because no result changes |

The three were measured only together. A herd of 180,000 commands/s had got 6.4 million refusals, and its decisions had fallen from 97,000 to 22,000 a second.
Afterwards one of 320,000/s got 39,000, and its slowest second had 79,000 decisions. [The scenario's page](../docs/failure-scenarios.md) has the judged runs.

**Cost:** While a follower lags, any client's commands can wait 500 ms more. Once a client has had a retry-after, more of its backlog waits in its own memory.

## Open

On three cores, three builds ran once each. The first passed, and the second missed the heap's limit. The last cleared its backlog in 5 s, but p99 then passed
100 ms too often for five normal seconds in a row. It had been up to 93 ms before the herd. The cause was not isolated.

With three nodes on one core, the scenario still fails. Ticks and three JVMs' compilers saturate that core with no command at all, and p99 is over 100 ms before the herd.
`SequencerTest` has an expected failure for each of two causes:

- A command waits for the whole of a running tick.
- Ticks do not pause, and commands keep a fifth of the time, so a follower's lag still grows. A smaller share would starve clients instead.

Under ten times that core's capacity, a quote was 1,325 ms old, and the heap after a young collection was 734 MiB. How much of that was live was not measured.
