# Rebates and requests for depth

## Problem

A shard trades on [its share](supply-position.md) of each tranche. On an idle tree across three shards, the only order paid £2.65 for 13 kWh instead of £0.65, a cancel got £0.83 of £1.40 back,
and a limit order on a small shard filled in steps for minutes. The manual called this a limit, but that is true only while shards trade at the same time.

`LoneTradePropertiesTest` runs random placements, amendments and cancels on one shard, on two to five, and in a reference that sorts single Wh. With rebates and requests switched off, 29 of its 30 seeds fail.
With them, 1,200 of 1,200 passed, within a few Wh of rounding.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Price on the whole curve from the last level | Two shards sell one tranche |
| Queue whatever crosses the shard's edge | It changes `filled` to `partial`, and cannot serve a cancel. It is kept for limit orders, which queue there anyway |
| Credit what a round saves the shard, and change nothing else | If the tree itself crosses an edge, the whole saving arises on the *idle* shards. The order has also chosen its slots on the wrong curve |
| Sum the savings at the root, and divide them between claims | Two more columns, with their own recovery |
| Settle each transfer at the mean price between the old and the new level | One round for any number of edges, but an offer is then safe only as a whole, so the proof for partial results no longer holds |
| A pool of savings for each shard | It is state of the shard, which a move must divide |
| **Quiet rounds, in which the saving arises at the feeder that has traded** | |

## Design

A round is **quiet** if the tree is connected and at most four devices have recently traded. Under load no round is, so nothing below runs there.

| Part | Why |
|---|---|
| The level stops at each edge, and the next round opens at once | Idle shards then take all load at the level's price, so they save nothing and the trader's shard saves everything |
| Only feeders that have traded make the shard's offer | The saving of a commit is then known where the claim is. No feeder reads another's claims |
| A commit is valued like a trade, at the shard's guarded price, less the level's price | That is at most what the shard's cost falls by, so solvency needs no new proof |
| The rebate lowers the fill's dearest parts, and an opposite trade of the home ends its claims | Otherwise a refund or a cost floor pays it a second time |
| The matcher ends a tranche where the tree's ends | The choice of slots is otherwise wrong even after the rebate |

A rebate is a release of no power, as the premium is, so statements, invoices and the stored history needed no change.

**Wrong guess:** to value the saving when the offer is made. An order that gets a grant half a second after its command trades between the offer and its commit, and would lose that part.

## Limit orders

A rebate cannot help an order that may not pay the dear price first. It leaves the energy queued, and **requests** it. The root adds the requests to the level, inside the tranche of the true load, and the shard
offers that much more. A request that gets no fill for 4 s ends, and the order books its other slots.

The shard may not go below its own part of the level's tranche. Below it, the others could sell the borrowed depth back at the level's price while the tree's load is already under the edge.
So a round gives at most the shard's share of the tranche's *width*. That is unlimited in the first tranche, and far above one order in any real one. `QueueDelayTest` has the expected failure: 2% of a tranche of 4 kWh a second.
Lending a share for one slot would remove the bound, and was not built.

## Measurements

`CellBenchmark 100000 3 SEED`, before and after the first commit, alternately on a shared and overloaded machine, so the times are rough. The other figures are deterministic.

| Phases | Seeds | Spread before, % | After | µs per command before | After |
|---|---|---|---|---|---|
| `mid:333:330 close` | 21 to 23 | 0.059, 0.057, 0.037 | The same | 80.6, 57.0, 57.3 | 77.1, 57.9, 65.1 |
| `warm:5000:20 mid:5000:40 close` | 21 to 25 | 0.032, 0.066, 0.039, 0.011, 0.002 | The same, but 0.057 for seed 22 | 13.8, 10.1, 11.3, 11.8, 9.1 | 13.4, 10.7, 10.6, 12.1, 10.3 |

The means differ by 3% and 2%, which is within the noise. Allocation rose by 1 to 3%, and message bytes by under 1%. The run with a million devices was not repeated.

## Failures

| Symptom | Cause |
|---|---|
| No request on a new grid | A cold start marks every slot as short, and the first version made no request there |
| A limit order got less than its tranche at the right price | The level moved on while other shards still offered depth. It now stays until they offer none |
| A fill outside all published prices | The rebate lowered a fixed number of Wh, which could take them below the cheapest tranche. It now lowers to a price |
| A home gained £0.00001 in mixed seed 8,606,009 | The fill kept the part of its rebate for a Wh that, after rounding, it had never delivered. The delivered part now comes from the order's own count, not from power and time |
| A rebate with an empty interval | It was paid in the last second of its slot. Such a claim now ends unpaid |
| Mixed seed 9,100,757 was insolvent | A recovered parent committed offers of two rounds together, at different prices. A recovery now ends the claims below it |
| Replicas disagreed in seed 9,400,730 | That rule ran only when a signal was applied, which a restored replica repeats |
| Seed 9,300,343 sold a tranche twice | The round after one that had stopped at an edge waited 4 s, and a publication came first |
| A level that stopped at an edge of a *new* curve | It delayed the protection after a publication. The level now stops only for a claim or a request |

## What stays

- An order that names a quote must fit its shard's share.
- A home that trades the other way before its rebate, such as by lowering the order at once, loses the rebate. Keeping a part would need the claim to follow each release.
- An order that fills in steps, because its allowance is small, chooses the later slots by its shard's next price. One shard's choice depends on the allowances too, so the test gives such orders one slot.
- Each edge that the tree's load crosses takes a round of about a second, so ten edges exceed 10 s.
