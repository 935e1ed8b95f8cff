# The stream of all events lacked the trades that were lost with a departure

- **Found by** a tester of [bug 15](bug-15-forced-recovery.md)'s repair.
- **Showed:** a survivor missed a trade and the move that followed it. The destination kept the trade, but a subscription got 410 at the repair's record, and `audit` failed.
- **Cause:** only the shard that emits an event streams it. The destination has a copy, which no stream delivers.
- **Fix:** the recovered leader fetches those copies into its recovery plan, and its first entry appends them before the repair's record.
  - A move keeps the order of a market's events and records their count, so two counts name the range. The holder counts backward from the last move, which works after older events have expired.
  - The leader checks that each device's sequence continues its own copy. It does not if the survivor has executed entries that were never committed.
  - The events get an epoch of their own, without an offset shift. A client pauses the destination until the source passes the departure's offset, and the usual shift would have ended that pause at the first recovered event.
  - Where the market's arrival was lost too, the entry also appends that record, at which a client waits for the earlier shard. The first version omitted it, and the test then showed a device's events out of order
    after a market had merely passed through the recovered shard, which earlier releases allow too.
  - That earlier shard may itself wait for the recovered one, at an offset which the shorter history does not reach. The records are in the order of their moves, so a client ends a wait once the source waits at a later move.
    A client of an earlier release can stall there, if a market left the recovered shard and another returned from its destination in the lost entries.
- **Tests:** `LostMoveEventsTest.tradeThatWasLostWithADepartureIsStreamedAndAudited`, whose predecessor was an expected failure. Its check of the order depends on a race, so a pass proves less than a failure.
- **Cost:** the recovery waits for one scan of the copies on each holder. Such a recovery uses two of a shard's epoch numbers, so at least 127 remain possible instead of 255.

## Remaining cases

[A later fix](bug-lost-creation-and-long-stays.md) covers a lost creation, and any number of events. These cases are still reported, with 410 and by `audit`.

| Case | Obstacle |
|---|---|
| The market arrived by a move of an earlier release | That move stored no position to wait for |
| The copies have expired | Nothing has them |
