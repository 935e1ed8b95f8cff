# Unknown values

## Problem

Each consumer decided for itself what a missing forecast, summary or measurement means, and six independent tests found defaults that permit flow.
The rule is now: an unknown value permits no fill, offsets nothing, and never stops a curtailment. `AllowanceState.isHeld` is the one test for the first part.

## Base load in an outage

| Option | Verdict |
|---|---|
| Widen the forecast to 0 W | It moves the supply curve, so an outage would reprice the tree, and the supplier's cost would not follow from the published base load |
| A second range for capacities, which spans every limit below the base load | Built, and undone. Where relief covers such an overload, the base load does flow, and the parent then counted the relief without it. All 8 cases of `deratingKeepsGoldBesideAnOverloadedSubtree` curtailed gold |
| A second range, for outages only | Chosen. Base load above a limit that is not 0 is an overload that flows and is shown |

The outage is pending until the ancestors have reserved the wider range, because the operator opens the breaker on `effective`.
Once the simulation's model knew the rule, it found two holes in 1,000 and 2,000 seeds: a feeder in a switch may be connected to a parent in an outage, and a pending forecast can widen the range before the outage does.

**Wrong guess:** that meters could use the wider range too. Generation that still flows before the outage then hides as much load. Meters use the published range, and a market in an outage reports a present flow that cancels it.

## The flow that a meter expects

| Option | Verdict |
|---|---|
| The position | It counts a fill for its whole slot, and hid 10 of 12 kW |
| A column of the summary | It changes every table's format, for two slots of 72 |
| The flow at the present second, in the header | Built first. A scheduled start reached a parent after its meter had seen it, and curtailed gold |
| The highest flow of the next 10 s in each direction, with the time of its next change | Chosen. From 5 s after that time the position applies, which covers a child that is cut off or slow |

An ancestor cannot tell whether it had measured a revised base load, so the market in the outage [tells it](bugs/bug-revision-below-an-outage.md).

## A pending forecast

A market counted both the old and the new value until its ancestors had reserved the change. Two feeders that swapped 20 kW thus cost their full substation 20 kW of firm fills, and neither change could become effective first.

| Option | Verdict |
|---|---|
| Reserve a child's version if only rows that it has not widened are exceeded | It races the curtailment delay, and a day's forecast rises and falls in different rows |
| Sell within both values, and curtail by the new one | A third range and a second capacity. The strict model must still accept a pending value |
| The new value applies at once, as a higher limit does | Chosen. `audit` and the independent history check already allowed it; the tests' stricter model now does too |

## What two meters cannot tell

During a switch, let the feeder's flow be F. Suppose the old parent's meter falls by F and the new parent's rises by F. Either the feeder has moved, or unforecast load of F has left one parent and appeared below the other.
The inputs are identical, so any rule that curtails in the second case curtails F in every correctly measured switch. In the second case the measured flow still fits, and the feeder's later arrival is measured like any other load.
With only the new parent metered, an arrival and unforecast load are identical in the same way, and the safe reading applies.
A second reader accepted this argument: no rule can treat identical inputs differently.
