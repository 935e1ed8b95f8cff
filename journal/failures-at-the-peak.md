# Failures at the peak

## Problem

A cell with a million devices, 100 clients and 10,000 commands/s had not been measured under faults since [backlogs](backlogs.md) were bounded.
[The manual](../docs/performance.md#failures-at-the-peak) has the present figures and their commands.

Every run had three pinned nodes with TLS, and two cores for the load generator, on a 32-core machine with a load average of 30 to 75. Equal restarts differed by
up to 15 s. Other changes to the engine and the relay arrived between the builds, so only the alternated runs isolate one change.

| Event, at `8600fdf6` | Result of one run |
|---|---|
| SIGKILL | The election took 0.14 s, but commands waited up to 7.6 s |
| The node restarts | Ready after 58 s |
| SIGTERM to each node in turn | Waits of 1.2, 3.3 and 5.7 s. Ready after 49 s, 46 s, and not in 60 s |
| The leadership returns to a restarted node | Waits of 1.2 to 2.7 s |
| The whole cell restarts | Leaders after 21, 32 and 34 s. Two shards had the same node |

Raft was never the cause. Each miss came from code that ran for the first time, or from what the clients did about the resulting silence.

## Changes

| Cause | Change | Gain |
|---|---|---|
| After 500 ms without an answer, each client probed all replicas over new TLS connections. It then found a leader, and took the relay for cut off, so it opened a direct stream for 10 to 20 s. The handshakes ran on the slow leader's event loop | A client searches only while the relay keeps ending its calls. A call that waits at a leader is no evidence | The waits after SIGKILL were 0.15 to 0.66 s in five trials, against 0.15, 0.76, 1.5, 1.8 and 7.6 s in earlier runs. Not alternated. A relay that really is cut off is left up to 250 ms later |
| On SIGTERM a node closed its clients' streams first, and Raft 0.7 s later. The reconnections and the elections then delayed each other | The node transfers its shards first | Not measured alone. With all changes, the waits at the three stops were 0.40, 0.90 and 0.74 s, and the last two coincided with the previous node's return |
| Both compilers had a low priority, and got 8% of a restarting node's core each. Hot code stayed interpreted for half a minute, and a replica needed 40% of the core instead of 15% | Both start at nice 0. The node lowers the optimizing one once it is ready | Alternated: it first led after 26, 23 and 30 s, against 30 and 34 s. It was ready after 26, 46 and over 30 s, against 58 and 66 s; those times include the next row |
| A new leader encoded complete quotes for each subscriber, in the interpreter, for 1.2 s of CPU. The slow-leader rules then took its shard away, in 6 of 8 returns, and the backoff added 18 to 33 s | Quotes are encoded once for all subscribers, which was done for [the steady state](cell-relay.md) | No such transfer in the next nine returns, whose waits were 0.6 to 1.6 s instead of 1.1 to 2.4 s |
| That first change left a client waiting when its next relay was a paused node, which ends no call | A relay that has never responded counts as evidence too | A pause of 3 s cost 2.9 s before and 2.1 s after, in one run each. The path was inferred from the code, and a test reproduces it |

## Wrong guesses

- **That the compiler's priority explained the whole restart.** A first comparison gave 45 s at nice 0, 31 s at nice −10 and 32 s at nice 6. The differences came from the machine's load and from
  the transfers of the fourth row, which only the logs showed.
- **That the wrong winners slow a cell's restart.** In one run all three standbys were elected, so each node executed three shards: leaders after 31 s, ready after 74 s. With a rule by which
  a standby yields to an equal backlog, the three successors led: 33 and 68 s. The rule's own test also failed, for a reason that was not found. It was not kept.
- **That TLS handshakes were expensive in themselves.** BoringSSL was already in use. Their number mattered, on a node that had run none.
- **That the load generator was innocent.** A failover invalidates its compiled code too, and its compiler then took 2.8 s of a core in 4 s. Later runs gave it `-XX:CompilerThreadPriority=10`,
  which is a second difference in the first row.

## What stands in the way

A restart is bound by one core's work. In a profiled restart of 30 s:

| Seconds | Work |
|---|---|
| 0 to 3 | Touching the heap |
| 3 to 8 | Loading classes, and starting the servers |
| 8 to 16 | Copying and loading three snapshots. The standby's is a third of that, and could wait |
| 16 to 30 | Two replicas apply the entries that arrived meanwhile, on a third of the core. The optimizing compiler takes half, and has not finished |

The optimizing compiler needs about 15 s of CPU, and the start 12 s, so 20 s are out of reach on Java 17. A code cache that survives a restart would remove the larger term.

A whole cell also has to replay the entries after its newest snapshots: up to 5 s of compiled code, and several times that in a new process. Its first leader cannot come before
about 12 s, so deciding after 15 s needs snapshots so frequent that they would cost capacity.

A herd with a node down is bound by the survivor that leads two shards. If the leader dies 4 s into a herd, its successor first applies its backlog beside its own shard:
2.2 and 7.8 s in two runs. That is not fixed.

In a rolling restart, the next node stops as soon as the last one leads again. Its clients then arrive at a node whose relay has never run, which gave the waits of 1.0 and 1.6 s.

Twice the capacity could not be offered. At 160,000 commands/s the two cores of the load generator were saturated, and the cell decided 131,000 to 167,000/s in each 10 s until the generator stalled.

Clients stay with the relay to which a failure has moved them, so a restarted node's event loop took 10% of its core, and the others' 28%. A gradual return would even that out, and
would compile the relay before the node needs it. It was not built.

## The herding scenario's heap

It held 536 MiB against a limit of 512, at a capacity of 81,797 commands/s. One later run passed, with 411 and 461 MiB at 185,097/s. None of the changes above concerns the heap, and which of the engine's
and the snapshots' changes lowered it was not isolated.

## Nineteen kills in a row

At `a0607227`, with seed 7108 and four generator cores on a busy machine, the three nodes got SIGKILL in turn. Each kill came 4 s after the cell was ready again, so after the first the successor was the node that had just restarted.

| Figure | Result |
|---|---|
| Longest wait after the kill | Median 1.0 s. **Three of 19 passed 2 s:** 2.2, 2.4 and 4.5 s |
| The same with a warm successor, in other runs | The new leader served after 74 to 108 ms, in five kills |
| Ready after the restart | 23 to 45 s, median 33 |
| The whole cell, at the end | The longest wait was 35 s, and it was ready after 42 s. An earlier run of `65e27336`, whose snapshots were older, gave 55 and 70 s |
| Violations and failed commands | None |

**A priority inversion causes the worst waits.** A follower applies an entry on a thread of low priority. If it is elected meanwhile, that entry must end first, and the failover has just saturated the core.
In the two slowest kills it took 0.8 and 2.4 s. In a herd, the elected replica's own thread got no CPU time in the first second. Raising that thread's priority would fix it, but Linux allows that only with
`CAP_SYS_NICE` or a raised `RLIMIT_NICE`. It is not fixed.

### Tried and not kept

| Change | Result | Verdict |
|---|---|---|
| While a replica takes over, the node's other leader proposes only with its ticks | A kill 4 s into a tenfold herd had a leader after 2.4 s without it, and 2.9 and 3.5 s with it. The other leader's share of the core fell from 35 to 17%, but the event loop and the compilers kept half | No gain |
| The optimizing compiler has nice 11 from the start | Alternated: ready after 31 and 32 s, against 36 and 40 s. Both times the returned shard left again under the saturation rule, and at nice 0 neither time | It only moves the wait |

The longest waits in those three herds were 12 to 16 s. One core then decides two thirds of a million commands, so the engine's speed bounds them, not the failover.

### Twice the capacity

With four generator cores, 100 clients offered a million devices' usual commands for 60 s. One run each, with `--herd-kind rate --herd-seconds 60`:

| Offered, commands/s | Decided in each 10 s, thousands a second | Longest wait, s | Oldest quote, ms |
|---|---|---|---|
| 160,000 | 117, 125, 162, 148, 122, 98 | 53 | 799 |
| 260,000 | 128, 144, 136, 144, 170, 152 | 76 | 680 |

The first run's mean, 129,000, is the capacity that the second doubled. The second never fell below 99% of that, although its worst period was 88% of its own mean. No command failed, and no shard changed its leader.
