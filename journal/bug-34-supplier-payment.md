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
- **Cost.** A large order can be answered `partial` and complete over several rounds. Each relief trade adds a round.
  The slices had paid the supplier correctly where equal feeders crossed an edge together in the last tick, which the new rule does not.
- **Open.** These have expected failures in `SliceValueTest`. Two feeders that cross an edge together in a slot's last tick underpay the
  supplier, and the spread keeps the difference. A fill in the running slot, or one whose minimum power exceeds its share of a tranche, pays
  the dearer tranche. An order also does so for up to £1 at its command, and on a cut-off feeder.
  Two limit-priced orders on different feeders can also take the last depth of a tranche from each other, so that one fills by 1 Wh in each
  round. No amount is wrong. Keeping unmet demand for the next round's level did not end that, and stalled releases at an edge.
