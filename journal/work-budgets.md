# Bounding the work of one entry

## Problem

A quote waits for every entry before its tick. At the peak, a supply point's outage made quotes 4 to 14 s old, and a whole network's forecast up to 8 s.
`CellBenchmark` got the phases `outage` and `storm`, and the CPU time of a shard's busiest second. That was 865 ms in an outage, on each of two replicas, where the cores have about a third to spare.

Counts for 620 feeders showed what had no bound:

| Each second | Peak | Herd | Forecasts | Outage |
|---|---|---|---|---|
| Children's rows that parents clear | 13,000 | 24,000 | 90,000 | 180,000 |
| Rows in signals and summaries | 20,000 | 37,000 | 59,000 | 118,000 |

## Design

All limits on bursts are a `WorkBudget`: a bucket that holds one tick interval's units, is renewed in each phase, and is part of the state.

| Budget | Units a millisecond | Beyond it |
|---|---|---|
| Curtailments | 220; an order is 6, and each fill 1. From 15 s of backlog it rises to 1,100 | The rest waits |
| Crossings; expiries | 300; 40 | The rest waits |
| Prompt work: clearing, signals, and feeders' turns with their reviews | 100, of about 1 µs each. The start of a curtailment may overdraw it by half an interval | Each slot, signal and feeder keeps its one turn a second |

The prompt budget pays only for work *before* its turn. So nothing starves, whichever parent spends it, and a burst is never slower than the schedule of a loaded shard.
A quiet shard that exhausts it defers like a loaded one. The scans keep their own budgets, which set the energy served.

An interval earns its market time, scaled down to at most 312 ms of real time. A fast clock thus still multiplies the budgets, and a late tick does not. The speed must hold for two intervals, so a jump of the clock earns nothing.
A request holds about 120 forecasts instead of 1,100.

## Each change

Three pinned nodes at the peak, with a supply point's outage. Single runs on a shared 32-core virtual machine, whose speed varied by a factor of two. Each row is on top of the one before, and of other changes of that hour.

| Change | Oldest quote, ms | Seconds with one over 1 s | Effective after, s |
|---|---|---|---|
| None | 4,314 | 13 | 13 |
| No budget for a late tick, and a fifth of the curtailment rate | 1,622 | 6 | 16 |
| The prompt budget | 1,345, 935, 1,064, 1,011 | 3, 0, 1, 1 | 19, 17, 17, 20 |

`CellBenchmark 1000000 3 21 warm:15000:8 warm:3333:15 low:3333:20 high:50000:6 herd:33333:8 settle:3333:10 quiet:600:15 warm:3333:5 storm:3333:10 forecasts:3333:8 outage:3333:25`,
with `-DoperationsPerEntry=40`. One build, with each budget switched, side by side in one run.

| | Former rates | Curtailment rate alone | Both |
|---|---|---|---|
| Outage: busiest second; longest entry, ms | 906; 115 | 596; 116 | 427; 82 |
| Outage pending, s | 4 | 14 | 16 |
| Forecasts: busiest second; longest entry, ms | 424; 79 | 484; 91 | 411; 63 |
| Forecasts pending, s | 2 | 2 | 5 |
| Served at 3,333/s; at 50,000/s; in a herd; at 600/s, % | 47.48; 47.34; 43.87; 44.81 | The same events | 47.50; 47.36; 43.98; 44.93 |
| CPU time in those phases, ms/s | 92; 402; 379; 97 | 98; 420; 360; 104 | 93; 395; 389; 95 |

A feeder in an outage also ranked its book for a crossing in every slot, and its parent sorted ranks of which none got anything. Skipping both took an outage of 100,000 devices from 209 to 191 ms/s,
and the time after it from 46 to 38, in one run each. The other phases had equal events.
Charging curtailments to the prompt budget too, so that their rows are cleared only in their turn, then took it from 168 to 158 ms/s in another pair of runs, and its busiest second from 383 to 356 ms.

## Against the last build

`adb5f1cb` and `d9bd4d52`, which also has new thread priorities and rules for leaders. Three cells of each ran side by side on an idle 32-core machine, each on three pinned cores with a million devices, 100 clients and 10,000 commands/s.
Each cell met the four cases in this order. The ages are a client's, and are about 350 ms without a disturbance.

