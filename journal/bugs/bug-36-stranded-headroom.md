# Minimum powers stranded headroom

- **Found by:** The project's records. The fault simulation had been given a slack of one minimum for each feeder.
- **Symptom:** Four vehicles of equal rank, on four feeders below a limit of 3 kW, were granted 750 W each, and none charged.
- **Cause:** A summary did not say how much a queue needs to start.
- **Fix:** `Summary.MIN_STEP` does. In a rationed row, `MinimumSteps` moves a share below that step to the best ranks that can use it.
- **Test:** The first two tests of `MinimumPowerAllowanceTest`, which fail without the fix. `ProgressChecker` now allows only the waiting order's own minimum.
- **Cost:** One more column in each summary. A parent sorts its unserved children when a share is unusable. Among equal ranks, the first child is served first.
