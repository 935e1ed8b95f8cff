# Allocation rules compared

## Problem

It was not known what each rationing rule adds, or whether a simpler mechanism does as well.

## Method

`tools/evaluate_allocation.py` on seed 101, with one change at a time and without the violation check. Seeds differ by up to
1 point of the optimum on one day and 0.2 on a fortnight, and by up to 10 points in bronze's worst 1%. Two variants are patches:

- [`fixed-allowances.patch`](studies/fixed-allowances.patch): a parent divides its budget by its children's capacity and
  ignores their demand.
- [`lottery.patch`](studies/lottery.patch): in the style of Fair Play, the rank is a draw for each slot, weighted by level and
  past shortfall. All other rules stay, so this is not a reimplementation of that mechanism.

The last four columns are from `shortage-20`, except for gold. Pairs are silver / bronze. The worst 1% is relative to the feeder's mean.

| Variant | First day, % of optimum | Fortnight | Export day | Gold at 50% shortage | Worst 1% | Early minus late | Rent, % |
|---|---|---|---|---|---|---|---|
| Defaults | 97.5 | 97.8 | 93.9 | 100 | 96 / 91 | 0.4 / 1.8 | 26 |
| First come | 85.1 | 86.5 | 91.1 | 45.7 | 0 / 0 | 80 / 78 | 5 |
| Fixed allowances | 93.1 | 90.7 | 91.1 | 96.5 | 91 / 79 | 0.7 / 2.2 | 26 |
| Lottery | 96.3 | 97.2 | 91.2 | 100 | 82 / 63 | 5.5 / 8.8 | 26 |
| `advance_share_gain=0` | 87.3 | 88.9 | 91.6 | 96.8 | 50 / 18 | 37 / 78 | 12 |
| `rank_by_shortfall=0` | 95.3 | 95.1 | 91.4 | 54.1 | 31 / 16 | 12 / 15 | 25 |
| `shortfall_decay_permille=1000` | 97.5 | 97.8 | 93.9 | 100 | 78 / 61 | 6.3 / 12 | 24 |
| `cold_start_pressure_permille=1000` | 87.4 | 97.1 | 91.6 | 100 | 96 / 91 | 0.7 / 2.2 | 25 |
| No holdback | 97.5 | 97.8 | 94.2 | 99.7 | 96 / 91 | 0.5 / 1.7 | 26 |
| `min_advance_permille=0` | 97.5 | 97.9 | 92.5 | 100 | 96 / 92 | 0.0 / 1.4 | 28 |
| `max_curve_rent=500` | 97.4 | 97.7 | 94.2 | 100 | 96 / 92 | 0.4 / 1.7 | 10 |
| `max_curve_rent=0` | 97.3 | 97.7 | 94.2 | 100 | 96 / 91 | 0.3 / 1.8 | 2 |

## Findings

- The advance share gives most of the energy: 9 of the 11 points over first come. The cold start gives the same on a first day.
- Rank and history give the fairness. A lottery serves nearly as much, but 14 nights do not average out its draws.
- Fixed allowances lose 7 points, and widen the gap between small and large feeders from 3 / 5 points to 15 / 22.
- Holdback matters only in a deep shortage. Without it, at 50%, the worst 1% of gold homes fall from 99.6% to 95.2%.
- Curve rent adds at most 0.2 point and takes a quarter of charges. It stays at £20/MWh because it is the price signal for
  congestion, and a lower value raised supply cost on `herding` by 2% (a tuning seed). The allocation alone does not justify it.

## A minimum advance share

On a scarce first day a silver order got nothing firm, though silver ended at 95%. Tuning seeds; silver's figures:

| Minimum for gold and silver | First day: % of optimum, % firm at once | 20% shortage: the same | Worst 1% at 50% | Early minus late at 50% |
|---|---|---|---|---|
| None | 96.1, 29 | 98.1, 33 | 91 | 0.7 |
| 50% in the cold start only | 96.0, 56 | 98.0, 36 | 92 | 1.4 |
| 25% always | Not run | 97.9, 48 | 67 | 4.8 |
| 50% always | Not run | 97.5, 63 | 37 | 21.2 |
| 50% − 1.5 × level shortfall | 96.0, 56 | 97.9, 46 | 91 | 1.4 |
| **50% − 2 × level shortfall** | 96.0, 56 | 98.0, 41 | 91 | 1.3 |

