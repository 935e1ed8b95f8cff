# What the hold after a recovery must cover

## Problem

The [hold](recovery-epoch.md#the-hold) stopped the fills of recovered markets only. Their intact neighbours took the rolled-back state as the newest, so lost information freed headroom
before any operator could repeat it. Independent tests got 66 kW on 40 kW twice, and firm fills in an outage.

| Lost | Who used it | Rule now |
|---|---|---|
| A fill, which its device still follows | A sibling, once the feeder had released the allowance | An unconfirmed market releases only in rows where its parent's allowances and floors do not fit |
| A higher forecast | A sibling | The parent keeps the range of the old and the new forecast |
| An outage or a price | Intact feeders below | The hold passes down in the signal |
| A switch | The new parent, which dropped the feeder | That parent joins the hold |
| A cancel, so that a fill is revived | Its aggregator, which read it as firm | Reads of the device are unavailable until its feeder has reconciled |

## Options

| Option | Verdict |
|---|---|
| Hold the whole tree of any unconfirmed market | Simplest. The loss of one cell would stop every supply point that has a feeder in it |
| A parent joins the hold when an unconfirmed child's forecast falls | Any lost upload would spread the hold to the root |
| An intact feeder keeps the stricter of the old and new terms | It covers an outage, but not a lost price, and still does not know the next limit that the operator will repeat |
| Show revived fills with a flag | A client of 0.3.0 would ignore it |
| Omit revived fills from a read | No event follows when they become firm, so the device would never run them |

The first design of the hold had rejected passing it down, to keep healthy cells trading. That was wrong: a fill below a market flows through it.

## What a simulation found

`LossyRecoverySimulation` rolls a shard back across fills, cancels, added markets, switches and departures, and then follows the runbook. It checks the real network in every tick, in which a device follows its last
schedule until it is read again. The mixed simulation could not do this, because its ledger cannot forget events.

| Seeds of 300 | Cause | Fix |
|---|---|---|
| 9 | A market that must release anything releases down to its target, and a sibling's queue got the surplus | That row grants only floors until the confirmation, and the ancestors keep their allowances too |
| 2 | A feeder that was added again joined no hold, because its parent was intact and its shard had no other market | A market that its parent or a child already knows always awaits a confirmation |
| 1 of 1,500 | The repeat of a lost switch left the old parent with allowance that it had got for revived fills | The old ancestors join the hold of a feeder that leaves them |

## A wait that was no longer needed

A parent [cut revived fills only after every sibling had reported](rebuilding-allowances.md#waiting-for-the-siblings), because a rolled-back sibling's revived fills could rely on them. That left the excess
while a sibling was unreachable, and still missed cousins. Such fills are no longer firm, and every firm one has an allowance that the parent knows. The wait and `Reservations` are deleted.

## Costs

Feeders in intact cells fill nothing below an unconfirmed ancestor. Idle allowance stays with unconfirmed markets. After a lost switch, the common ancestor counts the feeder's base load on both paths until the confirmation.
An aggregator's list of orders is unavailable while one of its feeders with fills reconciles. Each summary and signal has one more header field.
