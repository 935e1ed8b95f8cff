# Relief or a curtailment posted a supply spread that nobody had paid

- **Found by:** An independent test of the accounts.
- **Symptom:** Near a tranche edge, funded relief left a network rent of −£1.62, and a curtailment a release margin of −£0.855. The supply spread had the opposite
  amounts. Devices and the supplier were paid correctly. A curtailment just after a new feeder made the spread negative, and `audit` then failed.
- **Cause:** Relief's rent was the difference from each side's provisional payment to the supplier, whose later correction goes to the spread. A curtailment was
  valued on the feeder's slice, although it neither waits for depth nor pays for its lack.
- **Fix:** Both sides of relief compute their rent from the lot's energy price. A curtailment's value is the supplier's amount.
- **Test:** `RentAccountsTest`, of which five cases fail without the fix. `MoneyPropertiesTest` now requires a network rent of zero, which 12 of its 40 seeds fail without it.
- **`audit`** relied on the old values: the slice's spread covered a later correction, and an unfunded sale's deficit was all rent. It now adds both back.
  The two audit tests of `RentAccountsTest` and `SupplyAuditTest.negativeSpreadOfReliefIsNoUnderpaymentInAnOpenSlot` fail without that.
- **Cost, and open:** If several feeders' curtailments cross an edge of the supply point together, each is valued from the announced load, and the supplier's
  correction goes to the spread instead of the margin (an expected failure). The slice's value was exact for that case if the cuts followed the feeders' shares,
  and wrong for any other large cut, even far from an edge. A curtailment's event states its margin at once, so no value is right in both cases.
  In 1,000 random deratings, a slot's spread changed by over 1p in 358 before the fix and in 126 after it, by £179 and £66 in total.
- **Open:** `MoneyPropertiesTest.auditAcceptsCurtailments` fails 1 of seeds 0 to 1,999, and 4 with the old value. In seed 1,482, `audit` finds the devices 5p short.
  Its events show curtailments across an edge just after a new feeder. The cause was not traced further.
- **On a cluster,** both scripts that showed the bug now pass.
