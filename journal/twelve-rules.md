# Twelve allocation rules

## Problem

About 30 rules and 13 parameters had been tuned on `gridmarket generate`. Five wrong answers came from their interplay:

| Fault | Cause | Fix |
|---|---|---|
| Four orders with a quarter of the power each got 30 kWh, not 65 | Denied energy was divided by the number of parts, and the rank used one part's power | Both sum the parts, up to the device's rating. Now 62.0 against 63.1 kWh |
| A quoted amendment filled partly | Its own penalty lowered the advance limit after the check | The fill uses the checked limit, and every test grid asserts a whole fill |
| One refused order ended the cold start | The first day began with the first row of the order table | It ends by observed demand, to which one order adds at most one device's day |
| `explain` omitted part slots | It had its own copy of the matcher's conditions | One `SlotEvaluator` |
| First come forgot arrival order | It reused the time up to which denials are accrued | An arrival stamp. Earlier comparisons with first come in this journal are wrong |

## Method

Three generators in `tools/generators/` were written from the file formats by models that had not read the rules. In a copy of
1a2d0ab, each rule got a switch. Each variant ran seeds 1 to 3 for one day with 600 homes, and seeds 4 and 5 for 14 days with 360.
[The manual](../docs/performance.md#allocation-quality) reports other seeds.

Cells are the points that the rule gains, as city / suburb / rural. Energy is the share of the hindsight optimum. Fairness is the worst
5% of homes against their level's mean on their feeder, because the worst 1% is four homes. Switches with no plausible effect move
energy by 0.1 and fairness by up to 1 point in the city and on first days, and 0.2 elsewhere. So half a point of fairness is
below the noise there, and I required a gain on two generators.

| Rule | Energy, first day | Energy, fortnight | Fairness, first day | Fairness, fortnight | Verdict |
|---|---|---|---|---|---|
| With all rules | 92.8 / 98.4 / 96.5 | 91.7 / 98.5 / 97.8 | 70.2 / 75.3 / 73.1 | 85.3 / 96.2 / 96.0 | |
| Advance share | 1.0 / 2.5 / 0.3 | -0.1 / 1.1 / 0.9 | 24.4 / 40.8 / 21.4 | 8.5 / 34.5 / 8.1 | Kept |
| Projection | 4.7 / 3.4 / 1.7 | 2.2 / 1.3 / 1.6 | 9.0 / 0.1 / 7.8 | -0.2 / 1.7 / 1.0 | Kept |
| History | 0.0 / 0.0 / 0.0 | -0.6 / 0.1 / -0.2 | 0.0 / 10.1 / 0.6 | -1.3 / 5.2 / 6.2 | Kept |
| Cold start | 1.5 / 0.8 / 0.1 | 0.1 / 0.5 / 0.4 | 17.6 / 15.1 / 19.4 | 0.7 / 0.2 / 0.1 | Kept |
| Shadow price | 0.9 / -0.1 / 0.0 | 0.4 / 0.5 / 0.5 | 3.6 / 3.0 / 1.9 | 2.4 / 0.2 / 0.9 | Kept |
| All part-slot rules | 1.1 / 0.3 / 0.6 | 2.0 / 0.7 / 1.1 | -1.9 / 0.0 / -0.1 | 2.2 / 0.2 / 0.2 | One kept |
| Holdback | 0.0 / 0.1 / 0.3 | 0.1 / 0.4 / 0.2 | 0.1 / 4.0 / 5.0 | 0.8 / 0.5 / 0.5 | Kept |
| Memory of short slots | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / -1.0 / 0.0 | 0.0 / -0.1 / 0.0 | Kept: without it 4 to 16 points less is firm at once |
| Demand cap | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / -0.1 / 0.1 | 0.3 / 0.1 / 0.0 | Kept: exploit |
| Withdrawal penalty | 0.0 / 0.0 / 0.0 | -0.1 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | -6.0 / 0.0 / 0.0 | Kept: exploit |
| Minimum advance share | 1.3 / 1.0 / 0.6 | 0.4 / 0.0 / 0.3 | -0.8 / -8.0 / 1.1 | -0.1 / 0.1 / 0.1 | In rule 7 |
| Duty bound of the projection | 0.5 / 0.2 / 0.1 | 0.1 / 0.0 / 0.1 | 0.8 / 1.9 / 2.4 | 0.5 / 0.1 / 0.1 | In rule 2 |
| Contention | 0.1 / 0.0 / 0.0 | 0.0 / 0.0 / 0.3 | 0.5 / 1.6 / 0.0 | 0.9 / 0.1 / 0.6 | Now the only measure of scarcity |
| Cold start prefers the end of a window | 1.5 / -0.2 / -0.1 | 0.1 / 0.1 / 0.0 | 1.8 / -2.6 / 2.7 | 0.4 / 0.1 / 0.0 | In rule 10 |
| Eight hours of warm-up | -0.2 / 0.5 / -0.1 | -0.1 / 0.3 / 0.3 | 0.3 / 25.3 / 8.5 | 0.5 / 0.0 / 0.3 | Replaced by observed demand |
| Cold start scales by live orders | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | In rule 10; see below |
| Yield where the limit binds | 0.8 / 0.2 / 0.5 | 0.2 / 0.1 / 0.1 | 0.1 / 1.1 / 0.3 | 1.2 / 0.1 / 0.0 | In rule 9 |
| Yield below the scarcity | 0.1 / 0.0 / 0.2 | 0.1 / 0.0 / 0.1 | -1.0 / -0.2 / 0.5 | 1.2 / 0.2 / 0.1 | Threshold removed |
| Yield below 70% on a first day | 0.1 / 0.0 / 0.2 | -0.1 / 0.0 / 0.0 | -0.9 / -0.2 / 0.5 | 1.0 / 0.1 / 0.0 | Threshold removed |
| Yield below 35% beside a short slot | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.4 / 0.1 / 0.2 | Removed |
| Wait until near the start | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.6 / 0.0 / 0.1 | Removed |
| Reserve for the last slot | 0.0 / 0.0 / 0.0 | -0.1 / 0.0 / 0.0 | -1.0 / 2.2 / 0.2 | 0.3 / 0.1 / 0.0 | Removed |
| Last slot beyond the advance share | -0.2 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | -1.3 / 2.3 / 0.2 | 0.4 / -0.1 / 0.0 | Removed |
| Tight gold never yields | -0.1 / 0.1 / 0.0 | -0.1 / 0.0 / 0.0 | -0.2 / -0.6 / -0.1 | 1.0 / 0.0 / 0.1 | Removed |
| Short windows never yield | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | Removed |
| Earliest start first | 0.0 / 0.0 / 0.1 | -0.1 / 0.0 / 0.0 | 0.5 / -0.8 / 0.3 | 0.3 / -0.1 / 0.1 | Removed |
| Surcharge on distant slots | 0.0 / 0.0 / 0.0 | -0.1 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 1.2 / 0.0 / -0.1 | Removed |
| Steps within a slot | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.3 / 0.1 / 0.0 | 0.1 / 0.1 / 0.0 | Removed |
| Bronze's minimum share | 0.0 / 0.0 / 0.0 | -0.1 / 0.0 / 0.0 | 0.1 / 0.9 / -0.1 | 0.1 / 0.5 / -0.2 | Removed |
| Cancel exemptions and their revocation | -0.1 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.2 / 0.5 / 0.2 | 0.1 / -0.1 / -0.1 | Removed |
| Level mean from the binding ancestor | -0.2 / 0.0 / 0.0 | -0.1 / -0.1 / 0.0 | 1.6 / 0.0 / 1.0 | 0.7 / 0.2 / 0.2 | Removed |
| Ignore shortages under 2% | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.1 / 0.0 | -0.1 / 0.0 / 0.0 | Removed |

Scaling by live orders gains nothing here, because all three generators saturate the pressure. It stays, against the criterion: it is how
observed demand corrects the prior, and it gained 10 points on [another outside generator](allocation-comparison.md#a-scenario-from-another-generator).

Four rules were built for a deep shortage, so they also ran at `--scarcity 0.45` (seeds 6 and 7). Their gains in fairness were: steps
0.3 / 0.2 / 0.0, exemptions 1.1 / 0.0 / 0.1, the ancestor's mean −0.7 / 0.0 for city and suburb, and bronze's minimum, added to the new rules,
−1.2 / 0.4 / −0.1. On the project's own `shortage-50` they do gain: one small run's worst 1% fell from 92.5 to 86.7 without them,
and bronze's minimum alone restored 4 points. That loss is accepted.

## Changes to the remaining rules

Each row is one change against its own baseline among the new rules.

| Change | Result | Kept |
|---|---|---|
| Scarcity of 100% for any short slot | Fortnight 91.8 / 98.4 / 97.2 | No |
| Twice the share of devices that waited | 91.8 / 98.8 / 97.4 | No |
| That share, relative to the day's peak | 92.0 / 98.8 / 97.6 | Yes |
| In a cold start, the shadow price falls over 12 hours to the deadline | First day +1.3 / +0.1 / −0.2 | Yes |
| The same at all times | Fortnight +0.2 / −0.1 / −0.6 | No |
| `shadow price ÷ share covered` in place of yielding a predicted short slot | Fortnight −0.2 / −0.1 / 0.0, city fairness −0.9. Yielding at the gate is needed anyway, so it would be a second rule | No |
| Yield only below 70% of a slot | Within 0.2 | No |
| Expect the full pace, not the level's served share of it | First day +0.6 / +0.1 / 0.0, fortnight +0.3 / +0.2 / +0.1 | Yes |
| A pace of 130% on top | First day +0.5 / +0.1 / +0.2, worst 1% −0.9 / −1.2 / −0.3 | No |
| A duty bound of 35%, not 50% | The same energy, worst 1% +2.4 / +0.5 / +0.2 | Yes |
| A minimum advance share for bronze too | First day +1.0 / +0.3 / +0.1, its fairness −4 / −11 / −2 | No |

### The withdrawal penalty hit truthful homes

The city cancels 14% of orders at any time in the window. The project's generator cancels 7%, always early. The penalty cost the
city's worst 1% of homes 16 points. The last column is `StrategyTest`'s silver home that orders 50% more and cancels; a truthful one gets 111.5 kWh.

| Bucket, days | Drain | City's worst 1% | Inflating home, kWh |
|---|---|---|---|
| No penalty (old rules) | | 83.9 | |
| 1 (old rules) | 5% | 67.5 | 97.6 |
| 2 | 15% | 83.5, with a pace of 130% | 131.5 |
| 1 | 15% | 76.2 | 116.9 |
| 1 | 10% | 72.9 | 108.0 |
| **1, with the penalty scaled by the level's shortfall up to 20%** | **10%** | 75.9 | 108.0 |

No setting tried both closes the exploit and spares the city. The cap, the history and the bucket now share one row per home, but
remain three rules.

## Fresh seeds, before and after

Means over seeds 7101 to 7103, at 1a2d0ab and 94a5104. Triples are gold / silver / bronze, and prices are in £/MWh.

| Case | % of optimum before | After | Worst 1% before | After | Price before | After |
|---|---|---|---|---|---|---|
| `city-fortnight` | 91.8 | 92.5 | 88 / 58 / 70 | 86 / 69 / 77 | 79 / 81 / 85 | 80 / 85 / 90 |
| `suburb-fortnight` | 98.2 | 98.5 | 99 / 94 / 93 | 98 / 94 / 93 | 99 / 104 / 108 | 102 / 119 / 125 |
| `rural-fortnight` | 98.0 | 97.9 | 98 / 96 / 94 | 97 / 96 / 92 | 72 / 77 / 75 | 73 / 77 / 75 |
| `city-day` | 90.9 | 92.6 |  |  | 73 / 75 / 79 | 74 / 79 / 85 |
| `suburb-day` | 97.8 | 98.0 |  |  | 115 / 118 / 130 | 120 / 129 / 148 |
| `rural-day` | 98.2 | 98.4 |  |  | 54 / 64 / 67 | 60 / 65 / 66 |
| `shortage-50` | 98.7 | 98.2 | 95 / 92 / 92 | 94 / 89 / 84 | 30 / 28 / 28 | 31 / 38 / 39 |
| `evening-peak` | 98.1 | 97.7 |  |  | 51 / 59 / 70 | 56 / 67 / 80 |
| `export-day` | 96.9 | 94.9 |  |  | 42 / 42 / 41 | 42 / 42 / 42 |
| `ample` | 100.0 | 100.0 |  |  | 66 / 65 / 66 | 67 / 67 / 67 |

"After" also has supply slices, which charge each tranche at its price, so whoever fills last pays more. On the tuning seeds the policy alone
moved the mean price by at most 1.2%; I did not separate the two by level.

The project's own generator lost what had been fitted to it: 2 points of energy on `export-day`, and 3 to 8 of fairness for silver and
bronze on `shortage-50`. The rural generator's sells reach 100% of the optimum under any rules, so the ablation could not see the first loss.
An independent generator with scarce, short selling windows might justify another part-slot rule.

One full-size supply point served 91.72% of buys at clock speed 1, and 91.67% at 120. The other eleven were not run, for lack of CPU time.

## Depots

Rank, demand cap, device rating and cost floors each walked the home's list of orders, so every scan was quadratic. Now lists are per
device and side, and a home's live energy is a counter. A ranker sums a device's orders once per scan. A device or home with over eight
orders keeps its totals by slot in a `BookingCache`, which is updated and is not in snapshots.

One home of 1,000 batteries on a busy machine, in thread CPU time:

| Orders | Per placement | Longest tick |
|---|---|---|
| 8,000 buys, before (first four minutes only, cold JVM) | 40 µs | 376 ms |
| 8,000 buys, cold and warm JVM | 16 and 3.4 µs | 64 and 13 ms |
| 32,000 buys | 4.2 µs | 61 ms |
| 64,000 buys | 1.3 µs | 104 ms |
| 32,000 and 64,000, a quarter of them sells | 4.6 and 2.1 µs | 1,258 and 1,604 ms |

The last row is linear too, but one tick runs many scans: 39% for relief, 30% for the queue and 24% for curves. A feeder's scan cannot
be interrupted, so such a depot still delays its shard.

## Cost per command

I expected fewer rules to be cheaper. `EngineBenchmark 300000 7 50000:10 50000:30`, with the parent commit and the new code sharing
one core of a busy machine, said otherwise: a command waits for memory, and the removed rules ran on cached data.

| Step | µs per command, before and after |
|---|---|
| First version | 3.55 and 3.72; 3.93 and 4.30 |
| A Bloom filter keeps small homes out of the cache | 4.14 and 4.41; 4.71 and 5.24 |
| Prefetch opposite orders, no array write per denial, no device row in a rank (60 s) | 4.44 and 4.75 |
| Read the rent level only if it decides a part slot | 4.25 and 4.38 |

The last pair is within the noise of that machine, so there is no gain to claim. Heap per device rose from 440 to 465 bytes.

## Wrong guesses

- My first fairness measure left out orders with a limit price, and split a home by the level of each order. It showed the worst suburban
  homes at 55%, and that deleting the history would lift them to 77%. Those homes had a fully served battery, and the market had
  equalized the whole home correctly. The measure now counts all of a home's eligible energy, and the ablation was run again.
- I expected holdback to go. It is the closest call among the rules kept.
