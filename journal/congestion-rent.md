# Rent buys relief

## Problem

Two gold homes bid up to £500/MWh for 10 kWh each behind a 10 kW feeder, energy cost £100, and a battery there offered 10 kWh at
£105. Nothing traded, because rent stopped at £0.49. A higher top rent traded at about £175, since rent had eight levels.

## Options

| Option | Result |
|---|---|
| Raise the local price to the marginal ask | Rejected on paper. A 100 Wh offer at £500 reprices all the headroom that the gate opens. Sellers are paid before any buyer fills, so three homes can queue, sell and cancel at the operator's cost |
| Pair queued orders with offers, at the ask | Chosen. Only the pair's energy has the price, and the money nets to zero |
| Lock the bid before the sale | Not built. A cancel would have to wait or pay, and a locked order would miss free headroom |

The binding market runs a round: count offers, count bids, recall allowance for the sellers, sell, buy, close. Messages leave at
once, not on ticks: three round trips over three shards would take nine ticks, or 2.25 s. On one shard a round ends inside one input.

A round has one price, for asks within £5/MWh. One round per distinct ask would be too slow for a hundred batteries, and one price
for all would let a small dear offer set it.

A home cannot sell above the price of its own buy in the slot. Two homes can still book headroom and sell relief to a third.
The advance share, the cap and the buyer's limit price bound that.

`max_curve_rent` is now 0, because it charged from 70% utilisation, where nothing binds. Alone, that changed energy bought by at most
0.02% on seven scenarios (seed 41). The cost is that quotes show no rent by default.

## Measurements

The case above buys 20 kWh at a mean of £102.50. At clock speed 1, 99.5% of the relief trades 250 ms after the offer. The last
47 Wh trade inside the running slot, because a queue ahead of the gate is spread evenly and hides them.

Seed 77, not used while building; built-in scenarios at scale 0.0005, generators for three days. Each cell is kWh bought and the mean
£/MWh. All runs passed the audit and the independent run checker. The last two columns isolate relief. The first also differs by
supply slices, the policy and minimum powers.

| Scenario | 1a2d0ab | b732d32, `max_relief_rent=0` | b732d32 |
|---|---|---|---|
| `ample` | 17,094, 42.50 | 17,061, 44.55 | 17,061, 44.55 |
| `evening-peak` | 15,858, 33.73 | 15,777, 43.56 | 15,799, 43.45 |
| `export-congestion` | 8,918, 16.56 | 8,908, 17.99 | 8,908, 17.99 |
| `city_churn` | 24,327, 77.38 | 24,635, 81.59 | 24,682, 81.75 |
| `cold_suburb` | 29,585, 105.64 | 29,745, 116.99 | 29,738, 116.96 |
| `rural_solar` | 20,772, 77.05 | 20,655, 78.77 | 20,789, 78.98 |

Relief adds at most 0.65% here. Network rent is within £0.0002 of zero: each fill rounds to whole Wh.

## Withdrawn bids

[Locks](bugs/bug-23-withdrawn-bid.md) have replaced the suspension that this section chose.

Between shards, homes that timed a cancel inside a round kept the seller's premium. `ReliefTest` gained in three of three attempts on
four shards, in both directions. The bidder need not cancel: a neighbour's cancel fills the bid at the energy price, with the same result.

| Option | Result |
|---|---|
| Fill the buyer first | Rejected on paper. Its fill exceeds the limit until the sale commits |
| Pay the premium after the buyer fills | Rejected on paper. A withdrawal leaves a firm sale below its limit price |
| Fund premiums from collected rent | Rejected on paper. The default collects none, so no round could start |
| A loss budget per market | Rejected on paper. One home could stop a substation's relief |
| Lock the bid, or bill its withdrawal | Not built. Either could close the gap, but needs refused cancels or a charge without energy, which clients do not expect |
| Suspend the home's bids until its unpaid premium is written off | Chosen. No fill, price or message changes |

The same test now gains in one of three attempts. The first version of it used a premium of 2p, and gained twice where half a lot
left exactly the tolerated 1p unpaid; it now uses £2. With seed 913, `fills.csv` is byte-identical before and after on `evening-peak`,
`export-congestion`, `city_churn` and `rural_solar`. These are offline simulations: how often a cluster suspends an honest home is not measured.

**The gap is bounded, not closed.** Each bidding home can still leave one round's premium unpaid, and a round can span many slots.
The write-off is slow by design: £2 suspends a home for 199 days. The bidder accrues the premium whoever caused the remainder, including
a neighbour that cancels, or a seller that shrinks its offer below the bidder's minimum power.

## What failed

- **Reversing unsold relief** (e6b1383). A sale whose buyer had withdrawn was curtailed, so nobody could gain from a cancelled bid.
  The benchmark and the fault simulation both reported curtailments without a derating. Fills are now firm, and the rent account
  pays. See [Withdrawn bids](#withdrawn-bids).
- **Both directions in one round** counted an order as seller and as buyer. Ten of 5,000 fault runs failed: nine by such
  curtailments, and one because a feeder kept the estimated curve that a sale reports.
- **Wrong guess:** that a scan budget made the cost negligible. With four million devices and no commands, relief took 38% of a node.
  Rounds without a trade rescanned their feeders twice a second, and a scan was charged for rows, not for the windows that it reads.
  Backoff, full charging and a budget of 100 in place of 320 were measured together, once: `ParentBenchmark -DsellerPercent=10`
  fell from 18.4 to 13.4 ms per tick in the feeders, against 9.1 ms without sellers.
