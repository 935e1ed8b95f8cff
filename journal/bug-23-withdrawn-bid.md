# A bid could be withdrawn after the sale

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
- **Cost:** Availability, if a partition begins between a lock and its trade. Until it heals or the round's slots end, a locked home's
  queued orders and its commands in those slots wait, and the markets that wait for the round move no allowance in those slots and run no other round.

## Still open

A buyer cannot buy seconds that have passed. If its purchase arrives after the slot has begun, the rent account pays the premium for the
seconds between the two fills: one message delay in the running slot (0.1p for 10 kW, 1 s and £400/MWh), or as long as a partition lasts.
`ReliefLockTest.partitionIntoTheSlotLeavesNoPremiumUnpaid` is an expected failure. Limits require the seller to fill first, so some
partition always separates the two fills, and each remedy breaks another promise.

| Design | Defect |
|---|---|
| Bill the buyer for the missed seconds | Exceeds its limit price, for a fault that is not its own |
| Withhold the seller's premium | Leaves a firm sale below its limit price |
| Reverse the sale | Curtails without a derating, and the buyer may have filled |

The rent account also pays if an operator lowers a limit or removes the buyer's device between the two fills.
