# A move of another market ended a rebate

- **Found by:** A tester, in 2 of 30 lone buys on idle trees, while a market of another tree moved between their shards.
- **Cause:** An import or a new leader advances the shard's real time by at least 2 s, so that old summaries earn no grant. Every remote child then counted as cut off for a moment.
  The root committed its round without their offers, and the next level left no span. A jump of 15 s also ended a claim directly.
- **Fix:** Supply rounds leave the last jump out of a child's silence, for 2 s (`Link.mayAnswer`). A claim's timeout restarts at a jump. Grants still treat the jump as silence.
- **Test:** `RebateTest.rebateAcrossAnEdgeSurvivesAChangeOfTheRootsLeader`, which fails at four of six ticks without the fix, and `claimDoesNotTimeOutInAJumpOfRealTime`.
- **Changed check:** In one timing of `TradeValueTest.feederThatMovesWithAWideOfferSellsNoTrancheTwice`, a round now finishes sooner, and homes sell 7,001 Wh instead of at most 7,000. The spread is then £3.52, and its assertion of solvency is unchanged.
