# A bid could be withdrawn after the sale

- **Found by:** The project's records.
- **Symptom:** Homes gained £2.00 between shards.
- **Cause:** Nothing kept the buyer from cancelling, or from filling elsewhere.
- **Fix:** Both homes are locked. Their commands get `moving`, and the queue skips them. The lease follows the round's measured latency. A purchase that a partition delays is no longer replaced by the close of the round: the close repeats its lots, and the buyer executes them within 10 s of its lock.
- **Test:** `ReliefTest.withdrawnBidGainsNoMoneyBetweenShards` and `buyerPaysThePremiumAfterAShortPartition`, which fail without the fix.
- **Cost:** A cut-off buyer's commands wait for the lease: 0.9 s on a fast network, at most 4.5 s. A buyer whose summary has become stale since its lock still gets its grant.

## Still open

The premium stays unpaid if a partition begins between the buyer's lock and its purchase, and either lasts over 10 s or the buyer
withdraws after its lease. `ReliefTest.cancelDuringAPartitionGainsNoMoney` is an expected failure. The cut-off feeder cannot tell
whether the sale took place, which leaves three designs. None was built.

| Design | Defect |
|---|---|
| Lock until the parent answers | The home cannot trade or cancel for the whole partition, and a partition that outlasts the slot still leaves the premium unpaid |
| Bill the withdrawal at once | Charges up to `max_relief_rent` for a sale that may never have taken place |
| Bill it after the partition | Exact, but needs a charge without energy on an order that has ended, which the released event format does not describe |
