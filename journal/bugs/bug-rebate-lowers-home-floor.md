# A rebate lowered the price of a home's later sale

- **Found by** the check of the recorded history, which compares a tree on several shards with its twin on one.
- **Showed:** a sell with a limit price was amended from 11 to 14 kW, and got £0.1395 instead of £0.1995. No rebate followed.
- **Cause:** neither the amendment nor its limit price. The home had sold at £133/MWh, so its next buy had that floor, although it began in the tranche of £93.
  The buy's rebate had the right amount, but recorded the first Wh of the fill at £93. A fill's cheapest Wh sets the floor of its home's opposite fills, so the whole later sale got £93.
- **Fix:** a claim's lowest cost is the higher of the tree's level and the home's floor at the trade.
- **Test:** `RebateTest.rebateOfABuyAtItsHomesFloorDoesNotLowerThePriceOfALaterSale`, whose case on several shards failed without the fix.
- **Rerun:** the recorded buy began exactly at the edge, and its commands alone showed nothing in two runs on real nodes and 120 in the engine. From 5 Wh below the edge, the engine gave both recorded amounts, and at 3 Wh it did not.
  With 1 kW less base load, three real nodes gave both amounts before the fix, and no difference after it. The first run's files were not kept, so it is not confirmed that its load was a few Wh lower.
- **Wrong guess:** that the amendment had lost a rebate.
