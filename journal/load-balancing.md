# Balancing load over unequal machines

## Problem

Capacity per core on 99 machines was 60% of that on three. The suspected cause was the slowest machine: alone, the worst of eight cells
reached 64% of the median. Nobody had checked how even the placement itself was.

## The initial placement

Computed, not run: the benchmark's 4 million devices on 99 shards in 33 cells, with seeds 9130, 9230 and 9330.

| The highest share, relative to the mean | By device count | With the parents' cost |
|---|---|---|
| Devices of a cell | 1.01 to 1.02 | 1.05 to 1.06 |
| Commands of a cell | 1.07 to 1.11 | 1.10 to 1.14 |
| Commands of a shard | 1.13 to 1.26 | 1.18 to 1.21 |
| Markets of a cell, and so its price rounds | 1.08 to 1.10 | 1.08 to 1.14 |
| Children that a cell's parents clear | 2.7 | 2.7 to 2.8 |
| A cell's links between a parent and a child on another shard | 7.9 to 8.3 | 8.8 to 9.3 |
| Shards with which one shard exchanges messages, as a count | 66 to 86 | 33 to 38 |
| Shards that hold the twelve roots, as a count | 3 or 4 | 12 |

A root weighed as much as 20 devices, so the roots came last and filled the same few gaps. The 600-feeder substation's shard also had a full
share of devices. Both costs recur with every tick, so they are now shares of a shard, which has about a quarter of a core for its markets:

- 600 children take [7 to 11 ms per tick](parent-clearing.md), and about twice that on a small machine: 30% of a shard, or 0.05% each.
- A peer shard costs eight messages a second at about 150 µs: 0.5% of a shard.

These are estimates, and the gain was not measured. The price is that the other cells get about 3% more commands. The remaining skew is
traffic, which is unknown before trading starts. Only a rebalance removes it.

## Planning from CPU time

| Option | Verdict |
|---|---|
| The process's CPU time, which the batching policy already reads | It omits the kernel's network threads, other processes and stolen time. `/proc/stat` for the allowed cores has them |
| Capacity = load ÷ utilization | An empty cell would get nothing. Equal utilization at a low load is also the wrong goal, because the fixed cost dominates there |
| Speed against the median machine, less a fixed cost of 0.2 | Chosen. The 0.2 comes from [the roofline](real-machines.md), and was not tuned |
| Also emptying the shard that the slow machine leads | Not built. It would move a third of that cell's markets to save only the leader's part |

Twelve pinned nodes on an otherwise idle 32-core machine, without TLS, with 485,000 devices and four load generators. A busy loop took 40% of
one node's core, and another 20% of a core in a second cell. Two rebalances with 6 s samples ran at 140,000 commands/s, and then four rates
for 10 s each. Seeds 8201 to 8203, alternating, with the same build. No run had a violation, a refusal or an undecided command. 52% was firm.

| | `--ignore-cpu` | Default |
|---|---|---|
| The slowest cell's target | 100% | 53, 54, 45% |
| Moves of the first rebalance | 6, 5, 4 | 16, 14, 12 |
| Its duration with the sample, s | 12, 10, 11 | 17, 14, 14 |
| Longest wait in the warm-up with the moves, s | 0.5, 1.2, 0.5 | 1.2, 0.8, 0.6 |
| Followers' lag after 360,000/s, entries | 119, 116, 21 | 38, 15, 16 |
| After 420,000/s | 249, 127, 99 | 114, 37, 27 |
| p99 at 420,000/s, ms | 64, 49, 50 | 65, 52, 55 |
| Highest rate with a lag under 100, thousands | 300, 300, 420 | 360, 420, 420 |

The rates were chosen too low to find the rebalanced capacity, and the steps are short. The gain is one or two steps in two runs, and none in the third.
A busy loop also adds to the utilization, where a slow machine multiplies it, so the plan took more from that cell than it needed to.

## Many moves at once

Each move made three control changes, which competed in one compare-and-set. Every node rebuilt and stored its control state for each, and the
move's source announced two of them to every node, over new connections. The command started one move at a time, and polled each every 25 ms.
This was found by reading, and the old code was not timed at scale.

The control shard's leader now commits all routes and ends in batches, and the node that the command calls does the same for starts. One version can thus
start several moves, so a move's id is no longer a version. `fault-check --moves --tls --seed 8301` then passed, with 15 faults of six kinds and 37 moves.

For 99 shards with the speeds of the eight measured cells, the plan has 58 to 73 moves of about 250,000 devices in 5 to 7 rounds. It takes the worst
cell from 1.57 to 1.75 times its share down to 1.04. [One run on 99 machines](real-machines.md#rebalancing-99-machines) followed.

## What failed

- Two cells on one core each. The fixed cost of three nodes saturated both cores at 6,000 commands/s, so the planner saw 98% and 100% and did nearly nothing.
  The command now says when a machine is saturated.
- 99 nodes in one process on four cores lost their leaders before the scenario had loaded. Thirty ran saturated, and finished nine moves with no violation.
- A second sample 1 s after the moves. The slowest cell had half its load, and its utilization had fallen by only 3 to 10 points. The likely cause is the
  compiler, working on the code that the moves had used.
