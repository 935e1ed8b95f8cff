# Rebates and requests for depth

## Problem

A shard trades on [its share](supply-position.md) of each tranche. On an idle tree across three shards, the only order paid £2.65 for 13 kWh instead of £0.65, a cancel got £0.83 of £1.40 back,
and a limit order on a small shard filled in steps for minutes. The manual called this a limit, but that is true only while shards trade at the same time.

`LoneTradePropertiesTest` runs random placements, amendments and cancels on one shard, on two to five, and in a reference that sorts single Wh. With rebates and requests switched off, 29 of its 30 seeds fail.
With them, 1,200 of 1,200 passed, within a few Wh of rounding.

## Options

The last is in use.

| Option | Why not |
|---|---|
| Price on the whole curve from the last level | Two shards sell one tranche |
| Queue whatever crosses the shard's edge | It changes `filled` to `partial`, and cannot serve a cancel. It is kept for limit orders, which queue there anyway |
| Credit what a round saves the shard, and change nothing else | If the tree itself crosses an edge, the whole saving arises on the *idle* shards. The order has also chosen its slots on the wrong curve |
| Sum the savings at the root, and divide them between claims | Two more columns, with their own recovery |
| Stop the level at each edge, so that idle shards take all load at the level's price | Built first. Each edge took a round, so 100 edges took over a minute. [Spans](#spans) replaced it |
| A pool of savings for each shard | It is state of the shard, which a move must divide |
| **Quiet rounds, in which the saving arises at the feeder that has traded** | |

## Design

A round is **quiet** if the tree is connected and at most four devices have recently traded. Under load no round is, so nothing below runs there.

| Part | Why |
|---|---|
| Load moves at the mean price between the old and the new level, and the next round opens at once | That is what idle shards pay for it, so they save nothing and the trader's shard saves everything |
| Only feeders that have traded make the shard's offer | The saving of a commit is then known where the claim is. No feeder reads another's claims |
| A commit is valued like a trade, at the shard's guarded price, less the round's price | That is at most what the shard's cost falls by, so solvency needs no new proof |
| Each unit of a rebate lowers the fill's dearest parts, or makes up for a release's loss | Otherwise a refund or a cost floor pays it a second time |
| The matcher ends a tranche where the tree's ends | The choice of slots is otherwise wrong even after the rebate |

A rebate is a release of no power, as the premium is, so statements, invoices and the stored history needed no change.

**Wrong guess:** to value the saving when the offer is made. An order that gets a grant half a second after its command trades between the offer and its commit, and would lose that part.

## Spans

A quiet round carries the **span** by which its level has moved across edges, and the load moves at that span's mean price *m*.

**Wrong guess:** that the proof for partial results then fails, because an offer is safe only as a whole. A taker's cost is convex in the accepted part, and 0 for none. If the whole offer costs at most *m* per Wh, so does every part.
The guard keeps that true under later trades. It fails only if several feeders each offer a slice, so the first feeder that answers makes its shard's whole offer, and cuts it until its mean cost is at most *m*.
A giver lies beyond the new level, so each of its Wh is worth at least *m*. A claim in the other direction gets nothing, because the cheap part of its shard's offer pays for the dear part.

The giver passes the transfer through the span's tranches in proportion. The total is the same as at *m*, and the fill ends with the parts that it has on one shard, so a later release agrees too.

| Variant | `LoneTradePropertiesTest` |
|---|---|
| The span includes requested depth | 6 of 300 seeds fail: the shard cannot give all of it, but pays its mean price |
| **Requests follow in the next round** | 400 of 400 pass |

## A release before the rebate

Any opposite trade of the home used to end its claims. Now:

| Event | Rule | Why |
|---|---|---|
| A release or a curtailment | The claim stays, and is paid only what lowers the rest of the fill or makes up for the release's loss | No Wh is then refunded above what it cost |
| A release while the offer is open | The transfer is valued at the load before it | The guard has priced the release as if the offer had been accepted, so the saving is still there |
| An opposite fill of the home | The claim ends only if that fill has a better price than the level's | The rebate would otherwise take one fill below the other |

| Variant | Seeds in which an order that is lowered within 2 s misses the amount of one shard |
|---|---|
| The release's claim and the fill's divide the loss in advance | 10 of 100 |
| **They share it** | 11 of 200, all of which take the tree itself across an edge |

