# Relief or a curtailment posted a supply spread that nobody had paid

- **Found by:** An independent test of the accounts.
- **Symptom:** Near a tranche edge, funded relief left a network rent of −£1.62, and a curtailment a release margin of −£0.855. The supply spread had the opposite
  amounts. Devices and the supplier were paid correctly. A curtailment just after a new feeder made the spread negative, and `audit` then failed.
- **Cause:** Relief's rent was the difference from each side's provisional payment to the supplier, whose later correction goes to the spread. A curtailment was
  valued on the feeder's slice, although it neither waits for depth nor pays for its lack.
- **Fix:** Both sides of relief compute their rent from the lot's energy price. A curtailment for the feeder's own limit is valued at the supplier's amount, and so is one
  that an invalid slice overvalues.
- **Test:** `RentAccountsTest`, of which five cases fail without the fix. `MoneyPropertiesTest` now requires a network rent of zero, which 12 of its 40 seeds fail without it.
- **`audit`** relied on the old values: the slice's spread covered a later correction, and an unfunded sale's deficit was all rent. It now adds both back.
  The two audit tests of `RentAccountsTest` and `SupplyAuditTest.negativeSpreadOfReliefIsNoUnderpaymentInAnOpenSlot` fail without that.

## No value of a curtailment is always right

Its event states the margin at once, before the feeder can know what the others cut. The first fix used the supplier's amount for all curtailments. An independent
test showed that a derating of the supply point then made the spread negative: every feeder valued its cut in the top tranche.
`deratingOfAnAncestorPostsNoNegativeSpread` covers that.

| Value | Of 1,000 random deratings, those that move a slot's spread by over 1p | Total | Defect |
|---|---|---|---|
| The slice's | 358 | £179 | Wrong for any large cut on one feeder |
| The supplier's amount | 126 | £66 | A negative spread that grows with the number of feeders |
| The slice's if an ancestor orders the cut (chosen) | 229 | £136 | The two below, which are expected failures |

- An ancestor's cut that does not follow the feeders' shares still moves money from the margin to the spread.
- Simultaneous deratings of several feeders across an edge make the spread negative. This is a cost of the fix.

## Attempts at the two open cases

- **No event can be exact.** A feeder that cuts across an edge has the same state whether or not a feeder on another shard cuts at that moment, but the right values differ.
  A curtailment cannot wait for a round.
- **A better estimate** assumed that an ancestor cuts all feeders in proportion to their load. Over 2,000 random deratings, the spread moved by £211 instead of £626,
  but ended below −1p in 199 slots instead of 26. It was dropped.
- **A later posting by the root** was not built. Settlement's margin would then differ from the sum of the homes' statements, and `audit` could no longer recompute it from the events.

In 26 of the 6,000 slots of seeds 0 to 1,999 of `MoneyPropertiesTest.auditAcceptsCurtailments`, the spread ends below −1p, by £5.18 in total.
`audit` [no longer relies on that value](bug-audit-trusts-spread.md).
