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

## What remains

At 3,333/s, after all changes:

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
