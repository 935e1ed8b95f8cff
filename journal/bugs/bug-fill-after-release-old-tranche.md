# A fill after a neighbour's cancel paid the tranche from before it

- **Found by** an independent test of prices, in plain use.
- **Symptom.** A queued buy took the cancelled headroom, and paid £4.00 for energy that cost £0.40.
- **Cause.** Whether a trade waits for depth was measured from the tranche of the last round's level. The release had taken the supply point back to a cheaper
  tranche, but the slice had enough of the dear one, so nothing waited.
- **Fix.** The measure starts from the level after the feeder's own opposite trades since that round. That holds for sells and releases too.
- **Rejected.** The announced import would do as a start, except in a partition: it then counts depth that no round can bring, and each trade would wait for its timeout.
- **Test.** `QueuedFillPriceTest.orderThatTakesACancelledFillsHeadroomPaysTheTranchesAfterTheCancel` passed 1,000 seeds. Without the fix, 13 of its 40 fail.
- **Cost.** Such a fill waits for one round.
- **On a cluster,** the original script's buy now pays £0.43.

## Open: a cancel on another feeder

A second test put the two homes on sibling feeders below a congested substation, and the buyer paid up to £2.00 instead of £0.20.

- The substation grants the freed headroom at once, but the new level needs a round through the supply point. Between shards the grant arrives first.
- A release executes in parts. The buyer can take the first part's headroom at the price of that moment, although the pending rest will lower it.

`QueuedFillPriceTest.orderThatTakesHeadroomFromAnotherFeedersCancelPaysTheTrancheAfterIt` is an expected failure. So is
`orderTakesTheCheapestOfTheSlotsThatAnotherFeedersCancelFrees`: if one cancel frees two slots, the dearer one can return while the other's release waits for a round.

### Deferring the return failed, and was undone

| Attempt | Result |
|---|---|
| A feeder keeps a row's freed allowance until the round has announced the better tranche, for at most 6 s | It fixed a single later slot. With two slots, an independent test of prices found that the dear one returned first and was booked: £2.79 to £3.55 instead of £1.46 to £1.60 |
| All freed rows of a direction wait together | Of 400 simulated cancels, 158 were cheaper than without deferral and 4 dearer. A second independent test found that it missed the rows in which the feeder has a queue: £2.78 instead of £0.44 to £0.60 |
| It also covers those rows | That test's cases on one feeder passed on a cluster, but not cancels on two feeders. No other tests were run |

The deferral also delayed deratings. In 300 simulations, half of them on slow links, the slowest was effective after 7.25 s instead of 2.75 s.
`orderTakesTheCheapSlotThatAnotherFeederFreesFirst` and `cancelOfTwoSlotsReturnsCheapHeadroomWithTheDearSlot` fail with the first attempt, and one case of each with the second.
