# A queued limit order took a lone trade's rebate

- **Found by:** A tester, in 13 of 454 lone commands on idle trees. A buy paid £2.65 instead of £0.65.
- **Cause:** The buy crossed its shard's edge, and a queued sell filled at that price before the round. The shard's load was then back inside the tranche, so the round saved nothing. On one shard the sell never fills.
- **Fix:** In a quiet round, after an opposite trade on its shard, a limit order fills only what the tree's estimated curve has within its limit. It is served again in each tick until the round has passed.
- **Second fault:** A second tester still saw it in 9 of 18 trees on real nodes. The estimate is the round's level plus the shard's imbalance, so it counted the buy twice from the round's signal until the buyer's feeder had made its offer.
  While a round is open, the limit must now hold at its level too. `queuedLimitOrderDoesNotCountATradeTwiceInAnOpenRound` failed without that.
- **Test:** `RebateTest.queuedLimitOrderDoesNotFillAtAPriceThatOnlyItsShardHas`, which fails without the fix, and `queuedLimitOrderFillsOnceTheTreeHasItsPrice`.
- **Open:** If the tree does reach the limit, the order still fills at its shard's better price, and the first trade loses that much of its rebate. `queuedLimitOrderGetsThePriceOfTheTree` is an expected failure.
- **Failed attempt:** To let such a queued order wait for the round. That test still failed, for a cause that was not traced, and mixed seed 111 failed `LEVEL_ORDER`: silver booked the row while gold waited.
