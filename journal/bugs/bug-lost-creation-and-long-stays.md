# A recovery fetched no events of a market whose creation it had lost, and at most 12 MiB

- **Found by** the tests of [the lost events](bug-lost-departure-events.md).
- **Showed:** the stream of all events ended with 410, and `audit` failed, although the destination had every event.
- **Cause:** without an arrival, no record gave `audit` the market's path. One log entry held all fetched events.
- **Fix:** a creation is recorded like an arrival, with the move id 0 and the path of the first departure. `audit` leaves that market's own rating unchecked; it had taken it for 0.
  Events beyond 4 MiB go into partial plans, whose entries execute nothing else. The state counts each market's recovered events, so a repeated part adds nothing, and a new leader continues.
- **Not chosen:** compression or a larger entry, which only move the limit.
- **Tests:** in `LostMoveEventsTest`, `tradeOfAMarketWhoseCreationWasLostIsStreamedAuditedAndReplayed` replaces the expected failure and the test of the report. The first case of `tradeThatWasLostWithADepartureIsStreamedAndAudited`
  now loses 150,000 amendments instead of 5,000. Both failed without the fix, the second only once its order id was long enough to pass 12 MiB.
- **Cost:** each part takes a second and one scan of the holder's copies, during which the shard decides nothing. The devices' sequences are compared only in a range's first part.
