# An order that cannot reach its minimum power lends its rank to its feeder

- **Found by** an independent test of the markets, in 8 of 8 trees on three nodes. The last release does the same.
- **Symptoms.** A gold order with a minimum of 7 kW queues beside bronze, and the substation's limit rises from 0 to 5 kW. In the running slot, bronze gets the 5 kW
  and silver on another feeder gets nothing. A home can cause this on purpose.
- **Cause.** A feeder reports an oversized request at its own rank, and the parent ranks all of it. The share stays on that feeder, because its least step is that of bronze.
- **Test.** `MinimumPowerRankTest.oversizedGoldDoesNotRaiseTheRankOfBronzeOnItsFeeder` is an expected failure. Its control without the gold order passes.
