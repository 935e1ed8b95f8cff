# An order never got the supply depth for its minimum power

- **Found by** `FaultSimulationTest`, with seed 1601 of `OVERLOAD`.
- **Showed:** a buy needed 3,829 Wh of the cheap tranche. Its feeder's depth alternated between 2,176 and 2,678 Wh, and the headroom stayed idle.
- **Cause:** the order requested only what its slice lacked, as if it had filled the rest. That fill was below its minimum, so the next round took the rest away.
- **Fix:** the request includes what the fill leaves unused.
- **Test:** `FailingSeedsTest.fillBelowItsMinimumPowerKeepsItsSupplyDepth`. That seed failed without the fix. There is no smaller test.
