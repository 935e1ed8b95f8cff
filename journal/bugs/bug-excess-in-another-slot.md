# An excess in one slot stopped relief in all slots

- **Found by:** An independent check of recorded histories.
- **Symptom:** A forecast for a slot 20 hours later dropped a purchase after its sale. The rent account lost £2.00, and `audit` passed. A change that stayed pending
  stopped a feeder's relief for as long.
- **Cause:** `Boundary.allowsRelief` tested the market's excess in any row. `audit` excused a premium if any change was pending near the sale.
- **Fix:** Only an excess in the lot's own slot counts. `audit` excuses a premium only if a logged change can concern that slot, or for the seconds until a partition healed.
  That includes a change that is effective at once, which it used to miss.
- **What failed:** Between the two fills of a feeder's own round, the sale alone is such an excess. The first version declined the purchase there, and 5 of 300 simulation seeds
  overloaded a limit. Nothing is now evaluated between those fills.
- **Test:** `ReliefLockTest.curtailmentInAnotherSlotLeavesThePremiumFunded`, `ReliefTest.pendingChangeInAnotherSlotDoesNotStopRelief` and `RentPaymentsTest` fail without the fix.
- **Cost:** None.
