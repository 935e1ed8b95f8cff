# A home gained by selling what it had bought in the same slot

- **Found by** an independent test of money and quotes.
- **Symptom.** A buy for a slot's first six minutes ended, and the home sold the same energy in that slot for £0.95 more.
- **Cause.** The price floor of an opposite fill came only from live schedules.
- **Fix.** `DeliveredFloors` keeps the floor of energy that has left a schedule until its slot closes.
- **Test.** `FirmPriceTest.saleIsPricedNoBetterThanAnEndedBuyInItsSlot`, which failed without the fix. `ProgressChecker` now accepts a
  waiting order if a delivered opposite fill of its home is priced beyond its limit.
- **Cost.** A small delivered buy caps the price of all that home's sales for the rest of the slot, as a live one does.
