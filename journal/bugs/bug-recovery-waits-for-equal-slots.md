# With a fast clock, recovered markets could reconcile forever

- **Found by** CI, where `settlementOfAStayBeyondTheRetentionIsRefused` timed out. It then hung in 3 of 9 runs on its own.
- **Showed:** "markets are reconciling their allowances" did not end, so those markets never traded again. That test's clock ends a slot every 90 ms.
- **Cause:** a recovering end took its peer's totals only from an update of its own present slot. Most updates are read at the next tick. If the two shards' ticks were over a slot apart, every update was one or two slots old.
- **Fix:** the totals of an earlier slot are shifted, as rows are. The peer has never had the rows beyond its horizon, so their totals are 0. A peer in a later slot must still be waited for.
- **Test:** `RecoveryTest.marketTakesTheTotalsOfAPeerInAnEarlierSlot` failed without the fix.
