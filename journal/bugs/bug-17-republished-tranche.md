# A republished tranche was sold twice

- **Found by** an independent test of money and quotes.
- **Symptom.** After a republication, queued orders bought 56 kWh of a used-up tranche. The supplier got £2.80 for energy that cost £56.
- **Cause.** Feeders priced the new curve on loads that no round had balanced, and served their queues at once.
- **Fix.** A new curve suspends the slot in the whole tree. One round measures the load, and trading resumes when the next opens with it.
  That round serves no demand, so that every load reaches the level's tranche. A small shift of the edges suspends nothing.
- **Test.** `SliceValueTest.republishedTrancheThatTheLoadHasUsedIsNotSold` and `MoneyPropertiesTest`. Both failed without the fix.
- **Cost.** For two rounds after a publication or a large forecast change, orders queue, releases are pending and named quotes are refused.
  `FleetCommandTest` expected a fill among the first decisions after a publication, and now waits for one.
- **Partition.** The level leaves out a feeder that is cut off, so the others sold a new tranche that its load had used. Feeders now report all their imports
  at every review. Until all have been measured on a new curve, none prices better than the whole curve at the reported imports.
  `SliceValueTest.republishedTrancheThatACutOffFeederHasReportedAsUsedIsNotSold` failed without that.
- **Open: no fix is possible** for load that the feeder has not reported. The others receive the same messages whether it has bought nothing or
  the whole tranche, so either price is wrong in one of the two runs. To wait would stop trades inside their own headroom, which must continue
  during a partition. `SliceValueTest.republishedTrancheThatACutOffFeederHasUsedIsNotSold` is an expected failure.
