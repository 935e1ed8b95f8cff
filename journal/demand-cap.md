# The demand cap

## Problem

Rationing equalizes shares of requests, so a larger request gets more energy. In `StrategyTest` a truthful home got 113 kWh in
14 nights. Ordering 30% more got 142, ordering double got 204, and ordering double and cancelling at the true need got 144.

No rule removes this everywhere. If a home with 30% more need must get 95% of the mean share, so must a home that only claims to
have it. A rule can act only on requests that differ from those of honest homes.

## Options

Only the last was built. The others failed on paper.

| Option | Objection |
|---|---|
| Equal energy per home | Gives up equal shares |
| Withdrawn energy becomes a debt | To break even it must be all the withdrawn energy. One honest cancel of 14 kWh then costs about 7% of a vehicle's fortnight. Inflating without a cancel still gains |
| Cap each order by the device's kind and rating | Honest nightly demand varies too much, and splitting evades it |
| Cap the shortfall history's demand by the neighbours' | With a slow decay, old homes are outliers for months after many new ones enrol |
| Cap about four days of demand by the neighbours' | Chosen. It costs 12 bytes per home |

## Tuning

The cap is `P90 + k × (P90 − median)`. Silver's worst 1%, all homes honest:

| k | 5% shortage | 20% |
|---|---|---|
| 2 | 93.3 | 91.8 |
| 3 | 96.6 | 95.9 |
| 4 (chosen) | 96.3 | 96.9 |
| No cap | 96.6 | 97.6 |

Among identical homes no inflation gains any more. Among the generator's varied homes the cap only bounds it: a tenfold request
gets 2.9 times the energy instead of 4.5, and a doubled one 1.8 instead of 1.9.

## What failed

Each of these was found by a new strategy, which inflates and splits at once. A truthful home gets 111 to 112 kWh.

- **A typical day's energy for every order's advance share**, so that the first home of the evening is not capped by neighbours
  that have yet to order. Every part claimed it: 125 kWh. Sharing it between the parts still saved 0.15% of the price, so it was removed.
- **Subtracting the home's whole excess from each order.** A part with nothing counted ranks by history alone, which ties with the
  honest homes: 120 kWh. The orders now share the cap pro rata.
- **Ranking each part alone.** Fills of one part did not lower the others' rank: 115 kWh, and 114 for splitting alone. Ranking a
  device's overlapping orders as one also removed the lower price that splitting had always had.
