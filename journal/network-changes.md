# Ratings, new markets and retirement

## Problem

In a month's trial as an operator, a permanent change of rating could only be a limit without an end, and a later limit erased it: 62.6 kW were committed on a 20 kW asset.
Only feeders could be added. A feeder with limits of 0 stayed listed as overloaded and as missing its forecast, and its parent kept reserving its last 80 kW of base load.

## A lower rating and the limits above it

The lowest limit applies, and the rating only where there is none. A limit of 50 kW would therefore override a new rating of 20 kW.

| Option | Verdict |
|---|---|
| Refuse the rating while such a limit exists | A derating must never need another call first |
| Remove those limits | After a mistaken rating is corrected, the 50 kW limit would be gone. Nothing may lift a limit unless a call names it |
| Apply the lower of limit and rating, unless the limit was confirmed above the rating | That confirmation was given for another asset. It also needs a flag in every stored limit |
| Lower those limits to the rating | Chosen. It is the restrictive reading, and the list of limits shows it |

Rows of `events.csv` may exceed a rating without confirmation, and the generators write the old rating into the direction that they do not derate. A replay would so have
lifted the new rating. A rating that an operator has set now caps later rows.

## Retirement

| Option | Verdict |
|---|---|
| Delete the market and its link | It holds its open slots' ledger, the accounts of the supplier's periods, and its devices' last event positions. A parent and a child on two shards could also disagree after lost entries |
| Keep it as a child in an outage without an end | Chosen. It is one input on one shard, and uses the paths of a derating and of a lower forecast |

Its id cannot be used again. A feeder [leaves its parent](bugs/bug-retired-markets-leak.md) once its slots have closed.

A base-load file for the whole network would fail for ever if a retired market refused its rows. The retirement counts as a later issue instead, so the upload warns and loads the rest.

## New parents

A parent without children needed no change in the engine. A new feeder without a forecast sold nothing only if a sibling had one, which is never true below a new
substation. The test is now whether the tree has one.

## Tests

The mixed simulation's feature `NETWORK_CHANGES` adds, rerates and retires markets during its faults, from a random sequence of its own. The seeds that pin earlier bugs run without it,
so their inputs are unchanged.
