# Mass events stalled a shard

- **Found by:** Stress runs of the engine.
- **Cause:** A derating curtailed all feeders in one tick, and a slot's end expired all its orders in one input. Without headroom, `Crosser` read the
  whole book once for each slot, in every tick with a command.
- **Fix:** Each has a `WorkBudget` for the shard. Curtailment and expiry proceed by orders, and a crossing sweep resumes at its next slot, or in the same slot after 8,192 trades.
- **Test:** `MassEventTest`, whose derating, expiry and crossing cases fail without the fix; one slot had 60,000 events in a tick. A build that curtailed one order per step and delayed
  three expiries in four passed 1,000 seeds of the fault simulation, with and without minimum powers.
- **Cost:** A shard curtails about 500,000 fills a second, so the derating below stays pending for about 5 s. Crossing reads 300,000 orders a second, so
  with no headroom on a whole large shard, opposite orders wait for tens of seconds. A shard expires 40,000 unfilled orders a second, and one more for
  each command, so 333,000 take 8 s. Meanwhile such an order cannot fill, but holds its id and can be amended or cancelled. Rules and format version 3.

Thread CPU of the longest tick, for the engine alone on a saturated machine, once each, before expiries had a budget:

| Case | Before | After |
|---|---|---|
| 333,000 orders on 750 feeders, of which a derating curtails 273,000 | 1,159 ms | 243 ms |
| A depot with 64,000 buys and sells and no headroom: the first ticks | 1,006 ms | 441 ms |
| The same: the mean of later ticks with one command each | 249 ms | 42 ms |
| The depot under a 2 MW limit, through the gate | Not changed | 322 ms |
| 333,000 expiries at a slot's end | 224 ms | Not changed |
| A price drop fills 333,000 orders within 20 s | 62 ms | Not changed |

The depot's ticks of 1 to 3 s at the gate appeared only after market time jumped by 28 minutes. Budgets follow market time, so that tick ran its relief rounds with no limit.

## Opposite fills

Curtailment against opposite fills, and releases that offset each other, later got steps too. A step counted only the orders of one side, so an outage or the removal of
one 40 MW buyer still curtailed 40,000 sellers in one tick. A step now takes at most 2,048 orders of each side (`MassEventTest.fillsThatRelyOnOneLargeOrderAreCurtailedInSteps`).
That costs a book of over 2,048 orders one more ranking in each step.

## Open

- Closing a slot, each step of a crossing and a feeder's curve still read every order.
- [A herd](bug-60-herd-recovery.md), [slow price rounds](bug-60-price-round-backlog.md) and [a cell's restart](bug-60-cell-restart.md) have their own entries.
