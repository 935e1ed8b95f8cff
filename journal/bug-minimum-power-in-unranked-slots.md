# Minimum powers stranded headroom until a slot was ranked

- **Found by** two independent tests of the markets.
- **Symptoms.** With no holdback, 39 of 240 random books left usable headroom unsold until the gate. With the defaults, a gold order at a
  fixed 7 kW got nothing below an idle 20 kW substation, and a later bronze order on another feeder took all 40 kWh.
- **Cause.** Ahead of the ranked slots an order requests its mean power, and the summary had no [least step](bug-36-stranded-headroom.md).
  A feeder thus held a share on which its queue could not start: 3.5 kW, for that gold order.

| Fix | Test in `MinimumPowerAllowanceTest` |
|---|---|
| Every slot reports its step, so an unusable share goes to the ranks that can use it. A child's slack counts as no queue | `headroomBelowAMinimumGoesToAnotherFeederAheadOfTheRankedSlots` |
| The lowest rent point covers the step. That point sets no rent | `orderWithAMeanPowerBelowItsMinimumFillsOnAnIdleNetwork` |
| Without a surplus, `StepReservations` raises a share to the step from slack and lower ranks | `goldWithAMeanPowerBelowItsMinimumIsServedBeforeBronze` |
| An unusable share goes to further bands at once. One band could lie within the deadband | `unusableShareReachesEveryRankOfAnotherFeeder` |
| The deadband keeps no target just below a step | `deadbandDoesNotKeepAShareBelowTheMinimum` |

Each test fails without the fix. Requesting the minimum power in every slot would be simpler, but a limit would then seem to bind, and start relief.

| Measurement | Before | After |
|---|---|---|
| The gold order's script on three nodes: gold and bronze, kWh | 0 and 40 | 7 and 33 |
| The random books' script on three nodes, seed 71: checks with idle headroom, of 160 | 32 | 0 |
| 6,000 such books on virtual time: at least 200 W idle after 20 s | 1,250 | 2, with 250 W each |

- **Cost.** A parent sorts its children in more rows. Throughput was not measured. On five one-day cases of `evaluate_allocation.py`, with
  seeds 7101 and 7102, the share of the optimum moved by at most 0.1 point.
- **What failed.** An independent test found that the least step was reserved at the queue's top rank, so bronze beside gold took 14 kWh from silver.
  The lowest band now decides (`bronzeGetsNoStepAtTheRankOfGoldOnItsFeeder`). The measurements above precede that correction.

## Still open

The same test found two more ways in which gold with a minimum power gets nothing while bronze fills. Both predate the fix, and are expected failures.

| Test | Cause |
|---|---|
| `bronzeOnItsFeederDoesNotHideTheMinimumOfGold` | A summary has one step, the least of its queue |
| `holdbackDoesNotGiveTheMinimumOfGoldToLaterBronze` | Holdback leaves gold less than its minimum, and bronze books its own part meanwhile |

A step for each level would not suffice, because a feeder's bronze can take any share that holdback keeps gold from using. Both need a reservation
inside the feeder, which was not attempted.
