# A quote over 1 s old could execute after a suspension

- **Found by:** The project's records. It had never been shown.
- **Symptom:** With the leader's monotonic clock stopped for 1 s and no election, an order that named an earlier quote filled.
- **Cause:** Quotes aged only by the leader's monotonic clock, which a suspension stops.
- **Fix:** `SuspensionDetector` adds each forward step of the wall clock, up to 2 s, to the stamps of the term and to the reported age.
- **Test:** `SuspendedLeaderTest.quoteExpiresDuringASuspension`, which fails without the fix. It stops the shards' clocks, not a real machine.
- **Cost:** After a forward step with another cause, trades can wait for the next tick, and named quotes expire early.

## Both clocks stopped

- **Found by:** A review of narrowed promises. The case had been called a limit, but it leaves a trace on the peers.
- **Symptom:** After a suspension of both of the leader's clocks that caused no election, an order filled on a quote over 1 s old.
- **Fix:** Clock readings carry the sender's monotonic time, and the detector also adds the time by which a peer's has run ahead. A batch that names a quote waits for a reading that was requested after its arrival.
  One peer suffices: if the leader stopped while a majority ran, both others ran.
- **Rejected:** A lease from the last heartbeat is measured on the clock that stopped. Holding the whole entry would delay every command.
- **Tests:** The case `BOTH` of `SuspendedLeaderTest` failed without the fix. `SuspensionDetectorTest` and `ClockCheckTest` cover the parts.
- **Cost:** Such a batch, and its token's later ones on that shard, wait for one round trip, and may miss their round. The leader scans each batch's field tags once more. Neither was timed.
- **Limit:** The comparison errs by the shortest one-way delay to the peer. A suspension of a majority leaves no trace.
