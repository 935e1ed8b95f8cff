# Four checks of money were looser than the rules

**Found by** two reviews of the changed checks.

| Check | It accepted | Now |
|---|---|---|
| `bench`, a later charge | Any charge on an order that was withdrawn while queued, up to its power at £1,000/MWh | Only up to the `maxLaterCharge` of its decision, which is 0 without a commitment. Live orders are checked too |
| `bench`, a rebate | Any on a live order. On an ended one, enough to take its delivered energy to −£1,000/MWh | None below the benchmark's range of supply prices, unless the order has had such a price for relief |
| `SupplyCostPropertiesTest` | A fall of the surplus by 10 Wh of the price range in each epoch | None, as first written. It passes 300 seeds |
| `FaultCheckCommandTest` | A run without an `INVOICE` assertion | A further run closes a slot every 10 s, and requires them |

**Test.** The four new cases of charges and rebates in `OrderAuditTest` fail with the former audit.

`bench` still cannot price each delivered Wh, which would need an amount for each slot of millions of orders. `LoneTradePropertiesTest` checks the exact rebate.

## Did the maximum charge narrow the promises on relief?

No. An order "pays only" the premium and the energy loss, and the maximum can only lower that. The supplier is paid in full, and the rest appears as the unfunded premium, as a prevented purchase does.
Only new supply can reach the maximum, and the promise that homes gain nothing needs unchanged supply. `InterruptedReliefTest.unfundedPremiumShowsWhatNewSupplyAddsAboveTheStatedMaximum` asserts the three amounts. The manual's list of promises had lost both sentences, and has them again.