| Case | Oldest quote before, ms | After | Seconds until effective or read, before | After |
|---|---|---|---|---|
| Every forecast rises by 1% | 1,779, 1,355, 2,094 | 837, 969, **1,165** | 8, 8, 8 | 11, 11, 12 |
| A tenth of the nodes are derated in 10 s | 930, 386, 377 | 363, 423, 397 | 11, 11, 11 | 11, 12, 12 |
| A supply point's outage | 3,839, 3,548, 3,480 | 670, 605, 578 | 10, 10, 9 | 16, 15, 15 |
| 100 exports at once | 2,148, 2,036, 2,418 | 786, 931, 791 | None in 100 | 18, 19, 21 |

On the shared machine, a forecast upload and an outage still reached 1.6 and 1.8 s in the worst of five runs, while its host was slow.

**A parent of 9,000 feeders is not cured.** One run on the shared machine had one quote of 1,371 ms, whose cause was not traced. Six such cells side by side on the idle machine all failed, with 3.2, 4.4 and 9.2 s before and 5.7, 11.9 and 16.4 s after.
They shared one disk, and each logs megabytes of messages a second, but that explanation was not checked, nor was the difference explained. The engine alone does not explain it:

| `ParentBenchmark`, 9,000 feeders of 11 devices, 10,000 commands/s, one run each | Parent, ms a tick | Feeders | Messages, kB |
|---|---|---|---|
| Before | 59 | 87 | 4,066 |
| With the budgets | 55 | 77 | 4,323 |
| Before, with ticks 1 s apart | 107 | 198 | 10,845 |
| With the budgets | 66 | 104 | 6,033 |
| And with no acknowledgement later than 1 s, since each summary repeats the unacknowledged rows. Undone: it sent 2,350 of 6,000 messages in one tick, where `TickWorkTest` allows 2,000 | 63 | 107 | 4,816 |

## What failed, and wrong guesses

| Attempt | Result |
|---|---|
| One unit for an order and one for each fill, at 100 a millisecond | 40,000 orders of eleven slots took over 5 s. An order's event costs far more than a fill |
| One account for all work | Not built. Clearing could starve the curtailments that end it, and a herd's scans would lose their share |
| Charge the work in its turn too | Not built. That work grows with the markets and the open slots, so a large shard would never have a prompt row |
| No overdraft | A derating below a parent of 6,000 missed its 2 s, because rows without an excess came first |
| Spread new supply curves, to spread the repricing | A shard's feeders share their curves, so all reprice when the first gets them. Only the messages are spread |
| Fewer than half of 1,000 remote children in a tick | Impossible: each needs a heartbeat in every second tick. The bound holds from about 3,000 children |

## A limit's grants and curtailments

A supply point's limit was lowered and raised above 600 feeders on one busy shard, each with one order. The table counts ticks until the last event.

| Slots of the limit | Curtailment | Grant |
|---|---|---|
| 4, as with 120 feeders | 5 | 2 |
| 70 | 9 | 7 |
| 70, if rows without a queue or an excess leave 90% of the prompt budget | 9 | 5 |

The last row was undone. It also made the limit of 4 slots effective three ticks later, since its recalls waited for their turns. The rows in their own turn still lengthen every signal, and a signal cannot carry only some of its rows.
One step over 140 rows of 620 markets costs about 260,000 units, or ten ticks' budget, so at this cost a tick cannot do it and keep its quotes. `TickWorkTest` has both cases, the second as an expected failure.

Below a parent of 6,000 remote feeders, 13% of the rows in summaries were repeats, without any loss (`WideParentTrafficTest`, an expected failure). Retransmitting after 1.5 s instead of 0.5 s halved that, since acknowledgements of signals repeat the rest.
It was undone: 6% fewer rows cure no stall, and each lost summary would cost a second more.

## What is still unbounded

- One scan reads a feeder's whole book, at about 1 µs an order, and a slot closes in all markets in one entry.
- The work in its turn grows with the shard: a second may visit every row of every market once.
- A recovery, and the paths of a switch, take no turns.
- The first outage or upload of a process runs in the interpreter while the compiler takes its share of the core. That is the first two seconds, in which the oldest quotes occur.
