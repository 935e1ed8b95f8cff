# Below a congested parent, a limit order filled one share at a time

- **Found by** an independent test of prices, in plain use.
- **Symptom.** An order had 1.47 of the 2 kWh inside its limit price after 40 s and 40 fills.
- **Cause.** Once the order had used up its slice, its request for allowance accepted no rent level, so a congested parent recalled the allowance. The depth
  then arrived without headroom and was returned, and the next grant arrived without depth.
- **Fix.** While the order waits for depth, its request accepts the rents that it would accept at the supply point's price. The curves are rebuilt when that demand ends.
- **Test.** `QueuedFillPriceTest.limitOrderBelowACongestedParentGetsTheRestOfItsTranche`, which fails without the fix.
- **Cost.** The allowance is idle during that round, and each round with such a demand adds a routine scan.
- **On a cluster,** the original script's order now gets 1.97 kWh, as it does without congestion.
