# An amendment released its fill and did not book its new window

- **Found by** an independent test of the engine's fixes.
- **Symptom.** Just after a publication, a filled order was moved to another slot. It stayed queued beside free headroom until the next review, 165 s later.
- **Cause.** The order was marked as having used its advance share while its release was pending, and the release did not clear that mark.
- **Fix.** A pending release clears it, also when it is crossed.
- **Test.** `DelayedTradeTest.amendmentThatMovesTheWindowFillsOnceItsReleaseHasExecuted` failed without the fix.
