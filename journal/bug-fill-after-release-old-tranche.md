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

## A cancel on another feeder

A second test put the two homes on sibling feeders below a congested substation, and the buyer paid up to £2.00 instead of £0.20.

- The substation grants the freed headroom at once, but the new level needs a round through the supply point. Between shards the grant arrives first.
- A release executes in parts. The buyer can take the first part's headroom at the price of that moment, although the pending rest will lower it.

- **Fix.** If a feeder's trades since its last round and its waiting releases reach a better tranche, it keeps the freed allowance until the round has ended
  (`DeferredReturns`). The new level has then passed the common parent before the grant. To the parent this equals a slow link.
- **Test.** `QueuedFillPriceTest.orderThatTakesHeadroomFromAnotherFeedersCancelPaysTheTrancheAfterIt` was an expected failure. Its random variant
  passed 400 seeds, and 15 of its 40 fail without the fix.
- **Cost.** That headroom is idle for the rounds, at most 6 s or 30 s of market time. A derating that needs it waits as long, unless it orders a curtailment: on slow links one was effective after about 3.25 s instead of 1.25 s.
  While a third feeder was cut off, the order was filled 2.25 s later. A feeder's snapshot has three more fields.
- **Limit.** The running slot starts no wait, because its energy perishes. An order there can still pay the tranche from before the cancel. A test of that is an expected failure.

## The deferred return made an order book a dearer slot

An independent test of prices found that the fix decided row by row. When one cancel freed two slots, the one without an edge returned first, and a queued order booked it even if it was dearer.

- **Fix.** While a row awaits its round, the feeder also keeps the other rows of that direction in which its floor has fallen, including the running slot's. Other recalls do not wait.
- **Test.** All four cases of `QueuedFillPriceTest.orderTakesTheCheapestOfTheSlotsThatAnotherFeedersCancelFrees` fail without it.
- **Cost.** The running slot's freed headroom can be idle for those rounds too.
- **Limit.** A separate cancel on another feeder still returns first, and a queued order books what arrives first.

The table compares what the queued order paid in 400 random cancels of one to three slots with an engine that defers nothing. It counts differences above 2p.

| Rows that wait | Cheaper | Dearer | Sum of the dearer amounts |
|---|---|---|---|
| Only those that await a round | 75 | 44 | £8.81 |
| All later slots | 109 | 41 | £20.80 |
| All freed rows (the fix) | 158 | 4 | £0.20 |

With holdback, rents and up to six more feeders, the fix made 79 of 200 such orders cheaper, by £33.66, and 13 dearer, by £4.91.
On a cluster, the 12 kWh of the first report cost £1.76. They cost £2.79 to £3.55 before this fix, and £1.46 to £1.66 without any deferral. That difference was not traced.
In 300 simulated deratings just after a cancel, half of them on slow links, the change was effective after a mean of 1.9 s and at most 7.25 s. Without any deferral, those were 1.6 s and 2.75 s.
