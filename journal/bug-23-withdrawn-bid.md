# A bid could be withdrawn after the sale

- **Found by:** The project's records.
- **Symptom:** Homes gained £2.00 between shards.
- **Cause:** Nothing kept the buyer from cancelling, or from filling elsewhere.
- **Fix:** Both homes are locked. Their commands get `moving`, and the queue skips them. The lease follows the round's measured latency. Still open: a partition after the sale that outlasts the lease, and `Crosser`, which ignores the lock.
- **Test:** `ReliefTest.withdrawnBidGainsNoMoneyBetweenShards`, which fails without the fix.
- **Cost:** A cut-off buyer's commands wait for the lease: 0.9 s on a fast network, at most 4.5 s.
