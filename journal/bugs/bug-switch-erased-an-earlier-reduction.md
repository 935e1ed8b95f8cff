# A switch erased its old parent's earlier reduction

- **Found by:** A second reader's sweep of the mixed simulation, seed 51,000,281 with `MEASUREMENTS,SWITCHES,DERATINGS,SELLS,MINIMUM_POWERS`.
- **Symptom:** A measured export reduction of 2,922 W fell to 0 in a switch that was abandoned, without a new measurement.
- **Cause:** A transfer fixed the rise of the last reading only on the new path. On the old one, the departure of an importing feeder could explain an export that had been measured before it.
- **Fix:** A transfer fixes it on both paths.
- **Test:** `MixedSimulationTest.switchExplainsNoEarlierMeasurementOfItsOldPath` runs that seed, which failed without the fix.
