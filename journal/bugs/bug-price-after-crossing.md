# A fill passed its limit price after a crossing

- **Found by:** The fault simulation, with seed 21680 of the tight workload.
- **Symptom:** A sell of 1 Wh with a limit of £30.62/MWh filled at −£11.31.
- **Cause:** A crossing does not move the price. But its two sides had 205 and 206 Wh at the same power, and that Wh took the slot over a tranche edge. The next
  fill was checked against the old price and charged the new one.
- **Fix:** The slot is priced again if its crossings have changed the net import.
- **Test:** `CrossingTest.priceFollowsTheRoundingOfACrossing`, which fails without the fix.
- **Cost:** None.
