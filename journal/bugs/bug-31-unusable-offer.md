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

## An offer above the opposite headroom

- **Found by:** An independent comparison of random books with an exhaustive search.
- **Symptom:** Under limits of 2 kW import and 3 kW export, a cheap offer of a fixed 7 kW kept a flexible one from trading. The buyer got 1 kWh of 3.
- **Cause:** `ASK` listed offers without the bound that `LOCK_ASK` applies, which is known only after the recall. Every attempt chose the same offer.
  A substation whose cut-off feeder held allowance had the same effect.
- **Fix:** The search's recall asks every reachable child. A market that still lacks the headroom lists only the offers that fit for the rest of the round,
  and `MatchSearch` lists the row again.
- **Test:** `ReliefHeadroomTest`. Both tests named `...DoesNotBlockADearerOne` fail without the fix.
- **Cost:** Up to three listings of a row whose match does not lock.
- **Open:** An order whose minimum power exceeds the opposite headroom trades no relief through a parent. The sellers fill first, and a partition can
  delay the purchase for the whole slot, so the sale alone must fit. Above the sum of both limits, either side alone would break one, and two feeders cannot fill
  atomically. `ReliefHeadroomTest.fixedPowersAboveBothLimitsTradeOnOneShard` is an expected failure. A round also does not add free headroom to relief to reach a buyer's minimum.
  Between shards no fix exists: one side commits first, and a partition at that instant leaves its flow alone above a limit.
  Within one shard a fix is possible, and was not built. A round would have to grant beyond the limit and rely on its later steps, or a second matching
  procedure would have to bypass the rounds, as `JointReduction` does. A mistake in either overloads the network, while this bug only leaves two orders queued.
