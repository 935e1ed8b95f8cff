# Devices were unknown just after a forced recovery

- **Found by** a review of [bug 15](bug-15-forced-recovery.md)'s repair.
- **Cause:** the source of a lost move answered `moving` only once it had the recovered routing table, which a client can receive first.
- **Fix:** it also does so while no replica of the destination reports a market whose package it retains. That begins when the destination's nodes are lost, before any recovery.
- **Test:** `LostMoveTest.sourceReportsNoUnknownDeviceWhileNoReplicaOfTheDestinationHasTheMarket`, which fails without the fix.
- **Cost:** in that time, and for up to a second after a change of leader with a retained package, that shard's listings and really unknown ids get retryable answers.
