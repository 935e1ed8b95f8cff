# A small feeder needed hundreds of rounds for one trade

- **Found by** an independent test of the fix of bug 19, and the fault simulation.
- **Symptoms.** A cancel of 3.3 kWh on a feeder with 1/750 of the ratings stayed pending for 18 to 39 s. A fixed-power order timed out and paid a
  dearer tranche. A feeder whose share of a tranche was under 1 Wh quoted another tranche, so an order whose limit price was met stayed queued.
  Two limit orders at an edge filled by a few Wh in each round.
- **Cause.** A round moved a feeder's load, and so all its edges together. No feeder could hold more than its share of a tranche.
  The timeout had been made to restart with each part to hide that.
- **Fix.** The cost is a sum of one hinge function for each edge, so each edge can be divided between the feeders by itself. A round now commits each
  edge separately, and gives the depth before it to the reported demands first. A feeder without a whole Wh has a standing demand of one.
  Each order has a timeout of 3 s again.
- **Rejected on paper.** Moving the load before the trade lets others sell it back if the order is cancelled. Lending the width of one tranche
  needs two rounds for each edge, and a round between shards takes 1 s. Refunding the spread later needs a new kind of event.
- **Tests.** `SmallFeederTest`, and two former expected failures of `SliceValueTest`. The 16 simulation seeds with these symptoms pass.

## Faults of the first version

| Fault | Fix | Test, which fails without it |
|---|---|---|
| Repairing rounds served demand, and gave it depth that a new feeder lacked | They serve none | `MoneyPropertiesTest`, 1 of 400 seeds |
| The timeout ran during a suspension | A suspension stops it | The same, 37 of 400 |
| Fills on later headroom inherited the order's timeout | It covers only the energy that began to wait | `SmallFeederTest` |
| A release without headroom took depth for ever | Only what the headroom allows waits | The same |
| Every waiting order counted the same headroom. The spread on `evening-peak` doubled | The headroom bounds the demand | The same |
| After a partition, a limit order lost its demand before a round served it, and stalled | A demand stays until then, and a round whose demand has gone is repeated | The same, and 1 of 10,000 simulation seeds |

## Cost

Scale 0.002, seed 7101, one run each. Each cell is served % / supply spread in % of charges. "After" includes other fixes of the same release.

| `simulate`, speed 120 | Before | After |
|---|---|---|
| `evening-peak` | 91.86 / 2.59 | 91.85 / 0.78 |
| `herding` | 91.64 / 2.62 | 91.62 / 0.93 |

A slot with demand carries one number for each edge in its signals and replies. While one feeder holds the depth, the others quote the price that follows
its trade. Between shards, a trade that competes with others or meets a repairing round can still time out, and then pays the spread.
