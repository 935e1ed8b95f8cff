# The cost of ticks

## Problem

A node was about 75% busy at both 3,333 and 7,000 commands/s per core. In `CellBenchmark`, a shard of 333,000 devices at 3,333 commands/s spent 31 ms of each second
on commands, and 223 ms on ticks, scans and messages. The roofline for those is about 2 ms. Curves were 48% of them, and a parent's least step 8%.

## Method

The figures are thread CPU time in ms per second and shard, without the commands, for `CellBenchmark 333000 1 7`. They are single runs at a load average of 30 to 50
on 32 cores, where a command took 9 to 11 µs. Unchanged code differed by up to 10% between two runs side by side.

## Changes

Each row is on top of the one before.

| Change | 3,333/s | 50,000/s | Herd | Events |
|---|---|---|---|---|
| Before | 303 | 314 | 359 | |
| An order adds its requests once for each run of equal slots | 245 | 261 | 315 | Equal |
| A parent keeps its least step with its sums, and its reads of a summary inline | 200 | 202 | 269 | Equal |

The engine study's ranges covered only orders without fills. In a full book most queued orders have a fill, a sibling or a minimum power above some slot's
headroom, and each took about ten calls for each slot of its window.

### A row that stayed closed

Curve scans used their whole budget at every rate. A count of their causes showed that nearly all followed a pass over the queue that left headroom idle in the running slot.
That row was closed to all but gold, because a parent closed it whenever a gold claim and a pending release both existed. Among 777 markets both always do. Sampled feeders
held up to 44% of their allowance in that slot unsold. The row now closes only if the releases leave too little for the claim.

| At 3,333/s, from 30 to 50 s after the book was filled | Before | After |
|---|---|---|
| Curve scans a second, each for one direction | 130 | 32 |
| Summary rows a second | 5,400 | 2,400 |
| CPU | 150 | 96 |
| Energy served, % | 48.58 | 48.81 |

No small test could see this: the mixed simulation checks an idle network, and `SustainedLoadTest` has no releases that wait. `TickCostTest` now has the case.

### All together

`CellBenchmark 1000000 3 SEED warm:15000:10 warm:3333:20 low:3333:20 high:50000:8 herd:33333:8 settle:0:30 idle:0:40`, both builds side by side, one run for each of seeds 7 and 8.

| Phase | CPU before | CPU after | With commands, µs per command, before | After | Served before, % | After |
|---|---|---|---|---|---|---|
| 3,333/s | 225, 241 | 95, 105 | 74, 79 | 36, 39 | 48.75, 48.94 | 49.16, 49.33 |
| 50,000/s | 263, 279 | 193, 195 | 11.6, 12.0 | 10.1, 10.0 | 49.45, 49.57 | 50.08, 50.24 |
| Herd | 349, 336 | 251, 254 | 19.1, 18.1 | 16.1, 16.0 | 41.23, 40.88 | 44.65, 44.64 |
| No commands, 30 to 70 s after the herd | 87, 108 | 40, 28 | | | 44.58, 44.70 | 45.83, 45.78 |

At 50,000/s allocation rose from 31 to 37 MB/s.

## Without a measurable gain

| Attempt | Result |
|---|---|
| No prompt curve for idle headroom below 2% of the allowance, or below the reported step | 127 and 130 scans a second, against 130. I had guessed that minimum powers left the headroom idle |
| None for a row that is closed by a claim, after the fix above | 21 scans against 32, the same CPU, and 0.02 point less served |
| Clear four drifted rows in every fourth tick, so that one signal carries them | 86 against 84. Ranked rows, supply rounds and price changes wake the feeders anyway |
| Prefetch all children's rows before a clearing, with loops in place of streams | About 5% of the ticks, which the runs cannot resolve. Only the loops were kept |

## What remained after those

At 3,333/s:

| Part | Share, % |
|---|---|
| Curves | 15 |
| Clearing and grants, about 13,000 children's rows a second | 16 |
| Signals, and their refreshes at the feeders | 12 |
| Passes over queues | 13 |
| Supply rounds and price changes | 13 |
| Summaries at parents | 9 |
| Relief | 4 |

Nearly every feeder is still visited in every tick, mostly because a signal has lowered a target. Each visit misses the cache on dozens of objects, and each update is
allocated. Only an idle tick allocates nothing. Distant slots report as often as near ones. The study's sleep for relief scans was not taken: relief woke 2% of the visits.

Raising every base load by 1%, at 160 forecasts a second (the phase `forecasts`), cost 860 ms a second, in entries of up to 340 ms. Repricing was only 6% of that.
Over half was curves, which a curtailment rebuilds at once and outside the budget, and 13% was the curtailments. A falling capacity curtails a little on many feeders in each tick.

