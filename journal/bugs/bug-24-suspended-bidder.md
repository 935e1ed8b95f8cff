# An honest home's bids were suspended

- **Found by:** The project's records.
- **Symptom:** No relief for months after a neighbour cancelled.
- **Cause:** `UnpaidPremiums` blamed the bidder for any remainder.
- **Fix:** [Locks](bug-23-withdrawn-bid.md) replace it. Stored suspensions are dropped.
- **Test:** `ReliefTest.cancelByANeighbourLeavesLaterBidsValid`, which fails without the fix.
- **Cost:** As for bug 23.
