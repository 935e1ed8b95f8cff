# The supplier was overpaid, and homes paid a dearer tranche

- **Found by** an independent test of money and quotes, and the project's records.
- **Symptom.** A fill in a slot's last tick paid the supplier £15.75 for a cost of £1.50. Republications and partitions did the same.
- **Cause.** The supplier was paid on the feeder's slice, and only a later round moved the excess to the supply spread.
- **Fix.** `SupplierPayment` values each trade on the root's whole curve, from the last announced import, and rounds correct it. An order pays
  a limited spread to fill at its command, and otherwise waits while rounds bring depth.
- **Later find.** `MoneyPropertiesTest` showed that homes together paid less than the merit-order cost in 11 of 300 seeds. Relief moved two
  slices apart at one price, and later trades used that depth. `ReliefLoads` now prices with and without the relief until a repairing round.
  Suspending only the feeder that left its tranche, and committing out-of-tranche load first, were tried and did not suffice.
- **Test.** `SliceValueTest` and `MoneyPropertiesTest`, which failed without the fix. In `SupplyDepthTest`, a cut-off fill's excess is now
  expected in the supply spread instead of at the supplier.
- **Cost.** A large order can be answered `partial` and complete after a round. Each relief trade adds a round.
- **Later fixes.** See [the last trades on a curve](bug-supplier-last-trades.md) and [slow rounds](bug-slow-depth-rounds.md). A fill in the running slot
  now waits too, if its spread exceeds 25p and more power can deliver the same energy after the timeout.
  `SliceValueTest.fillInTheRunningSlotPaysNoDearerTrancheWhileCheaperSupplyIsUnsold` failed without that.
- **Open: no fix is possible** for a trade that executes before a round, while an event's amount is final. Its feeder cannot know whether a sibling
  is selling the cheap tranche at that moment, so only its slice is safe. That holds for a cut-off feeder, a timeout, up to £1 at a command, and a
  fill in the running slot that would lose energy by waiting.
  `SliceValueTest.fullPowerFillInTheRunningSlotPaysNoDearerTrancheWhileCheaperSupplyIsUnsold` is an expected failure.
