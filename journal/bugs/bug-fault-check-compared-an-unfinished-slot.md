# `fault-check` compared a slot that was not yet final

- **Found by** a run of 70 faults with seed 8311, which failed `REPLAY` on one row.
- **Showed:** clients saw a supplier's amount of £46.80 for the last slot, and `replay` had £46.98. Every fill and every earlier row was equal.
- **Cause:** the check took a slot as closed once every shard's time had passed it. It read this one 60 s of market time, or 170 ms, after its end. The supply point corrects a slot only after all feeders have reported it closed.
- **Fix:** the check waits until the supply points call those slots final, as `fleet` does. It compares the same slots, and now fails if they never become final.
- **Test:** none forces that moment. `FaultCheckCommandTest` runs the wait.
