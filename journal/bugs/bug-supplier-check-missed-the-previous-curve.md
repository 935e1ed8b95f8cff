# The supplier's check missed trades on the previous curve

**Found by** three seeds of the mixed simulation on release 0.3.0, which reported a wrong amount for the supplier. All three were faults of the check.

In each, a queued trade executed 250 ms after a publication, before the new curve had reached its feeder. The check then treats the period as inexact, but it recognized only a fill with exactly one old price, on several shards.

| Seed | Trade that it missed |
|---|---|
| 3,012,913 | A pending release |
| 2,420,092 | A fill across two old tranches |
| 2,314,450, with `SWITCHES,TRANCHES,NETWORK_CHANGES,RECOVERIES,SELLS` | A fill at its home's cost floor, in the first tick on one shard |

**Fix.** `MoneyChecker` also compares what each input adds to the supplier's account, and accepts a mean price that only the previous curve spans. On one shard it does so for one tick.

**Test.** With this change alone, the three seeds pass on the commit of 0.3.0. Later rules have shifted them.

Seed 12,500,151 was a fourth case: a rebate of the previous curve, paid 250 ms after a publication. Homes had paid 5p above the slot's cost, but the check charged the rebate to the new period.
It now leaves such a rebate out of that period. On the commit of that run, the seed fails without this and passes with it. So does 13,501,182, with `SELLS,PART_SLOTS,DERATINGS,MEASUREMENTS`.

## The rent of seed 2,405,170

This was the check's fault too. A feeder sold 792 Wh of relief, and the buyer's feeder was recovered 360 ms later, so it bought none. The check excused the premium, which was posted at the sale.
The round reversed the energy 250 ms after the recovery's confirmation, at a loss of 3.3p, which the check no longer excused. The supplier lost nothing, and the manual gives both amounts to the operator.

**Fix.** If a sale is open during a recovery, the rent may also fall by its energy times the slot's price range, until the network is next idle. On the commit of 0.3.0, the seed fails without that and passes with it.

In seed 13,200,372 the round's own market was recovered a second after a sale of 352 Wh, so nobody bought or reversed it. The supplier had the exact cost, and the supply spread paid 2.1p for the energy, as it does when a slot ends first.
Homes' payment is promised only if all relief is bought, so `SOLVENCY` now keeps its tolerance for a sale that was open during a recovery.

## A supplier who got 0.1p too much

One tester saw this once, before 0.3.0, and kept no record or seed, so it cannot be traced. Each feeder then paid the supplier on its own slice, and that code is gone.
Today the root sets the supplier's amount to the exact cost of each period. `SupplyCostPropertiesTest` asserts equality to the unit, under faults, moves and publications, and passed 300 seeds of both cases.