## Deferring work under load

### Problem

Counts showed that dirty flags no longer selected anything. At 3,333 commands/s, a shard of 749 feeders made 2,900 visits, 2,500 signals and 2,100 summaries a second,
for 126 fills and releases from its queues. Six independent causes woke a feeder: drifted rows, ranked rows, supply rounds, price changes, its own commands, and relief.
Removing one of them changes nothing, which is why the attempts above failed.

### Options

`CellBenchmark 333000 1 7`, single runs on a busy machine, each change alone. Figures are ms/s without commands, and the percentage served at the end of the phase.

| Change | 3,333/s | 50,000/s | Herd |
|---|---|---|---|
| None | 87, 49.15 | 169, 50.24 | 280, 40.59 |
| Summaries and signals in every second tick | 56, 49.13 | 126, 50.20 | 175, 40.46 |
| In every fourth | 46, 49.15 | 95, 50.20 | 140, 40.48 |
| A quarter of the curve budget | 150, 49.14 | 167, 49.67 | 176, 39.06 |
| A third of the queue budget | 78, 49.14 | 165, 50.06 | 239, 39.08 |
| A drifted row in every fourth tick | 83, 49.14 | 172, 50.23 | 203, 40.60 |

Only the frequency of the exchange is nearly free. Skipping whole ticks would slow deratings and keep their length, so `TickPace` gives each feeder one turn a second in one of 40 phases,
and each slot one clearing a second. A parent marks the rows for which a limit or a large order waits as prompt, and those keep the old timing. The trigger is the command rate, so a quiet shard is unchanged.

| Step | Gain alone |
|---|---|
| Turns and prompt rows | 98 to 60, 178 to 127, and 257 to 145 in a herd, with the next row |
| A relief round without a trade delays the next by 4 s, and rounds and pledges mark no row prompt | After a herd, 218 to 143. Twelve futile rounds a second had made a parent of 600 clear 108,000 children's rows a second, because the backoff compares inputs that always differ under load |
| One rule for each run of slots, and one load of each order (`DemandCollector`) | Curves 26 to 18 |
| Beyond the budget, a curtailment reports its position under the old queue | With the row above, 873 to 342 while every base load rises by 1% |
| Urgent feeders are visited in their phase, not in the tick | The longest entry during those forecasts, 187 to 40 ms |
| Supply rounds every 4 s | Not resolved in CPU time. The spread was no higher than at 2 s |
| Ranks and local updates reuse their memory | 9 to 6 MB/s |

`CellBenchmark 1000000 3 SEED warm:15000:10 warm:3333:20 low:3333:20 high:50000:8 herd:33333:8 settle:0:10 forecasts:3333:5 close`, against `8600fdf6`, at a load average of 50 to 70.
Seeds 11 and 12 ran side by side, and 14 in turn. Two runs of one build differed by up to a third. The new build also has a faster matcher, which queue passes use.

| Phase | ms/s before | After | Longest entry before, ms | After | Served, change in points |
|---|---|---|---|---|---|
| 3,333/s | 70, 91, 112 | 57, 54, 52 | 27, 34, 35 | 17, 20, 13 | −0.01 in each |
| 50,000/s | 165, 144, 177 | 100, 97, 102 | 45, 42, 47 | 24, 25, 21 | −0.02, −0.02, −0.01 |
| Herd | 221, 204, 252 | 128, 111, 122 | 64, 63, 82 | 30, 43, 29 | +0.11, +0.16, +0.12 |
| Forecasts | 535, 450, 476 | 259, 247, 268 | 220, 272, 195 | 56, 46, 52 | −0.13, −0.03, −0.10 |

The targets of 25 and 60 ms/s, and of 20 ms for an entry, are missed. One shard that has run at 3,333/s for a minute takes 35 to 43 ms/s.

### What it costs

| Measure | Quiet rules | Deferred |
|---|---|---|
| Supply spread of the three runs above, % | 0.50, 0.45, 0.40 | 0.70, 0.61, 0.91 |
| `SustainedLoadTest`, booked share with 1% amended a second, on one and three shards | 98.6, 98.8 | 98.0, 98.2 |
| The same with 10% | 94.6, 94.6 | 93.0, 92.3 |

Most of that spread arises while the book is filled. The likely cause is that a round's level is up to a second old. A long run under load has not been measured.

### Failures and wrong guesses

