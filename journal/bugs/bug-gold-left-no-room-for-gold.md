# Gold left no room for a gold minimum, because silver could use the rest

- **Found by:** The mixed simulation, seed 13,202,055.
- **Symptom:** A feeder's grant was 3 W below what its three gold orders needed. The last one, with a minimum power of 3 kW, got nothing, and silver and bronze booked 2,997 W.
- **Cause:** An order leaves room for the next minimum power of its level only if no later order can take the rest. Orders of lower levels counted too.
- **Fix:** They do not count against a gold minimum. Silver and bronze share one ranking, and are unchanged.
- **Test:** `MixedSimulationTest.goldLeavesRoomForAGoldMinimumThatSilverCouldTake` runs that seed, which failed without the fix.
