# Missing forecasts

## Problem

A half hour without a base-load forecast counted as zero. With supply published one slot past a feeder's last forecast, of 256 kW
under a 655 kW limit, 419 kW was sold.

## Options

They were compared by argument, not measured.

| Assumed load in a gap | Verdict |
|---|---|
| The whole limit | One failed nightly job would stop every sale |
| The last value, or the same time a day earlier | A night value or a weekend frees headroom at a weekday's peak |
| The highest value for import and the lowest for export, each including zero, from seven days before the last update on | Chosen. It does not decay while updates fail |

The assumption is part of the forecast range that ancestors reserve, so it needs no message when a slot enters the horizon, and holds
in a partition. A node that never had a forecast has no load of its own. The audit recomputes the first day of each gap from the log.

## Limits

A node whose only forecasts are low is assumed to stay low. 

## A feeder that has never had a forecast

Its base load counted as zero, so an added feeder sold its full rating and appeared in no list. A network without forecasts must still trade, so
the feeder waits only if a node below its parent has one.

| Option | Verdict |
|---|---|
| Refuse the addition | The forecast usually comes with the next daily upload, which needs the feeder to exist |
| Assume its rating as its load | Its ancestors would reserve that, and curtail its siblings |
| A limit of 0 kW that the first forecast removes | One call would then remove another's limit, which no other call does |
| Hold it, as after a recovery | Its queue would still request allowance that its siblings could use |
| A capacity of 0: chosen | It requests nothing, and its limits stay the operator's |

This rule broke the fault check's `LOSSY_RECOVERY`, which added its feeder without a forecast and then waited 90 s for a fill. It failed before its
recovery began, although the report read like a fault of the recovery. No test ran that fault. The feeder now has a forecast of 0 W, and `FaultCheckCommandTest` runs it.

## A gap that was stored as zero

Release 0.1.0 stored a gap between two forecasts as 0 W, and the next release kept that as a published value. The two cannot be told apart.
An earlier decision left them as zero, because a cluster that means zero would have fills curtailed at its upgrade. But the other error overloads
a wire, so such a value now reads as missing, is listed, and one upload corrects it. The last value of a forecast cannot be a gap, and a forecast of only
zeros reads the same either way. Rebuilding the forecasts from the history would be exact, but it is spread over every shard that the market has been on.
