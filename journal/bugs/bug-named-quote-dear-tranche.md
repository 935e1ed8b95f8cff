# An order that named a quote filled a dear tranche beside a cheaper slot

- **Found by** an independent test of matching.
- **Symptom.** An order paid £1.22 for 3.5 kWh. In the regression test, £0.44 was available.
- **Cause.** Such an order ranked each slot by its next Wh, and filled it up to the quoted price. If a release had made the slot cheaper since the quote,
  even the amendment's own, that covered several tranches. The [reservations](bug-skipped-cheapest-slot.md) of other orders did not apply, because they can leave an order partial.
- **Fix.** If a slot is cheaper than quoted, the order first plans its fills with those reservations, and executes that plan if it is complete.
  Otherwise it fills as before, so the same orders are accepted, and all fill whole.
- **Test.** The five cases of `CheapestEnergyTest` that name a quote, which fail without the fix.
- **Cost.** One more read of each slot's price for an order that names a quote.
- **Limit.** A plan uses only the first free interval of each slot. Such an order never waits for depth, so it reaches no cheap supply beyond its feeder's slice.
- **On a cluster,** such an amendment paid £1.19 before the fix, and £0.44 after it.
