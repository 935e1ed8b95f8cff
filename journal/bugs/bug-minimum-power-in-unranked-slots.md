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
  The lowest band then decided (`bronzeGetsNoStepAtTheRankOfGoldOnItsFeeder`). The measurements above precede that correction.

## Gold lost its minimum power to bronze

The same test found two more ways in which gold with a minimum power got nothing while bronze filled. Each test below fails without its fix.

| Cause | Fix | Test |
|---|---|---|
| Holdback or a partial grant left gold less than its minimum, and bronze booked its own part meanwhile | The matcher closes such a row to lower levels until the next pass, if the order could otherwise book it and the unsold headroom holds its minimum. Silver does the same. Nothing is reserved from the gate on | `holdbackDoesNotGiveTheMinimumOfGoldToLaterBronze`, `lowerLevelGetsWhatTheMinimumOfAHigherOneLeaves`, `cancelOfGoldEndsItsReservation` |
| A summary had one step, the least of its queue | `Summary.GOLD_STEP` is reserved at the rank of gold. An order reports it only in the first slots that complete it, or bronze on its feeder would get the others | `bronzeOnItsFeederDoesNotHideTheMinimumOfGold`, `smallerOrderDoesNotHideTheMinimumOfGoldFromAnAncestor` |
| An independent test of the markets found that the lowest band's rank let bronze on its feeder cost gold its step, also with default vehicles. It did the same to silver | The gold step covers gold. The least step now has the best rank below gold | `GoldMinimumPowerTest`, with 576 books, and `bronzeOnItsFeederDoesNotLowerTheRankOfSilversStep` |
| The first version of the gold step took it from another feeder's pending release | A release counts as a gold step of 1 W | `goldStepTakesNoHeadroomFromAPendingRelease` |

In 1,000 random books of three to five orders, at least one of them gold with a fixed power, gold's energy rose from 10.7 to 11.3 MWh. It rose by over 300 Wh in 80
books. It fell in two, in which a second gold order arrived after the others had booked.

- **Cost.** One more column in each summary. In a reserved slot, a lower level's command queues, and one that names a quote cannot use the slot. Throughput was not measured.
- **Limits.** Silver has no step of its own in a summary, so a smaller order can hide its minimum. A gold order without a minimum, or a pending release, hides the gold step of its subtree while it waits.
  The order then gets nothing while bronze on another substation books the headroom, as it did before these fixes. `flexibleOrderDoesNotHideAMinimumFromAnAncestor` and
  `pendingReleaseDoesNotHideTheMinimumOfGoldFromAnAncestor` are expected failures.
  An independent test found that a gold order with a smaller minimum hides a larger one in the same way, in 11 of 32 trees before and after the fixes. A summary has the least
  gold step, not what the orders need together. `smallerGoldStepDoesNotHideALargerOneFromAnAncestor` is an expected failure. A [fix with the sum of the steps](bug-several-gold-steps.md) was dropped.

[Claims](../grants-by-claims.md) have since replaced the gold step and its reservation.
