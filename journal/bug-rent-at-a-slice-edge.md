# Relief or a curtailment posted a supply spread that nobody had paid

- **Found by:** An independent test of the accounts.
- **Symptom:** Near a tranche edge, funded relief left a network rent of −£1.62, and a curtailment a release margin of −£0.855. The supply spread had the opposite
  amounts. Devices and the supplier were paid correctly.
- **Cause:** Relief's rent was the difference from each side's provisional payment to the supplier, whose later correction goes to the spread. A curtailment was
  valued on the feeder's slice, although it neither waits for depth nor pays for its lack.
- **Fix:** Both sides of relief compute their rent from the lot's energy price. A curtailment's value is the supplier's amount.
- **Test:** `RentAccountsTest`, of which four cases fail without the fix. `MoneyPropertiesTest` now requires a network rent of zero, which 12 of its 40 seeds fail without it.
- **Limit:** If several feeders' curtailments cross an edge of the supply point together, the supplier's correction goes to the spread, as for any trade.
