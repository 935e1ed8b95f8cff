# With a fast clock, recovered markets could reconcile forever

- **Found by** CI, where `settlementOfAStayBeyondTheRetentionIsRefused` timed out. It then hung in 3 of 9 runs on its own.
- **Showed:** "markets are reconciling their allowances" did not end, so those markets never traded again. That test's clock ends a slot every 90 ms.
- **Cause:** a recovering end took its peer's totals only from an update of its own present slot. Most updates are read at the next tick. If the two shards' ticks were over a slot apart, every update was one or two slots old.
- **Fix:** the totals of an earlier slot are shifted, as rows are. The peer has never had the rows beyond its horizon, so their totals are 0. A peer in a later slot must still be waited for.
- **Test:** `RecoveryTest.marketTakesTheTotalsOfAPeerInAnEarlierSlot` failed without the fix.

## Open: a peer in a later slot

The wait lasts until this market's clock reaches that slot, so at most the difference of the two clocks. `RecoveryTest.marketTradesTheSlotsThatItSharesWithAPeerInALaterSlot` is the expected failure.
The peer has dropped the totals of this market's running slot, and can no longer reserve or curtail there. So that slot must wait. These ways to free the later slots were read against the code, and none was built.

| Option | Obstacle |
|---|---|
| Take the shared rows' totals, and resume | A parent could sell again what a lost entry had granted in the running slot |
| Defer trading to the peer's slot | It defers curtailments too, so one wrong clock could keep an overload firm |
| Keep the totals of ended slots on every link | Revived fills in that slot still cannot be reserved, and the recovery ends only once they are |
| A recovery phase for each row | The phase, the hold below it and the refusal of reads are all for a whole market |
