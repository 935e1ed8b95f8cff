# A device change released fills that fitted its rating

- **Found by:** The mixed simulation, seed 14,503,126.
- **Symptom:** A new minimum power of 1.38 kW released two firm fills of about 3 kW.
- **Cause:** The change compared the rating with the sum of each order's peak, although two of those fills did not overlap.
- **Fix:** It uses the peak of the sum.
- **Test:** `MixedSimulationTest.deviceChangeAddsOnlyFillsThatOverlap` runs that seed, which failed without the fix.
