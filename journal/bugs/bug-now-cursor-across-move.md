# A stream from `now` skipped an event of a moving feeder

- **Found by** an independent check of clients' records.
- **Showed:** a gateway was cut off from one cell while a stream opened and a feeder moved there. The stream delivered a device's events 1 and 3.
- **Cause:** the source's position preceded the departure, and the destination's followed the arrival.
- **Fix:** a shard keeps the source position of the last move from each other shard, and reports those with its own position. `PositionSearch` asks a source
  again until it has passed them. A Java subscription delivers events before every shard has a position and cannot take them back, so it fails with `EXPIRED`.
- **Tests:** `MoveDuringStartTest` and `MoveDriverTest.theDestinationKeepsTheSourcePositionOfAMove`. The tester's script now gets event 3 alone, and its control
  events 1 to 3. The Java subscription was not tried on a real cluster.
- **Unrelated moves** caused that failure too. A shard now keeps the source positions for each market, and reports only those of the selected feeders.
  `MoveInterferenceTest.openingSubscriptionExpiresOnlyAtAMoveOfItsOwnFeeder` failed without that. A snapshot grows by one position for each moved market and source.
- **Regression:** a second tester moved a feeder between two forced recoveries of different nodes. The stored position had the abandoned epoch's random shift, the
  source never passed it, and every stream from `now` got 503. A position now counts only if it is at most 64 GiB ahead, which another epoch's is about once in 4,000 such cases.
  `MoveDuringStartTest.moveFromAnAbandonedEpochIsIgnored` failed without that, and the original case now gets 200.
- **A subscription that read such an arrival** waited for its source without end. If the source position is in another epoch than the subscription, the client now
  asks for the source's present end. If that is far behind too, it waits only for that end, or until the source reaches a later arrival. Two tests of
  `AbandonedEpochTest` failed without that. On six nodes, the wait occurred in 2 of 2 runs whose second shift was the smaller, and in 0 of 3 with the fix. The search needs an answer from every shard.
- **A change to a gateway** hid the gap, which an independent check of clients' records found: 5 of 10 clients lost events without an error. The gateway continued from
  a position after the departure, and took that for the start. A subscription now fails with `EXPIRED` at a selected departure whose destination has no position.
  `MoveDuringStartTest.subscriptionDoesNotPassADepartureToAShardWithoutAPosition` failed without that.
