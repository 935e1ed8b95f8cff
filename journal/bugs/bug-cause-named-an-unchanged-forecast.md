# A curtailment named a forecast that had not changed

- **Found by:** The mixed simulation, seeds 14,102,118, 43,001,379 and 43,002,655.
- **Symptom:** The cause was `base_load_below`, after a margin or a descendant's outage.
- **Cause:** In the first seed, a lagging summary put the position above the capacity, so the row counted as exceeded and kept an earlier cause. In the second, a forecast that had dropped its past half hours counted as revised.
- **Fix:** A row whose allowances fit has no excess. Forecasts are compared inside the horizon.
- **Test:** `MixedSimulationTest.curtailmentNamesNoForecastThatHasNotChanged` runs the three seeds, which failed without the fixes.
