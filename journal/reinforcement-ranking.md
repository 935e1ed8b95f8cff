# Ranking assets for reinforcement

## Problem

The report said "0 nodes overloaded" for SimBench's MV1.101 at three times its load, because it counted only what flexible
load added. That answers whether the market kept its promise, not whether the network is safe. It now counts 169, all by
base load, and 180 if unmanaged. A planner also needs an order, and under the market a congested asset has no excess at
all: it shows only as unserved energy.

## Options

Each ranking was compared with the truth: one more simulation per asset, with its import limit tripled. The scenario is
`cold_suburb.py --seed 11 --days 5`, with 12,654 kWh unserved, under the rules of a46d2c3.

| Asset | Hours at the limit | Unmanaged excess, kW | Unserved, kWh | Recoverable, kWh | True gain, kWh |
|---|---|---|---|---|---|
| feeder-12 | 83 | 255 | 3,465 | 1,277 | 1,154 |
| feeder-10 | 84 | 212 | 3,190 | 416 | 410 |
| feeder-11 | 83 | 180 | 3,130 | 323 | 312 |
| substation-2 | 62 | 515 | 517 | 330 | −49 |
| substation-3 | 32 | 384 | 390 | 85 | −87 |
| feeder-8 | 59.5 | 63 | 328 | 48 | −6 |
| feeder-7 | 60.5 | 100 | 261 | 182 | −9 |
| gsp-0 | 25.5 | 1,316 | 40 | 40 | 0 |

- **Unmanaged excess** puts the supply point and three substations first. None of them gains anything.
- **Hours at the limit** finds the right three, but hardly separates them from assets that gain nothing.
- **Unserved energy (chosen)** gives each order's shortfall to the nearest node that was at its limit, slot by slot. It
  attributed 98.9% of the total, has the right three in the right order, and adds to excess energy in the same unit.
- **One simulation per asset** is exact, and too slow for 9,000 feeders.

## Wrong guesses

Unserved energy was expected to be the gain. It was 3 to 10 times the gain, because the parents were nearly full too. The
recoverable column, which fits the shortfall into the ancestors' unsold headroom, was added for that, and is within 11%
for the first three. It still overstates the small ones. It does not rank, because two limits that bind together would
both score 0. Why raising some limits served up to 123 kWh less was not traced.

## Supply cost

Payments to supply over net import gave −£72.50/MWh on the same MV1.101 run, where buyers paid about £17: evening sales
at £92 were netted against night purchases. Counting only the slots in which buys are at least twice the sells gives
£14.40, and changes nothing in a run without sellers. Counting every slot with net import was rejected without a run,
because the same cancellation can occur inside one slot after a price change.
