# The supplier was underpaid for the last trades on a curve

- **Found by** an independent test of the fix of bug 34, and the audit of the hot-spot scenario.
- **Symptom.** Two feeders that crossed an edge together in a slot's last tick paid the supplier £0.08 for a cost of £0.65. In the hot-spot
  scenario, a slot that was republished at its start, half a real second after its gate, paid £48.70 for £84.78.
- **Cause.** Each feeder values its trades as if it traded alone, and the next round corrects that. No round follows a slot's end, and
  the round after a new curve skipped the correction. No local rule can be right: a feeder sees the same whether or not its sibling has traded.
- **First fix, replaced.** Summaries carried the latest closed slot, and each feeder corrected a replaced curve after the measuring round. That skipped the
  correction if a feeder was cut off during a republication or for two slots, if the slot ended before the measurement, or if a single price replaced the curve.
- **Fix.** The root divides each slot into periods: one ends with its curve, when a new curve has been measured, and with the slot. Each feeder reports
  its import and payment in every ended period until the root has settled it (`PeriodReporter`). When all have reported, the root posts the difference
  from the cost (`ClosingCorrections`). A cut-off feeder's trades count on the curve that it had, before those on the next one.
- **Alternative.** Parents could absorb each account once, which keeps messages small in a partition. A restored parent would then lose or repeat
  accounts and compute a wrong cost, so each report holds the slot's whole import instead.
- **Moves and restores.** A move takes the periods along, and leaves an open slot's correction in the source's settlement, as for a feeder's ledger.
  A restored root starts new periods. It cannot correct a period whose publication it has lost.
- **Tests.** `SliceValueTest`, whose two expected failures now pass, and `ClosingCorrectionsTest`. With the first fix, 30 of its 53 cases fail, among them
  24 of the 40 seeds with random partitions. Its property passed 500 seeds. On one day of `hot-spot`, `simulate --audit` found a
  deviation of £38.50 before the first fix.
- **Cost.** A root's settlement row can have a supplier's amount and a negative spread, also in an open slot. Each new period costs a message in each
  direction on every link. While a feeder is cut off, the others keep and resend one account for each slot and period in which they trade.
