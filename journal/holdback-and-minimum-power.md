# Waiting for held-back headroom, and room for a minimum power

## Problem

- The holdback keeps up to 45% of a slot for later orders. On an idle network those never come, but early orders had already booked the peak price for the rest.
- A fill could leave less headroom than any waiting minimum power. That remainder stayed unsold: vehicles got 109.5 kWh in a case in which 116 kWh fit.

## Options

| Option | Defect |
|---|---|
| No holdback unless a shortage is predicted | A first congested day has no prediction, and early bronze would take the headroom of later gold |
| Book the dear slot, and move the fill when the holdback opens | Fills are firm, and a release can cost money |
| **Stay queued for the held-back cheap slot** | Less energy is firm at once on such a network |
| Lower firm fills to make room for a minimum power | It curtails without a derating |
| **Leave room when filling** | It must guess the minimum of an order that has not arrived |

The first two options and the fourth were rejected without a measurement.

An order waits only while the held-back headroom, and also its dearer slots, could each take the feeder's whole queue. So the wait ends before it can cost energy.

Before the gate an order leaves room for its own minimum power, as a guess. In a pass over the queue it leaves room for the next waiting order of its level, and takes
that room back if no order uses it.

| Measurement | Before | After |
|---|---|---|
| The case with vehicles | 109.5 kWh | 116.0 kWh |
| Share of the optimum: six one-day cases, seed 7101, with [claims](grants-by-claims.md) | 93.2 to 100 | At most 0.1 point lower |
| The same: suburb and city fortnights | 98.4, 91.1 | 98.3, 91.1 |
| Worst 1% of homes in those, % of their level's mean: suburb | 97.6, 94.6, 94.1 | 97.6, 93.7, 93.2 |
| City | 91.4, 65.5, 64.4 | 88.7, 62.4, 64.1 |

The last two rows are one seed each, and the city's documented range over seeds is 17 points wide for silver.

## Wrong guess

The first rule left room whenever the next order's minimum did not fit. Three trials of `StrategyTest` then failed by 0.6 kWh. The rule now leaves no room if another
waiting order can take the remainder.
