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
- **Limit.** The running slot does not wait, because its energy perishes. An order there can still pay the tranche from before the cancel. A test of that is an expected failure.
