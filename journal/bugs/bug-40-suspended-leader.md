# A quote over 1 s old could execute after a suspension

- **Found by:** The project's records. It had never been shown.
- **Symptom:** With the leader's monotonic clock stopped for 1 s and no election, an order that named an earlier quote filled.
- **Cause:** Quotes aged only by the leader's monotonic clock, which a suspension stops.
- **Fix:** `SuspensionDetector` adds each forward step of the wall clock, up to 2 s, to the stamps of the term and to the reported age.
- **Test:** `SuspendedLeaderTest.quoteExpiresDuringASuspension`, which fails without the fix. It stops the shards' clocks, not a real machine.
- **Cost:** After a forward step with another cause, trades can wait for the next tick, and named quotes expire early.
- **Limit:** A suspension that stops both clocks, and is shorter than the election timeout of 0.7 s, leaves no trace on the machine. Only a round trip to a peer before each entry could show it. The test, now `quoteExpiresWhileEitherClockRuns`, stops each clock alone.
