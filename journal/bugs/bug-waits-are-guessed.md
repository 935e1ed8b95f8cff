# The reason for a wait was guessed afterwards

Independent tests of the market rules and of the manual found six bugs with one cause. A seventh was a known limit.

| How it showed | Test in `WaitReasonTest` |
|---|---|
| An order waited 22 minutes for headroom, and then got its full power. It expired as `terms`, and its home had no shortfall | `waitBeforeAFillInTheRunningSlotIsDenied` |
| A fixed-power charger's remainder of 1 Wh marked an idle feeder's slots as short. A neighbour paid £1.40 instead of £0.35 on the next day | `remainderThatNoWholeSecondDeliversIsNoShortage` |
| A home waited for a cheap slot on an idle feeder, moved its deadline to the present, and gained a shortfall of 66% | `waitForCheaperHeldBackHeadroomIsNotDenied` |
| A gap in the supply before an order's last slot gave the cause `terms` or `limit_price` (two reports) | `gapInSupplyBeforeTheLastSlotIsTheCause`, `waitForLateSupplyIsNotDenied` |
| An order that expired half unserved showed a home shortfall of 0 | `waitAfterACurtailmentInTheRunningSlotIsDenied` |
| An order whose sibling took the device's rating expired as `limit_price`. An expiry named the market that had last denied any order of the feeder | `ratingThatASiblingOrderTakesIsACauseOfTheTerms`, `expiryNamesTheMarketThatDeniedThisOrder` |

## Cause

Nothing stored why an order stayed queued. At a command, an expiry or a slot's end, `OrderCloser` multiplied the whole wait by the power that the order
lacked at its peak, at the present price, and never tested the headroom. `EventCauses` guessed the cause again from the last slot. It read the shortfall before the order was counted.

## Fix

`WaitRecorder` stores a reason, a power and a binding market with each queued order, after each of its transactions and at each review. The next transaction first accrues the elapsed
time under that reason. An expiry compares the energies that each reason has cost. [The decision](../wait-reasons.md) has the options and the costs.
