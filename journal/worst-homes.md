# The worst 1% of homes

## Problem

Bronze's worst 1% got 69% to 94% of their feeder's mean, against a target of 95%. Silver missed at a 50% shortage and behind the
substation with 600 feeders. Earlier parameter sweeps had not helped, so this time the worst homes were traced night by night.

Figures are means over tuning seeds 11 to 13 of `shortage-5`, `-20` and `-50`, written in that order. Builds with the same
rationing differ by up to 1 point in bronze's worst 1%, and by 2 at 50%.

Bronze's gain and pace were later [replaced](deep-shortage.md).

## What hindsight can do

`studies/allocation_bounds.py` keeps each level's energy per feeder and slot, and shares it as equally as possible.

| | 5% | 20% | 50% |
|---|---|---|---|
| Silver's worst 1% | 98.9–99.1 | 99.2–99.3 | 97.5–99.2 |
| Bronze's worst 1% | 99.1–99.5 | 98.1–99.5 | 93.5–97.2 |
| Bronze, early minus late | −0.1 to 0.1 | 0.0 to 0.8 | 0.8 to 1.4 |

## Causes

| Cause | Example | Where |
|---|---|---|
| Energy went to an order that was then cancelled. The history counts it, and the measure does not | 12 kWh: a share of 39.1% without it and 43.3% with it, against a mean of 43.7% | Eight of bronze's worst nine at 20%, and all nine of silver's at 50% |
| A large order on a bad last night. Bronze absorbs nearly all of that night's shortage | 9 of 33 kWh, while silver got 69% to 98% | Bronze at 5% |
| A slow charger with a large order waited too long | 32 of 42 kWh at 3.6 kW, on a feeder with a mean of 99.5% | Silver at 5% |
| The demand cap hit a truthful home | Two orders of 35 kWh in three days | Mostly small feeders |
| Afternoon arrivals get headroom that nobody else can use, and raise the mean | Two homes of 21 at 59%: the median is 16.1% and the mean 21.4% | 50% |
| One slot at full power is coarse | 1.5 kWh of the 6 that a tank got in 14 nights | Bronze at 50% |

The decay, the cold start and the eight rank bands were suspects, and explained none of the homes traced.

## Each change alone

| Change | Silver's worst 1% | Bronze's worst 1% | Bronze, early minus late |
|---|---|---|---|
| None | 95.6, 96.8, 90.5 | 93.7, 91.0, 72.0 | 1.2, 1.2, 2.8 |
| Bronze's distance from its feeder's mean counts three times | 95.8, 96.4, 89.9 | 95.9, 93.4, 80.8 | 0.3, 0.7, 2.0 |
| Bronze expects its full pace, so it gets less before cancels arrive | 95.7, 96.4, 90.1 | 93.3, 92.9, 76.3 | 1.0, 1.0, 2.6 |
| Expect at most 50% of full power, not 80% | 96.8, 96.8, 90.9 | 93.8, 91.0, 73.1 | 1.1, 1.1, 2.9 |
| The demand cap widens for a small sample | 96.0, 97.0, 90.0 | 93.8, 91.3, 71.1 | 1.2, 1.1, 2.8 |
| All four | 97.2, 96.6, 89.0 | 95.1, 94.5, 82.8 | 0.4, 0.8, 2.1 |
| **All four, with a gain of five and a capped rank** | 97.0, 96.4, 88.6 | 96.1, 94.9, 85.1 | 0.2, 0.6, 1.9 |

The share of the optimum stayed within 0.1 point. On three cuts of 120 feeders from `hot-spot`, the wider cap alone took silver
from 89.8 to 93.1, and from 91.0 to 98.0 on feeders that do not bind. No cap at all gave the same. Its cost is that it bounds
inflation less on a small feeder with varied homes.

The gain has costs too. At 50% silver's worst lose 2 points, and the levels move closer: from 50.6% and 21.7% served to 48.8%
and 25.0%. The reference is each feeder's own mean, so feeders differ more: bronze's largest gap between small and large feeders
at 50% rose from 0.7 to 2.9 points. A mean at the binding node should remove that, but needs more fields in summaries and signals.

The first version had no cap on the rank. After mild nights, a sudden shortage puts every bronze home far above the mean, and
bronze would have outranked silver. No scenario showed this; it came from the algebra.

## What failed

Each row adds to a subset of the changes above, so compare it only with its own baseline.

| Option | Bronze's worst 1% | Baseline |
|---|---|---|
| Rank all of a home's devices together | 92.9, 90.6, 72.3 | 93.6, 90.1, 74.1 |
| Lower the rank of an order that is ahead of its own pace | 93.5, 91.6, 74.2 | 94.9, 93.2, 76.8 |
| Take the distance from the four-day mean, which needs no new state | 95.6, 92.0, 67.9 | 95.9, 94.3, 83.1 |
| Every level expects its full pace. Silver lost 2 points at 50% | 95.1, 93.5, 81.1 | 96.4, 94.3, 82.1 |
| A decay of 0.3% a day | 96.3, 94.6, 84.7 | 96.3, 95.2, 84.1 |
| A gain of eight. Across a substation's feeders the worst fell by 2 to 6 points | 96.9, 95.3, 86.0 | 96.3, 95.2, 84.1 |

Halving bronze's rank at the start of a window did as well as the full pace. It was rejected on paper: the factor does not fade
with history, so a home could gain for ever by stating short windows.

## What remains

Counting a cancelled order as served at the level's mean would remove the largest cause. A home could then take its paced share,
cancel, order the rest and get a share of that again. A rule cannot be neutral to this measure and to that strategy at once.

On fresh seeds 901 to 903 the gain at 20% was smaller than in tuning, because one or two homes with large cancels decide the figure.
The loss at 50% was larger.

| | Before | After |
|---|---|---|
| Bronze's worst 1% | 93.5, 91.1, 70.5 | 95.7, 93.5, 86.0 |
| The same, counting energy to cancelled orders | 93.9, 94.7, 78.2 | 95.8, 96.3, 87.9 |
| Silver's worst 1% | 95.7, 96.5, 87.2 | 96.9, 95.4, 85.4 |
| Bronze, early minus late | 1.2, 1.1, 2.9 | 0.4, 0.6, 1.9 |
| Bronze, small minus large feeders that do not bind | 0.0, 0.0, 0.4 | 0.3, 0.8, 2.7 |
