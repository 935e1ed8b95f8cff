# A curtailed order refilled for ever

- **Found by:** The mixed simulation, seed 11,201,092 with `SELLS,PART_SLOTS,DERATINGS,MEASUREMENTS`.
- **Symptom:** A gold sell of 191 W was curtailed and filled in turn for 300 s, above a capacity of 0 three levels up.
- **Cause:** A feeder released the allowance of a cut only in its next report. Before that, a target that had been planned from an outdated summary kept gold, and so rose to the old flow. The queue took the allowance again,
  and the summaries of the four markets stayed out of phase.
- **Fix:** The feeder releases in the tick of the cut. A refill then needs a grant, which an ancestor with an excess does not make.
- **Test:** `MixedSimulationTest.curtailedOrderDoesNotRefillFromTheRecalledAllowance` runs that seed, which failed without the fix.
