# The cost of packets

## Problem

Twelve one-core virtual machines decided 40,000 commands/s with a p99 of 176 ms in the median second, and [2 to 10% idle](where-time-goes.md).
Loopback did not show the cause, because a packet costs a tenth as much there.

## A model on one machine

Each of three pinned nodes and the load generator ran in its own network namespace, behind a TUN device. A process on the node's own core forwarded
the packets, counted them, and spun for 100 µs on each. With `bench --devices 1000000 --clients 100 --rate 10000` and TLS, that is one cell of the twelve machines.
It gave a p50 of 63 ms and a p99 of 130 ms, with 4 to 14% idle; the machines had 72 ms, 176 ms and 10%. It has no propagation delay, and its markets are a quarter faster.
The machine was busy, with a load of 40 to 70 on 32 cores and up to 3% steal time. Latencies are those of the median second, and counts are for one node and second.

## The length of a round

A temporary switch fixed the interval on all nodes, for 12 s at a time within one run. Rows with two figures ran twice.

| Round | Packets, in and out | Tunnel, % | Event loop, % | Idle, % | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Each node's own choice, as before | 3,630 | 44 | 14 | 10 | 62 | 126 |
| 20 ms | 3,980 | 48 | 16 | 0 | 447 | 721 |
| 30 ms | 3,430, 3,240 | 42, 39 | 14, 14 | 2, 13 | 71, 45 | 165, 101 |
| 40 ms (chosen) | 2,550, 2,540 | 32, 31 | 12, 11 | 19, 27 | 54, 48 | 112, 86 |
| 50 ms | 2,170 | 28 | 11 | 24 | 61, 61 | 111, 114 |

The nodes already had rounds of 40 ms for this case, and did not stay in them. Long rounds lowered an entry's wait below 8 ms, which ended them, and the core filled again.
Each node also chose alone, so one with long rounds still paid for its peers' short ones. Two changes fix that:

- Load outside the process counts like a long wait. Unlike the wait, it shows the cost of packets while the core has a reserve.
- A saturated node says so in its hash reports, and its cell follows.

With both, the cell stayed in long rounds: 2,490 packets, 29% idle, p50 46 ms and p99 92 ms.
They were measured only together. The first row above is neither, and a fixed interval is the best case of both.

## Packets by source

| Source | Before | After | Floor at 40 ms |
|---|---|---|---|
| Clients' requests | 1,020 | 765 | 765: one for each client that has a command in the round |
| Responses, events and quotes | 1,150 | 810 | 800, of which 35 are quotes |
| Bare acknowledgments of those, both ways | 605 | 225 | About 100: quotes, and clients that skip a round |
| Peers' data, both ways | 665 | 475 | 300: two relay frames, two frames of decisions, an append and its response, each way |
| Bare acknowledgments between peers | 225 | 165 | 0 |
| All | 3,665 | 2,440 | About 1,970 |
| Switches to a thread of the node | 2,680 | 2,250 | |

The other peer packets are heartbeats, late requests, ticks and reports. HTTP/2 has fixed windows, so it sends almost no pings or window updates.

## Each further change

A switch changed every 4 s, in a random order of all combinations, for 130 to 160 s. In a run whose switches did nothing, the two halves' p99 differed by 7 to 14 ms.

| Change | Packets | p99 without and with, ms | Verdict |
|---|---|---|---|
| Events wait for an answer that is due in this round | 2,606 to 2,469 | 121, 107 | Kept |
| A second entry for a relay's frame that missed its round | The same | 106, 105; 109, 118 | No gain |
| The relay forwards as late as its leaders allow | The same | 101, 107; 93, 89 | No gain |
| Partial responses after 60% of a round | The same | 103, 107 | No gain |
| Followers start no entry while a round's messages are under way | The same | 104, 107; 116, 110; 94, 90 | Not resolved. A scheduler trace showed them running for 3 to 4 ms between two steps of a commit, although at nice 19 |
| Ticks in the idle part of a round | 100 more | 102, 109 | Worse |
| Ticks over 2 ms, not 5, follow the commands in their own entry | The same | 91, 92 | No gain |
| Decisions return on the connection that carried the requests. Not paired | 16 fewer | | Not kept. The capture showed an acknowledgment after most second segments in one direction, and an append follows each relay frame |

