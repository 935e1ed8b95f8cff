# Four trades had a price that the supply point did not have

- **Found by** `MoneyPropertiesTest.everyHomeTradesAtAMeritOrderOrAReliefPriceUnderCongestion`, which bounds each home's amount from the events
  and the published supply alone.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| After a neighbour's cancel, a home bought at −£26/MWh instead of £133 | A release whose refund was capped did not wait for depth, and took the slice into cheaper tranches | It waits too | `SliceValueTest.releaseWithACappedRefundLeavesNoCheaperTrancheToTheNextFill` |
| A buy and a sell crossed at £90/MWh instead of £16 | Crossings had the slice's import price, also at the end of the slice | They need no depth, and have the supply point's price | `SliceValueTest.crossingAtTheEndOfASliceHasThePriceOfTheSupplyPoint` |
| Of two crossed cancels, the larger lost part of its refund | Their difference traded on the slice at once | The crossing waits for that depth | `SmallFeederTest.differenceOfTwoCrossedReleasesWaitsForDepth` |
| Relief traded at £51/MWh instead of £190, and £640/MWh above the energy price | Its floor and cap followed the slice's price. The check had accepted any price with an opposite fill | They follow the supply point's | `SliceValueTest.reliefAtTheEndOfASliceIsCappedFromThePriceOfTheSupplyPoint` |

- **Cost.** More cancels are pending for one round.
