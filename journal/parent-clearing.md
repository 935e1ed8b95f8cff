# The cost of a parent

## Problem

For each changed row, a parent read every child's curve twice, sorted all their ranks by insertion twice, and set every
child's target again. A substation can have 600 children, and under load most of its rows change in every tick.

## Changes

| Change | What it saves |
|---|---|
| `CurveSums` subtracts a child's old row and adds the new one | The two passes over the children. Ranks are collected only for a summary that is sent, or to find the marginal rank |
| `RowSchedule` clears rows that only drifted round-robin, a sixteenth of all rows per tick | Retargeting ahead of the gate. Ranked slots, signals, changed terms, curtailment, and unmet demand beside unused headroom still clear in the same tick |
| A release, or a child that becomes fresh again, requests grants only | Clearing |
| A repeated row that equals the mirror is ignored | Work at both ends while an acknowledgement is in flight |
| `RankHistogram` sorts once above 64 entries | Quadratic insertion |

They were measured together only, so the gain of each is unknown.

## Measurements

`ParentBenchmark` has a congested substation, 600 feeders on another shard, 60,000 orders and 4,000 amendments a second.

```
./gridmarket --help
java -Xmx2g -cp .build/program/gridmarket.jar gridmarket-core/src/test/java/org/gridmarket/core/simulation/ParentBenchmark.java
```

Three alternating runs on an otherwise idle 32-core AMD EPYC machine. Each measures only 40 ticks, and the ranges overlap.

| Commit | Parents' time per tick, ms | Messages per tick | Energy filled |
|---|---|---|---|
| 9b33765, before | 10.10, 11.26, 12.73 | 403 kB | 537,455 kWh |
| 3327801, after | 6.90, 11.07, 6.16 | 372 kB | 537,395 kWh |

`simulate` on `scarce-fortnight --scale 0.0005 --no-limit-prices --seed 3`:

| | Served | Worst 1% of silver homes | Of bronze homes |
|---|---|---|---|
| Before | 83.73% | 77.00% | 45.27% |
| After | 83.74% | 76.97% | 45.81% |

## What remains

**Wrong guess:** that fewer clearings would cut the message bytes by a large factor. They fell by 8%.

Of the time in `clearing`, targets take 36%, grants 25% and sending 21%. A third is spent in `Table` reads, probably on
cache misses, because each child has its own tables. A row-major layout over the children, narrower rows and a denser
encoding were not tried.

## Derating after the separate scan budgets

A 20% cut of a substation with 600 feeders was effective within 2 s of virtual time at 3,333 commands/s. On three live nodes, three calls of
`gridmarket limit` returned "effective" after 2.7 to 3.0 s, including the command's own start-up. The audit was clean.
