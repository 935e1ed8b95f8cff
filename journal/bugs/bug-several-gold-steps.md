# A second gold order loses its minimum power to silver (open)

- **Found by** an independent test of the markets, in 11 of 32 trees on three nodes. The last release does the same.
- **Symptoms.** Two different gold orders queue on one feeder, silver queues on another, and the limit rises from 0. One gold order gets nothing by its deadline, and silver gets 9 to 19 kWh.
- **Cause.** A summary has the [least gold step](bug-minimum-power-in-unranked-slots.md), not the power that the gold orders need together. One order takes that share, and silver books the rest in the same round.
- **Test.** `MinimumPowerRankTest.twoGoldOrdersFillBeforeSilverOnAnotherFeeder` is an expected failure. Its control without the silver order passes.

## A fix that was dropped

A new summary column held the sum of the gold steps, the flexible gold requests and the pending releases. After the least steps, a parent raised a share to that sum if it fitted.

- The test's case with a fixed 3.6 kW passed. So did two expected failures of `MinimumPowerAllowanceTest`: flexible gold on another feeder, and a pending release.
- The case with a one-slot window still got 1 of 1.5 kWh. From reading, the feeder's first gold order takes more than its step and leaves the second too little.
- Of 2,200 simulated trees, gold gained over 300 Wh in 4 and lost 545 Wh in one. Gold and silver together lost over 300 Wh in 7, and all levels in 2. These losses were not traced.
