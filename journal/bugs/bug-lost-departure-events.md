# The stream of all events lacked the trades that were lost with a departure

- **Found by** a tester of [bug 15](bug-15-forced-recovery.md)'s repair.
- **Showed:** a survivor missed a trade and the move that followed it. The destination kept the trade, but a subscription got 410 at the repair's record, and `audit` failed.
- **Cause:** only the shard that emits an event streams it. The destination has a copy, which no stream delivers.
- **Fix:** the recovered leader fetches those copies into its recovery plan, and its first entry appends them before the repair's record.
  - A move keeps the order of a market's events and records their count, so two counts name the range. The holder counts backward from the last move, which works after older events have expired.
  - The leader checks that each device's sequence continues its own copy. It does not if the survivor has executed entries that were never committed.
  - The events get an epoch of their own, without an offset shift. A client pauses the destination until the source passes the departure's offset, and the usual shift would have ended that pause at the first recovered event.
- **Tests:** `LostMoveTest.tradeThatWasLostWithADepartureIsStreamedAndAudited`, whose predecessor was an expected failure. The order inside a range of several batches has no end-to-end test.
- **Cost:** the recovery waits for one scan of the copies on each holder. Such a recovery uses two of a shard's epoch numbers, so at least 127 remain possible instead of 255.

## Open

These cases are still reported, with 410 and by `audit`, and are settled and replayed from the copies.

| Case | Obstacle |
|---|---|
| The market's arrival was lost too (`tradeThatWasLostWithAnArrivalAndADepartureIsStreamed` is the expected failure) | The shard would need an arrival record, at which a client waits for the earlier shard. That shard can itself wait at an arrival from the recovered one, for an offset that the shorter, recovered history never reaches. Raising the offset at each departure ends other markets' pauses early |
| Over 12 MiB of events | One entry holds the plan. Further entries would have to precede the first one that executes an input |
| The copies have expired | Nothing has them |