| Attempt | Result |
|---|---|
| Supply rounds wait for turns too | Offers stayed open nearly always, and the spread tripled. Sending only the commit at once recovered a quarter of that |
| Any unmet demand makes a row prompt | 1,600 urgent visits a second. Most children still held far more unsold allowance than they lacked |
| Prompt recalls at every command rate | About 40% more CPU in a herd, and no more served |
| Grants and prompt scans wait for turns | 10% less CPU in a herd, and 2.3 points less booked in `SustainedLoadTest` |
| Slots beyond the fourth are cleared every 2 s | No measurable gain |
| Shift a curve by its releases at each turn, and cut the curve budget | No more served at the full budget. Half the budget lost 0.9 point in a herd, as it does without the shift |
| Prefetch all 300 objects of a feeder before its turn | 35 against 36 ms/s. I had taken the misses on object headers for the main cost |
| Rank siblings without a sort | No gain |
| Incremental curves | Not built. At 50,000/s nearly every order changes between two scans of its feeder, and each command would pay |
| The first `DemandCollector` | It let an order claim power that its siblings had requested. Only one pinned seed noticed. Running both versions on each scan of the mixed simulation found the line |
| A turn allocates and then reports | A release that freed the row of an earlier one was never retried, in 3 of 6,000 mixed seeds |

### Why a herd slowed down

Twelve nodes decided 340,000 commands/s at the start of a herd and 110,000 five seconds later. In the benchmark, a command costs no more at the slot boundary. Two other costs rise, and both are per second,
so they come out of a saturated core first. Ticks rose from about 110 to between 200 and 320 ms/s on each of two or three replicas. And the herd and the boundary each discarded 20 to 30 compiled methods, after which the compiler
was active for 100 to 700 ms of each second (`jit` in `CellBenchmark`). This was not confirmed on the cluster.

### Simulation

`simulate --no-comparison` of `evening-peak`, CPU time on one core, single runs.

| Change, each on top of the last | 40,000 devices | 200,000 |
|---|---|---|
| Release `96732221` | 76 s | 231 s |
| `DemandCollector` | 60 s | |
| A node's limits on inlining; the compiler had half the time | 42 s | |
| A long queue's drift waits 1 s of real time | 31 s | 102 s |
| Only in unranked slots (chosen) | 36 s | 113 s |

The target of 0.3 is missed. With the delay in every slot, the worst 1% of bronze homes in `shortage-20` got 94.6% of their feeder's mean, over seeds 9301 to 9303. They get 95.2% with the chosen rule or with no delay,
and got 95.8% at `8600fdf6`. Single seeds differ by up to 1.6 points. Reviews, which rebuild every row each five minutes, cause the largest part of the remaining scans.

### What stands in the way

At 45,000/s, of 89 ms/s: curves 33, passes over queues 19, signals and summaries 9, parents 9, relief 4, and price changes 3. The two scans use their whole budgets, and less budget serves less energy.
A curve costs about 1 µs for each queued order, and a pass ranks about 150 orders for each fill. Both need state that commands maintain, such as stored ranks, and so trade against the command's cost.

Closing a slot takes 43 to 60 ms in one entry, the first time mostly in the interpreter. A busy tick still allocates, about 6 MB/s at 3,333/s, for updates, supply reports and relief.

## Making the work follow what changed

The question: on 48 machines, three replicas' markets took 7.5 points of a core with no commands, and 11.5 at the peak. Can ticks do less, with the same results? **Nothing was gained, except [after an outage](bugs/bug-finished-outage-is-cleared-in-every-tick.md).**

| `CellBenchmark 100000 3 7`, warm, one run | ms/s for each shard of 209 markets |
|---|---|
| No orders | 1.2 |
| A full book, and no commands | 4.2 |
| 165 commands/s | 17 |
| 830 commands/s | 23, of which commands are 3 |

An idle engine thus explains about one of those 7.5 points. We infer that the rest was code that had not been compiled yet, since the compilers took 9.5 points in the same period.

The cost at a low rate does follow changes, but each spreads. A clearing divides a surplus among all children, so at 165 commands/s in each shard, 626 feeders got 4,000 signals a second, nearly all with a new target or grant.
Fewer would need a wider deadband, which is another allocation. On a node at the peak, no part exceeds a tenth of the apply time: curves 9%, clearing and grants 7, passes over queues 6, and relief 12 in three places.

| Attempt | Result |
|---|---|
| Prefetch a feeder's packed objects before its turn | 95 against 93 ms/s at 3,333/s, and 407 against 395 at 50,000/s, with equal events |
| A remote feeder waits for its turn like a local one, unless a row is prompt | 30 against 25 and 30 against 31 ms/s on two seeds, and 0.1 to 0.2 point less served in a herd |
| Incremental curves and stored ranks | Not built. A rank, and the mean power of a running window, change with time, so they could not give the same results |
