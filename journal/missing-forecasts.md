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

A node whose only forecasts are low is assumed to stay low. Release 0.1.0 stored a gap between two forecasts as zero; see
[bug 13](bug-13-stored-forecast-gap.md).