**Rejected on paper:** to lower the claim's maximum by the refund above the level's price. A fill with an older, cheaper part is then paid for Wh that were refunded in full.

## Limit orders

A rebate cannot help an order that may not pay the dear price first. It leaves the energy queued, and **requests** it. The root adds the requests to the level, inside the tranche of the true load, and the shard
offers that much more. A request that gets no fill for 4 s ends, and the order books its other slots.

The shard may not go below its own part of the level's tranche. Below it, the others could sell the borrowed depth back at the level's price while the tree's load is already under the edge.
So a round gives at most the shard's share of the tranche's *width*. That is unlimited in the first tranche, and far above one order in any real one. `QueueDelayTest` has the expected failure: 2% of a tranche of 4 kWh a second.
Two further designs were worked out on paper, and neither was built:

| Design | Defect |
|---|---|
| Lend a share for one slot | Shares become a column in the position, the division, moves and recoveries, whose scalar versions took [four seeds](supply-position.md#a-share-for-a-new-feeder) to get right |
| A third phase: the takers' offers stay open while the order fills at the level's price, and the root commits what it has used | An open offer is exactly the guard that is missing. But if the order's feeder is cut off in that phase, the root must keep every shard's prices guarded until it returns, or commit load that may not exist |

## Measurements

`CellBenchmark 100000 3 SEED`, before and after the first commit, alternately on a shared and overloaded machine, so the times are rough. The other figures are deterministic.

| Phases | Seeds | Spread before, % | After | µs per command before | After |
|---|---|---|---|---|---|
| `mid:333:330 close` | 21 to 23 | 0.059, 0.057, 0.037 | The same | 80.6, 57.0, 57.3 | 77.1, 57.9, 65.1 |
| `warm:5000:20 mid:5000:40 close` | 21 to 25 | 0.032, 0.066, 0.039, 0.011, 0.002 | The same, but 0.057 for seed 22 | 13.8, 10.1, 11.3, 11.8, 9.1 | 13.4, 10.7, 10.6, 12.1, 10.3 |

The means differ by 3% and 2%, which is within the noise. Allocation rose by 1 to 3%, and message bytes by under 1%. The run with a million devices was not repeated.

Spans, and the later fixes of releases and republications, were measured against the build before them with `100000 3 SEED warm:5000:15 mid:5000:30`, both at once on an overloaded machine.
Seeds 4102 to 4104 gave identical events, and 18.6, 13.4 and 11.8 µs per command before, and 15.7, 13.6 and 12.4 after. Message bytes rose by 1.3%.
The spread was 0.042% for `100000 3 4101 warm:5000:20 mid:5000:40 close`, and 0.069% for `100000 3 4105 mid:333:330 close`.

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

## A named quote cannot have the tree's depth

Such an order fills whole in its decision at the quoted price, or is refused, and no command waits. Let a tranche have *d* left, and let two shards each get such an order for *q*, with *d*/2 < *q* ≤ *d*.
Until a message arrives, a shard has the same inputs whether or not the other has an order. If each accepts when it is alone, both accept together, and homes pay less than the merit-order cost.
So some shard must refuse an order that the tree could fill, even when it is alone. A rebate cannot help, since the decision itself must have the price. This is the limit on shards that trade at the same time.

The same argument covers the decision of a cancel, as in [`release_priced_outside_quote`](supply-position.md#a-cancel-cannot-have-the-trees-depth). That one case could pass if the buyer's shard kept its load instead of balancing it,
but a kept imbalance is what [sells a tranche twice](bugs/bug-trade-before-the-answer-to-new-curves.md) after a publication. The decision therefore keeps the shard's price, and the rebate follows.

## What stays

- An order that is lowered within a round of a fill that takes the tree across an edge can keep part of the excess. The round's mean price then covers energy that is gone, and the giver cannot know which takers got the rest.
- An opposite order of the same home has the floor price, and the release margin keeps the rest of its shard's price. Returning that margin would pay more than one shard does whenever the tree has really crossed the edge.
- An order that fills in steps, because its allowance is small, chooses the later slots by its shard's next price. One shard's choice depends on the allowances too, so the test gives such orders one slot.
- A limit order still takes a round for each edge.