This table's worst 1% is the first percentile, which reads higher than the mean of the worst 1% used above. A fixed minimum
fails once it nears the share that the level is served: early orders take all of it.

## What failed

- **Export.** Seven other settings of the advance share, cold start, silver weight and expected pace gave 89.8% to 93.6% of the
  optimum, against 93.1% to 93.3%. In one slot-by-slot comparison the market put 0.9 MWh of buys after the sellers' windows,
  where they relieve nothing, and sold 0.5 MWh less than the optimum. Moving relief is the next thing to try, not rationing.
- **Inflating and then cancelling** lifts a home from 81% of its need to all of it. The first idea was a penalty on cancels. It
  was not built, because ordering 30% more and never cancelling gains the same. Any rule that equalizes shares of requests
  rewards larger requests. Equal energy per home would not, but gives up equal shares; checking requests needs meter data.
- **Tuning seeds flattered the fortnight:** 98.0% at 20% shortage, against 97.7% to 97.8% on fresh seeds.

## The final rules

The tables above are for earlier rules. This is the same method on seed 301, after [closing the gap](allocation-rule.md#closing-the-gap) and before its last change, which took the
export day to about 95.5. The last three columns are from `shortage-20`.

| Variant | First day | 5% shortage | 20% | Export day | Worst 1% | Early minus late | Rent, % |
|---|---|---|---|---|---|---|---|
| Defaults | 97.4 | 98.4 | 98.6 | 94.9 | 97 / 90 | 0.1 / 2.1 | 6 |
| First come | 83.7 | 85.9 | 87.8 | 91.5 | 0 / 0 | 83 / 81 | 5 |
| Fixed allowances | 94.9 | 92.5 | 94.7 | 92.6 | 93 / 83 | 0.1 / 2.1 | 6 |
| Lottery | 96.3 | 97.7 | 98.2 | 92.4 | 78 / 64 | 5.6 / 11 | 6 |
| `advance_share_gain=0` | 86.9 | 97.0 | 97.5 | 92.3 | 27 / 14 | 30 / 80 | 4 |
| `rank_by_shortfall=0` | 96.0 | 95.6 | 97.3 | 92.7 | 32 / 22 | 9.1 / 13 | 6 |
| `shortfall_decay_permille=1000` | 97.4 | 98.4 | 98.6 | 94.9 | 87 / 76 | 1.6 / 6.6 | 6 |
| `cold_start_pressure_permille=1000` | 86.9 | 97.7 | 97.9 | 92.3 | 95 / 86 | 0.3 / 3.0 | 6 |
| `expected_rent=0` | 96.5 | 97.6 | 98.1 | 95.0 | 97 / 89 | 0.2 / 2.7 | 6 |
| No holdback | 97.4 | 98.4 | 98.6 | 95.2 | 97 / 90 | 0.1 / 2.3 | 6 |
| `cap_demand=0` | 97.4 | 98.4 | 98.6 | 94.9 | 97 / 90 | 0.1 / 2.2 | 6 |
| `max_curve_rent=0` | 97.4 | 98.5 | 98.6 | 94.9 | 97 / 90 | 0.1 / 2.2 | 3 |
| `max_curve_rent=2000` | 97.5 | 98.5 | 98.6 | 94.8 | 97 / 90 | 0.1 / 2.2 | 29 |

Seeds 201 to 203 and 301 to 303 were each meant as the final evaluation, and became tuning seeds: one fortnight gave 97.9%, and then
two export days gave 94.9%. Seed 301 at a 50% shortage was less fair than any published seed: a worst 1% of 80 / 48.

## Why bronze misses the fairness targets

Bronze's worst 1% within a feeder, on tuning seeds:

| Change, alone | 20% shortage | 50% | Kept |
|---|---|---|---|
| None | 89.5 | 77.5 | |
| Leave energy delivered to cancelled orders out of the history | 95.1 | 86.2 | No: a home could take energy and cancel to keep its rank |
| Serve the gate in steps of 500 Wh, ranking again after each | 89.8 | 83.3 | No: several times the work at the gate, and still a miss |
| Rank at the middle of the next fill, with a pace of 100% | 89.4 | 81.8 | No: a second comparison gave 78.3 against 78.5 |

A decay of 1% a day instead of 7% left bronze where it was, and gained silver 0.2 to 1.1.

[`allocation_bounds.py`](studies/allocation_bounds.py) takes the energy that each level got on each feeder in each slot, and
shares it as equally as hindsight can, in steps of 0.2 point.

| Shortage | Bronze's worst 1%: market | Hindsight | Early minus late: market | Hindsight |
|---|---|---|---|---|
| 5% | 93.7 | 98.7 | 1.4 | −0.1 |
| 20% | 90.4 | 99.3 | 0.6 | 0.2 |
| 50% | 80.3 | 95.0 | 3.3 | 2.0 |
| 50%, seed 301 | 47.7 | 58.9 | 5.8 | 4.0 |

So the targets are feasible up to 20%, and the miss there is the market's. At 50% even hindsight can miss them: a home that
arrives at 15:00 gets afternoon energy that nobody else can use, and that alone exceeds bronze's mean.

For sells, the same script limits relief to a buy's energy. That lowers the optimum to 99.0% and 99.2% on two seeds, of which the
market sells 97.5%. Cancels take another 0.7 to 1.0 point, so 98% of the checker's optimum leaves almost no room.

## After the changes for a deep shortage

The patches apply to [these rules](deep-shortage.md). Means over seeds 530 to 532 of `shortage-20`:

| Variant | % of optimum | Worst 1% | Early minus late | Small minus large feeders that do not bind |
|---|---|---|---|---|
| Defaults | 98.6 | 97 / 96 | 0.3 / 0.6 | 0.0 / −0.2 |
| First come | 88.0 | 0 / 0 | 88 / 85 | −1.1 / −6.0 |
| Fixed allowances | 92.2 | 85 / 84 | 0.6 / 1.1 | 7.3 / 9.8 |
| Lottery | 98.3 | 72 / 74 | 4.8 / 6.6 | 0.9 / 0.2 |

## A scenario from another generator

All tuning had used the project's generators. A 40-line generator written from the file formats alone, with 1,400 devices on 24 feeders, found two faults.

**The cold start ended too early.** That scenario publishes supply at midnight, and its first order comes in the afternoon. The feeders had therefore seen
the night without a shortage, and let every order book it in full. A feeder now observes nothing before its first order.

| First day, % of the optimum | Before | After |
|---|---|---|
| Buys, a small shortage | 86.7 | 97.1 |
| Buys, just enough headroom | 95.2 | 100 |
| Sells | 91.2 | 98.2 |

The next eight hours also stay unknown unless they are short, or one heat pump's order at 00:30 would have the same effect. That costs 0.1 points over five days.
Fortnights from this generator reached 98.2%, 99.1% and 98.8% before the change.

**The cold start never began for large orders.** It assumed 11.7 kWh for each vehicle. On its first day, each review now scales a feeder's estimate by
its live orders. Supply cost on `ample` stayed at 2.1 to 3.7% (seeds 501 to 503).

| Mean order, kWh | First day before, % of the optimum | After |
|---|---|---|
| 26, with base load | 88.0 | 98.4 |
| 33 | 87.2 | 97.9 |
| 41 | 85.3 | 96.8 |

**One event could list an interval twice.** A fill on top of a pending release had the same end, so once both had begun, their releases were two rows with the
same interval. `check_run.py` reports that as a duplicate: twice in 190,000 rows of heavy amending. Adding the rows was rejected, because two roundings
can exceed 1 Wh. The upper fill now ends a second earlier, and the audit checks for such rows.
