# The control shard and placement

## Problem

Every node needs membership, placement and tokens on each call. A majority lost in one cell must not stop the other cells,
nor keep their nodes from restarting. One message costs about 250 µs of CPU on the target machines, so 1,000 followers must
be nearly silent.

## Following the state

These costs are estimates from that figure, not measurements.

| Option | Cost for 1,000 nodes | Delay of a revocation |
|---|---|---|
| Ask on each call | On the order path | None |
| Poll each second | 8% of each control node's core | 1 s |
| Push from the leader | Nothing when idle, but it must track and retry every node | One message |
| **Long poll, held for 5 s** | 1.7% | One message; up to 10 s if the polled node is paused |

A response holds the last changes, or the whole state for a node that is further behind. Any node answers from its cache,
so a cell can restart, with one disk emptied, while the whole control cell is down. `ClusterLifecycleTest` runs that case.

An emptied node could start from the state in its bundle. It would then accept the first operator token after its revocation,
and deny that any market exists. So it opens no client port until a peer has sent a state. With an old disk it cannot know that
it is stale: it asks its peers for one second and then starts, which favours availability over an immediate revocation.

## The log entry

One entry type for each operation would put placement and validation into the state machine, where a changed heuristic
makes replicas of two releases diverge. Instead there is one entry, a compare-and-set of changed elements. The proposer
plans it, and plans again if it loses. Replacing a node or moving a market needs a new planner, not a new entry type.

Parameters are pushed to the shards by the call that changes them. Having each leader reconcile with its cache would finish an
interrupted call by itself, but a leader with a stale cache would undo a change.

## Placement

Hashing feeders balances well but separates nearly every feeder from its parent. Whole substations alone cannot balance a
substation with 600 feeders, nor 300 substations over 999 shards. The placer takes whole groups, largest first, and splits one only if it
would put a shard 5% over the mean. At 4 million devices, 12 shards received 741 to 794 markets each. A market counts as 20
devices, which is a guess.

## End-to-end runs

Six node processes and a replayed fleet. One leader was killed with SIGKILL and restarted; another was killed, emptied and
restarted. One run each, on a heavily loaded machine.

| Scenario | Clock speed | Commands | `replay` equals the fleet's files | Audit violations | Independent checker |
|---|---|---|---|---|---|
| `evening-peak`, 100,000 devices, seed 3 | 300 | 511,300 | Yes | 0 | 54 with its default grace of 5 s; 0 with 1,900 s |
| Trondheim charging sessions, Elexon prices | 900 | 6,827 | Yes | 0 | 0 |

The 54 were fills after the scenario time of a cancel. At speed 300 the grace is 17 ms of real time, and the fleet's longest lag
was 1,891 s of market time. In the case examined, the order and its cancel were both overdue when the fleet started.

## Parameter changes

One node used to send a change to every shard. That timed out at 969 shards, and a crash left it partial. The loader had a
second path to avoid it.

Each leader now compares its shard's parameters with its cached control state. If they differ, it reads the latest state from the
control leader and logs those values. That read replaces a version number in each shard: without it, a new leader with an old cache would
undo its predecessor's change. A shard refuses `Configure` from a client, because its leader would revert it. The loader calls
`SetParameters`, and waits until the status lists no outdated shard. This is tested on six nodes, and was not run on 969.