### Standbys

Long rounds lowered the load to 55 to 80%, which spans the [standby's](standby-replica.md) limit of 60%. It started and stopped every few seconds, and copied and loaded a snapshot
whenever it started with a backlog: seven times in 120 s in one cell, partly because it also loaded a copy without asking the policy again. A standby now defers for as long as its cell has long rounds. The next run had no copy in three minutes,
34% idle against 25%, and a p99 of 91 ms against 110. Those two runs were not paired, and the first had the delay of events in only half of its periods.

### Compiler options

One option set for each node of one cell, at 30,000/s without the cost per packet. The shards differ, so only the compiler and the event loop are comparable. CPU is in points of a core.

| Options | Compiler, first 25 s and next 25 s | Event loop | Discarded optimized methods |
|---|---|---|---|
| The node's | 18.5, 6.7 | 18.7, 17.8 | 866 |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 13.4, 6.9 | 23.4, 23.1 | 89 |
| Less inlining, and no loop optimizations | 13.3, 5.2 | 22.1, 20.1 | 827 |

Both lose in slower code what they save, and were not kept. The compiler's work is about 4,900 methods, of which none takes over 3%.

## All together

`65e27336` and the main line after these changes alternated in the model, for 50 s after 45 s of warm-up. The later build also has other changes to snapshots and standbys.
No run had a violation, and the energy served was equal to 0.01 points.

| Build | Packets | Idle, % | p50, ms | p99 of the median second, ms | p99 of the whole run, ms |
|---|---|---|---|---|---|
| Before | 3,380, 3,180, 3,970 | 10, 13, 9 | 67, 60, 57 | 143, 125, 120 | 184, 148, 218 |
| After | 2,470, 2,470, 2,730 | 31, 26, 28 | 48, 50, 48 | 88, 102, 99 | 137, 121, 126 |

**A p99 of 100 ms is missed.** Both runs of the third pair include the copy of a snapshot.

On loopback, one run of each had a p99 of 69 and 56 ms at 10,000/s, and of 65 and 62 ms at 45,000/s, before and after. So the changes cost nothing there.
On the same twelve virtual machines, one run of each had a median second's p99 of 475 and 247 ms, and the later one had 16% idle. They were slower than the first twelve.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| Two packets for each client and round | 1,575 of 2,440. Longer rounds do not help: at 50 ms the p99 was no lower |
| A round of 40 ms leaves little time for a pause | A command waits up to 40 ms, and then about 24 ms for its round. Quiet seconds had a p99 of 70 to 80 ms; a collection, a snapshot or steal time of 30 ms passes 100 |
| A flat profile | At 20 ms, the event loop's 18 points are 4.4 in the kernel and no Java method over 0.2. The markets' 25 points are 14 for ticks and turns, and 6.5 for commands. The ticks were not changed |
| Slower machines than the model | Twelve machines at `edeb6d71`, which has only the long rounds, had a p50 of 88 ms and a p99 of 631 ms. Some had 30 to 47% steal time, and shards changed their leader 44 times in 9 minutes. The later build still had 22 such changes in its run. Neither logged the length of its rounds |

Not built: a client that uses one relay for all cells, which passes frames on through one node of each other cell. On twelve nodes that would be about 37 packets for each node and round
in place of 66. It adds two hops, a relay would need the leaders of shards that it does not hold, and a node's streams would again [grow with the cluster](cost-per-node.md).

**Wrong guesses:** that bare acknowledgments and thread hand-offs were the cause, and that the tail came from missed rounds. The cause was two controllers, of the rounds and of the standby,
whose own effect took their input back across its threshold.
