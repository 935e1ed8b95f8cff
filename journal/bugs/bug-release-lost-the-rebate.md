# A release before the rebate lost all of it

- **Found by:** The author of rebates, who listed it as a known issue.
- **Symptom:** On three shards, a buy of 3 kWh that was lowered to 2.8 kWh at once cost 34p instead of 14p.
- **Cause:** Any opposite trade of the home ended its claims, because a refund might already have paid the same excess.
- **Fix:** A claim [follows its fill's releases](../supply-rebates.md#a-release-before-the-rebate), and survives an opposite fill at the level's price.
- **Test:** `RebateTest.loweredOrderEndsAtTheAmountOfOneShard` and its two neighbours, at every tick of the round, and `LoneTradePropertiesTest.orderThatIsLoweredAtOnceCostsTheSameOnAnyNumberOfShards`. They fail if a release or an opposite fill ends the claim.
- **Open:** Two [smaller losses](../supply-rebates.md#what-stays) have expected failures in `RebateTest`.
