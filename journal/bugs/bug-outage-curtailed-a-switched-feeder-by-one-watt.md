# An outage curtailed a transferred feeder by 1 W in each tick

- **Found by:** The mixed simulation, seed 43,000,530 with `TRANCHES,LIMIT_PRICES,SELLS,MOVES`.
- **Symptom:** An outage of an old ancestor stayed pending for over a minute, and so did the switch.
- **Cause:** The ancestor added the feeder's reserved flow to its capacity to find what may stay. An outage caps the capacity at -1 W, so with generation below it, each step found an excess of 1 W.
- **Fix:** In an outage, nothing may stay.
- **Test:** `MixedSimulationTest.outageOfAnOldAncestorCurtailsATransferredFeederAtOnce` runs that seed, which failed without the fix.
