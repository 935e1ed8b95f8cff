# Relief commits money, and locks no order

## Problem

Between shards the seller of relief must fill before the buyer, or a limit would break. If the buyer then cancels, nobody pays the premium, and homes
gain from the rent account. The [first fix](bugs/bug-23-withdrawn-bid.md) locked both orders without a timeout. A partition then held a cancel, the device's later commands
and its removal until it healed or the slot ended. The lock reached the shard's reply, a field of the protocol, a second hold list in the client and the
operation executor. It caused three more bugs: a lock that outlasted its partition by 10 s, a client that held a whole feeder for one home, and a removal that
stayed refused under its ticket.

Firm relief, free cancels and no loss to the operator cannot all hold: a cut-off bidder sees the same messages whether or not the seller has filled.

## Decision

A command is always decided at once. It marks its order's commitment as changed, and the order then books as if it had none. When the outcome arrives,
the order trades if it still can. Otherwise any other order that needs the relief at that price takes it, and the changed order pays for the rest.

An unchanged commitment still counts as booked: its energy stays out of the queue, and its device's other orders skip the slot. Without that, the market's own
queue could make an order pay for a withdrawal that its owner never sent.

A prototype traded one pair at a time, which needs no rule for sellers, but was slow. Batches add a case: several feeders sell to one buyer with a minimum
power, one of them withdraws, and the others' sales fit nobody.

| Who pays for those sales | Defect |
|---|---|
| The rent account | A large bid, a large offer and a tiny one that is withdrawn draw money from the operator at will |
| The buyer | It pays beyond its limit price for nothing, by another party's choice |
| Nobody: a minimum power buys from one feeder only | Every vehicle has a minimum power, so batches would end |
| The withdrawn seller, up to its own premium | The tiny offer escapes, as in the first row |
| **The withdrawn seller** | It can owe more than its own offer was worth: up to the premium on one buyer's minimum power |

A feeder with a withdrawn offer sells nothing in that slot, so a seller pays only if another feeder has sold.

| Form of the charge | Defect |
|---|---|
| A fill and its release in one event | A fill after a cancel, and on a removed device |
| A fourth kind of change | Every reader of `fills.csv` and of events would have to learn it |
| **A release of no power** | A reader that divides by the energy must skip it |

A cancelled order stays live until the outcome is known, so that the charge has its filled energy and its id cannot be reused.

A stored lock has the encoding of a commitment, so the upgrade converts nothing. It only gives an open round the slot's netting side. Without that, the sellers'
pledge was returned in flight, and the buyer later filled at the energy price.

## Purchases that are prevented

The binding market's rent account pays if a derating, a removal, a recovery or the end of the slot prevents the purchase. [Each remedy breaks a promise](bugs/bug-change-during-relief.md).

### The amount

It first showed only as a negative network rent. No market can post it when it arises: after a partition to the slot's end, only the seller's feeder knows
of the sale, and only the buyer's that nothing was bought. So both sides post to a clearing account of the binding market, the *unfunded premium*, whose
balance is exact after any fault. It adds one account for each depth to a feeder's ledger. A round that is open at an upgrade posts only its purchase there.

`audit` once printed −£0.06 as "paid from the network rent". The postings of that run showed a correct amount under a wrong label. A seller had imported 934 Wh at £100/MWh with no premium, nobody bought the relief, and the
reversal cost £30/MWh, so the rent gained £0.06538. Rounding made up the rest. Clamping at 0 would have hidden money that the rent account holds, so the report now names a cost or a gain.

### The energy

Seed 244,831 of the mixed simulation failed solvency. A derating dropped the purchase, and only withdrawn orders reversed unbought energy on the supply curve.
The seller kept the price of the top tranche for energy that had displaced cheaper ones. Three paths lost a sale:

| Path | Fix |
|---|---|
| A parent had no headroom for the purchase, and forwarded nothing | It passes the rest to one committed child, as `unfundedLots` |
| The buyer's feeder bought less, or later | It reverses whatever it has neither filled nor charged, at the rent account's cost |
| A derating let the sale's step time out, so a late sale had no purchase step | That step now waits for its answer, except in a recovery. Curtailments never waited for it |

The reversal has the price of one shard's curve. On a small share it overstates the loss: in that seed, on ten shards, by £0.105 of £0.115, which the supply spread gains.
If the slot ends first, nothing is reversed, and the supply spread bears the difference: £0.03 in an independent test. No home can pay that, for the same
reason as the premium, so only the operator's account is in question.

| Rejected, without building it | Defect |
|---|---|
| Both sides post the cheapest tranche's price | Solvent with no message, but the load on the curves stays wrong, and every rounded Wh costs the whole price range |
| The sale moves the load, and the purchase moves it back | The seller's shard sells the freed tranche twice in between |
| At the slot's end, a seller reverses each sale that no round has confirmed | It cannot tell an unbought sale from a lost confirmation, so the rent account would pay for trades that were funded |

### Removals

A removed device's fills stop counting at once, but the fills that rely on them are curtailed later. A purchase that arrives
in between finds less headroom, or a slot in curtailment, and is not retried. That happened in 6 of 600 seeds of `ReliefFundingPropertiesTest`.
If the removed device was the seller, its release repaid the premium, but into the release margin.

| Change, each on top of the first | Seeds of 1 to 600 with a negative rent |
|---|---|
| A removed seller repays the rent account for a sale that its round did not report as bought | 4 |
| The purchase ignores mandatory targets and waiting curtailments. It can exceed its feeder's limit, so it was dropped | 1 |
| **The purchase keeps the allowance that came with it. Waiting curtailments still count against the capacity** | 1 of those 4 |
| The last, and it ignores mandatory targets | The same, so it was dropped |
| **The third, and a seller also repays if it is enrolled again before its release** | 0 |

Seeds 601 to 2,400 pass too, with no exemption for removals. A repayment of every premium would be wrong in the common case, where the buyer is curtailed and refunded from the release margin.

**No rule lets homes fund every premium after a removal.** Take a feeder with an import limit of 0, on which one device sells 4 kW, and a buyer that has committed
to 4 kW of relief. The seller fills elsewhere, and the operator removes the first device. The buyer can have no fill, and pays nothing for none. The seller keeps its limit price.
The removed device took no part in the trade, and is released at a cancel's price. Only the operator is left. A removal just after the purchase costs the same,
because a curtailment refunds exactly what was paid. So a removal counts as a derating: it prevents a purchase only if a capacity no longer fits it, or an ancestor is already curtailing for it.
`rentAccountPaysIfARemovalLeavesNoCapacityForThePurchase` has this case. The earlier expected failure demanded that homes pay even that refund.

## Wrong guesses

- I expected the premium to be the whole loss. A sale of relief moves no load on the supply curve, so without its purchase the homes paid less than the
  merit-order cost. The mixed simulation found that once in about 4,000 seeds. The withdrawn order now also pays for reversing the energy.
- I expected readers of events to need no change for a release of no power. The benchmark's audit dropped an order at a cancel with no pending release, and reported
  one charge in 28 million commands as a change of an order that is not live. The charge was right, and the audit now bounds it. The cancel's decision still has no field for a
  possible charge: only the list of live orders shows it. Reporting it as a pending release would claim firm energy that does not exist.
  The benchmark requires that the charge covers the rest of a slot which the order's window covered. It cannot require the commitment: no event shows one, and a sale at the energy price looks like any other fill.
- I expected only bids to need a rule.
- I expected only the seller's removal to prevent a purchase, so the property test credited what removed sellers repaid. That missed third devices, and
  sellers that were enrolled again before their release. It also credited repayments for sales that had a buyer, which could hide another deficit.
