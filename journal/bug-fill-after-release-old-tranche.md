# A fill after a neighbour's cancel paid the tranche from before it

- **Found by** an independent test of prices, in plain use.
- **Symptom.** A queued buy took the cancelled headroom, and paid £4.00 for energy that cost £0.40.
- **Cause.** Whether a trade waits for depth was measured from the tranche of the last round's level. The release had taken the supply point back to a cheaper
  tranche, but the slice had enough of the dear one, so nothing waited.
- **Fix.** The measure starts from the level after the feeder's own opposite trades since that round. That holds for sells and releases too.
- **Rejected.** The announced import would do as a start, except in a partition: it then counts depth that no round can bring, and each trade would wait for its timeout.
- **Test.** `QueuedFillPriceTest.orderThatTakesACancelledFillsHeadroomPaysTheTranchesAfterTheCancel` passed 1,000 seeds. Without the fix, 13 of its 40 fail.
- **Cost.** Such a fill waits for one round.
