# A `fleet` rerun repeated the commands of a shard whose clock was behind

- **Found by** a review of the project's own records (K40).
- **Showed:** if a shard's time was behind the node that gave the run its start, the run's first decisions preceded that start. A rerun ignored them, and sent their rows again.
- **Cause:** the start was a clock reading, whereas decisions carry their shard's committed time.
- **Fix:** each partition reads the committed time of its shards before it sends a row, and the run's record keeps the earliest. A shard's time never goes back.
- **Test:** `FleetRerunTest.rerunRepeatsNoCommandOfAShardWhoseClockIsBehind`, which was an expected failure until this change.
