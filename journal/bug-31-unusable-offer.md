# One unusable offer blocked relief

- **Found by:** An independent test of money and quotes.
- **Symptom:** Buyers got 5 kWh of 7.
- **Cause:** A round tried only the cheapest price band.
- **Fix:** Offers are listed up to the highest bid, with their minimum powers. A band too small for any buyer joins the next, at that band's price.
- **Test:** `ReliefTest.offerAboveTheExcessDoesNotBlockADearerOne`, which fails without the fix.
- **Cost:** Up to eight attempts in a round.

## Orders that fit into no match

- **Found by:** An independent check of recorded histories.
- **Symptom:** An offer of 1 Wh, a small gold bid, 100 W of free headroom, or a device's offer in another slot kept a matching buyer and seller from trading.
- **Cause:** Each step gave its power to the best orders first, and the remainder was below the next order's minimum. Every retry began with the same orders.
- **Fix:** If those attempts fail, `MatchSearch` lists the candidates of one row at a time, and finds the lowest price at which some offers and some bids have the same
  total. `ReliefSelection` divides that total at each level, by priority among the divisions that reach it. The total may pass the excess by
  the headroom on which a buyer cannot start.
- **Test:** `ReliefTest.smallOrdersDoNotBlockFixedPowersThatMatch`, `unusableHeadroomDoesNotBlockAFixedPower` and `unusableOfferDoesNotBlockItsDeviceInAnotherSlot` fail without the fix. `ReliefSelectionTest`
  compares the search with an enumeration.
- **Cost:** A round without a match takes two more steps for each of up to 16 rows. Subset sum is NP-hard, so the search covers each side's 32 best orders and the 32 largest others.
