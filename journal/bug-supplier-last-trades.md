# The supplier was underpaid for the last trades on a curve

- **Found by** an independent test of the fix of bug 34, and the audit of the hot-spot scenario.
- **Symptom.** Two feeders that crossed an edge together in a slot's last tick paid the supplier £0.08 for a cost of £0.65. In the hot-spot
  scenario, a slot that was republished at its start, half a real second after its gate, paid £48.70 for £84.78.
- **Cause.** Each feeder values its trades as if it traded alone, and the next round corrects that. No round follows a slot's end, and
  the round after a new curve skipped the correction. No local rule can be right: a feeder sees the same whether or not its sibling has traded.
- **Fix.** The summaries that make a slot final carry each feeder's import and payment, and the root posts the difference (`ClosingCorrections`).
  After a new curve, each feeder keeps the old one until the measuring round ends, and corrects its payment on that (`ReplacedCurves`).
- **Tests.** Three cases of `SliceValueTest`, and the last two steps of `MoneyPropertiesTest.supplierGetsTheCostAndNoHomesGainUnderCongestion`.
  All but the step at the slot's end, which needs 43 seeds, fail without the fix by default. On one day of `hot-spot`, `simulate --audit` found a
  deviation of £38.50 without it, and no violation with it.
- **Cost.** A root's settlement row can have a supplier's amount and a negative spread. Summaries have four more fields.
- **Open.** The correction needs every feeder's import on one curve. It is skipped if a feeder is cut off during the republication, or until the
  next slot has ended, or if the slot ends before a new curve has been measured. The spread then keeps the difference.
  `SliceValueTest` has expected failures for the first two. A fix would have each feeder keep its totals for every curve until the root has them.
