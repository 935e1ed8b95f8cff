# A second gold order loses its minimum power to silver

- **Found by** an independent test of the markets, in 11 of 32 trees on three nodes. The last release does the same.
- **Symptoms.** Two different gold orders queue on one feeder, silver queues on another, and the limit rises from 0. One gold order gets nothing by its deadline, and silver gets 9 to 19 kWh.
- **Cause.** A summary has the [least gold step](bug-minimum-power-in-unranked-slots.md), not the power that the gold orders need together. One order takes that share, and silver books the rest in the same round.
- **Test.** `MinimumPowerRankTest.twoGoldOrdersFillBeforeSilverOnAnotherFeeder` is an expected failure. Its control without the silver order passes.
