# The original `base_load.csv` of 0.1.0 overwrote corrections

- **Found by** a review of the project's own records.
- **Showed:** on a cluster that 0.1.0 had loaded, `cluster load` of another file and then of the original one lowered a corrected forecast, without a warning.
- **Cause:** 0.1.0 recorded no files, and only the first file after the upgrade was taken for its own.
- **Fix:** on such a cluster no `base_load.csv` replaces a stored value. It fills new periods. A differing row gives exit code 1 and a warning that names `base-load --file`, which decides.
- **Rejected:** recognizing the original by its rows, which corrections have overwritten, or by its first period, which may lie after the upgrade.
- **Test:** `BaseLoadFileTest.originalFileReplacesNoCorrectionAfterANewFile` was an expected failure. `UpgradeTest` asserted that a second file applies, and now asserts that it is reported and skipped.
- **Cost:** those clusters can no longer revise a forecast with `cluster load`.
