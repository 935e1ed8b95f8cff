# A bid could be withdrawn after the sale

This describes release 0.2.0. [Its locks have since been removed](../relief-without-locks.md), and `InterruptedReliefTest` replaced `ReliefLockTest`.

- **Found by:** The project's records, and then two independent tests of the first fix.
- **Symptom:** Homes gained £2.00 between shards, and network rent was negative.
- **Cause:** The seller fills first, and nothing guaranteed that the buyer would follow. The first fix locked both homes for a lease of
  0.6 to 4.5 s, which left the gaps below.
- **Fix:** A round is a two-phase commit. A lock has no timeout, and reserves all that its fill needs.

| Gap | Fix | Test in `ReliefLockTest` |
|---|---|---|
| A cut-off buyer cancelled after its lease, or left the round after 10 s | A market with locks waits for the outcome | `cancelDuringAPartitionGainsNoMoney` |
| A cut-off seller's response came after the round had closed | The sale has no timeout | The same |
| A later request replaced an undelivered purchase | The link keeps it until it is answered | The same |
| A neighbour took export capacity, so the offer sold below the buyer's minimum power | The lock returns the allowance that would permit this | `neighbourCannotTakeTheCapacityOfALockedOffer` |
| A crossing filled the buyer in another slot | Crossings skip locked homes | `crossingSkipsALockedBuyer` |
| Another home's command moved the locked order to another row | A reservation holds the order's id | `lockFollowsAnOrderToAnotherRow` |
| After a stall or a move, the queue took the allowance that came with a purchase | A feeder answers the step first | `roundSurvivesALeaderChangeAStallAndAMove` |
| A link that looked stale lost its share, so rounds failed on slow links | Reserved shares ignore the link's age, and earlier steps allow twice the age | `reliefTradesOnASlowLink` |

- **Test:** Those above, `ReliefTest.withdrawnBidGainsNoMoneyBetweenShards`, and `ReliefFundingPropertiesTest`, in which 9 of 150 seeds
  fail without the fix.
- **Cost:** Availability, if a partition begins between a lock and its trade. Until it heals or the round's slots end, an amendment or
  a cancel of a locked order waits, and the markets that wait for the round run no other round.

## Locks held more than their fills need

A lock first stopped all of a home's queued orders, its new orders in the slot, and every grant of a waiting parent in that slot. So a
cut-off feeder no longer filled inside its allowance, and one cut-off seller froze its whole substation.

| Now | Test in `ReliefLockTest`, which fails without the fix |
|---|---|
| A locked order fills all but its locked energy in other slots | `lockedOrderFillsItsOtherSlotsDuringAPartition` |
| The home's other orders are accepted. They skip the locked slot only if they are on the same device or the opposite side | `lockedHomesPlaceOrdersDuringAPartition` |
| After 6 s, a parent grants the headroom that the round does not need to the children without a reservation | `allowanceMovesBetweenOtherFeedersWhileASellerIsCutOff` |

The first version also resumed grants when the clock jumped during a lock step, and so gave away the sellers' recalled allowance in 1 of
2,000 seeds. `ReliefFundingPropertiesTest.overdueLockStepKeepsItsRecalledAllowance` runs that seed, which a change of the rules can shift.

## A late purchase left a part of the premium unpaid

A buyer cannot buy seconds that have passed. In the running slot, the rent account therefore paid the premium for one message delay, with no fault.

- **Fix:** A lot carries the second at which its sale starts. The buyer pays the premium for the missed seconds in its price, up to its limit
  price and the operator's cap, so it never pays more premium than it locked. A bid is locked only if that leaves room for the round's
  measured delay plus 2 s for each link between shards.
- **Test:** `ReliefLockTest.buyerInTheRunningSlotFundsTheSecondsBeforeItsFill` and `latePurchaseFundsThePremiumUpToTheCap`, which fail without the fix.
- **Cost:** Between shards and in the running slot, an ask at the cap or exactly at the buyer's limit price no longer trades.

## Still open

If a partition separates the two fills and lasts so far into the slot that the limit price or the cap is reached, the rent account pays the rest.
`ReliefLockTest.partitionIntoTheSlotLeavesNoPremiumUnpaid` is an expected failure. Limits require the seller to fill first, and no message can
tell it that the next one will arrive. Only three accounts can pay, and each remedy breaks another promise.

| Design | Defect |
|---|---|
| Bill the buyer for all missed seconds | Exceeds its limit price, for a fault that is not its own |
| Withhold the seller's premium | Leaves a firm sale below its limit price |
| Reverse the sale | Curtails without a derating, and the buyer may have filled |

No protocol avoids this. Take the last message that the buyer needs in order to fill, and let a partition start just before or just after it arrives.
The seller's side sees the same in both runs. In the second, the buyer relies on the sale, so the sale must stand at the seller's limit price, and therefore also in the
first. There the buyer cannot fill, because its side sees the same as in a third run, in which the seller never heard of the sale.

For the same reason, a cut-off feeder cannot accept the cancel of a locked order: it cannot know whether the other side has filled.

The rent account also pays if an operator [lowers the capacity](bug-change-during-relief.md) that the purchase needs between the two fills.
